package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// PathPrefix starts the path of each request between sites. A request is a POST that an admin key has signed with SigV4, body included.
// Only routeStream signs just its message, whose record has the checksum of the bytes that follow. See docs/internals/formats/sites.md.
const PathPrefix = "/_poolstore/admin/site/v1/"

const (
	routeMessages     = "messages"
	routeStream       = "stream"
	routeDescribe     = "describe"
	routeAttach       = "attach"
	routeStop         = "stop"
	routeResume       = "resume"
	routeAbortUploads = "abort-uploads"
	routeKeys         = "keys"
	routeDigests      = "digests"
	routeHistory      = "history"
	routePending      = "pending"
	routeSettings     = "settings"
	routeLostBodies   = "lost-bodies"
	routeDamage       = "damaged-bodies" // from format version 6
	routeQuarantine   = "quarantine"
	routeReorder      = "reorder" // from format version 6

	// unknownRouteText ends the refusal of a route that the receiver's release lacks.
	unknownRouteText = "is not a route between sites"

	// clusterHeader has the cluster ID that a request expects, unless it is empty, and that of a response's sender.
	clusterHeader       = "X-Amz-Meta-Poolstore-Cluster"
	messageDigestHeader = "X-Amz-Meta-Poolstore-Message-Sha256"
)

// message is a catalog.MirrorVersions or a catalog.MirrorDeletes for one key.
type message struct {
	bucket        clustermap.BucketID // the replica's
	key           string
	isDelete      bool
	payload, body []byte
}

func (m *message) appendTo(dst []byte) []byte {
	dst = codec.AppendBool(codec.AppendString(codec.AppendUvarint(dst, m.bucket), m.key), m.isDelete)
	return codec.AppendBytes(codec.AppendBytes(dst, m.payload), m.body)
}

// decodeMessages returns messages that alias data.
func decodeMessages(data []byte) (messages []message, err error) {
	const maxKeyBytes = 1024
	r := codec.NewReader(data)
	for r.Len() > 0 && r.Err() == nil {
		m := message{clustermap.BucketID(r.Uvarint()), r.String(), r.Bool(), r.Bytes(), r.Bytes()}
		if m.key == "" || len(m.key) > maxKeyBytes || len(messages) == maxRequestMessages {
			r.Failf("message %d has a key of %d bytes, or exceeds the limit of %d", len(messages), len(m.key), maxRequestMessages)
		}
		messages = append(messages, m)
	}
	return messages, r.Finish()
}

// messageResult has the reply of catalog.OpMirrorVersions, or an error.
type messageResult struct {
	count int
	err   error
}

var errRefused = errors.New("the replica refuses")

// resultErrors has the error of each status of a result, from 1 on. The last stands for any other.
var resultErrors = []error{catalog.ErrAnchorMissing, catalog.ErrStaleMessage, errRefused}

func (result messageResult) appendTo(dst []byte) []byte {
	if result.err == nil {
		return codec.AppendUvarint(append(dst, 0), result.count)
	}
	index := slices.IndexFunc(resultErrors, func(known error) bool { return known == errRefused || errors.Is(result.err, known) })
	return codec.AppendString(append(dst, byte(index+1)), result.err.Error())
}

func decodeResults(data []byte, count int) ([]messageResult, error) {
	r, results := codec.NewReader(data), make([]messageResult, count)
	for index := range results {
		if status := codec.ReadEnum(r, "status of a message", byte(len(resultErrors))); status == 0 || r.Err() != nil {
			results[index].count = int(r.Size())
		} else {
			results[index].err = fmt.Errorf("%w: %.300s", resultErrors[status-1], r.String())
		}
	}
	return results, r.Finish()
}

// encodeMirrored returns the value that a site without encryption stores for version. Two sites' copies of a version give the same bytes, unless one has lost its body.
func encodeMirrored(version *catalog.Version) record.Value {
	mirrored := record.Record{Immutable: version.Immutable, Mutable: record.Mutable{
		Tags: version.Tags, RetentionMode: version.RetentionMode, RetainUntil: version.RetainUntil,
		LegalHold: version.LegalHold, IsLegalHoldReleased: version.IsLegalHoldReleased, IsBodyLost: isBodyLost(version),
	}}
	mirrored.RemoveTransform()
	if mirrored.Origin = (record.Sequence{}); mirrored.External.Pass == 0 {
		mirrored.External.Pass = record.NativePass
	}
	if !version.Null {
		mirrored.External.ID = version.VersionID()
	}
	return mirrored.Encode()
}

// isBodyLost reports whether an operator has given up the body, or has abandoned its set.
func isBodyLost(version *catalog.Version) bool {
	return version.GetStoredSize() > 0 && len(version.Location) == 0 && !version.IsTiered()
}
