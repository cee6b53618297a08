package catalog

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// Origin is what only the gateway knows about the S3 request behind a key write. Events repeat it.
type Origin struct {
	// EventType is set where the opcode does not tell: for a POST, a copy, and the deletion of tags.
	EventType clustermap.EventType
	// These are empty if the gateway's settings have no notification rule for the bucket.
	ClientAddress, RequestID string
}

// IsZero reports whether the write has no origin.
func (o *Origin) IsZero() bool { return *o == Origin{} }

// AppendTo appends the encoding of o, which is one byte for the zero value.
func (o *Origin) AppendTo(dst []byte) []byte {
	if dst = codec.AppendBool(dst, !o.IsZero()); o.IsZero() {
		return dst
	}
	return codec.AppendString(codec.AppendString(append(dst, byte(o.EventType)), o.ClientAddress), o.RequestID)
}

// ReadOrigin reads what Origin.AppendTo wrote.
func ReadOrigin(r *codec.Reader) Origin {
	if !r.Bool() {
		return Origin{}
	}
	return Origin{codec.ReadEnum(r, "event type", clustermap.LastEventType), r.String(), r.String()}
}

type originKey struct{}

// WithOrigin returns a context whose key writes have origin.
func WithOrigin(ctx context.Context, origin *Origin) context.Context {
	return context.WithValue(ctx, originKey{}, origin)
}

// GetOrigin returns the origin of WithOrigin, or the zero value.
func GetOrigin(ctx context.Context) Origin {
	if origin, isSet := ctx.Value(originKey{}).(*Origin); isSet {
		return *origin
	}
	return Origin{}
}

// An event with an era has version 2, which needs format version 6.
const eventVersion, eventVersionWithEra = 1, 2

// Event is the payload of a record of record.KindEvent. With that record's key and time, it is all that a message needs,
// so the event outlives its version, its rule and its bucket.
type Event struct {
	SettingsRevision uint64 // of the set, when it applied the change
	Type             clustermap.EventType
	BucketName       string
	RuleID           string

	AccessKey, ClientAddress, RequestID string

	VersionID string // empty if the bucket has never had versioning
	// These are zero for a delete and for a marker.
	ETag          string
	Size          int64
	Tier          string
	RestoreExpiry int64 // Unix milliseconds

	Era int64 // of the bucket's settings.EventRules
}

// AppendTo appends the encoding of e.
func (e *Event) AppendTo(dst []byte) []byte {
	version := byte(eventVersion)
	if e.Era != 0 {
		version = eventVersionWithEra
	}
	dst = append(codec.AppendUvarint(append(dst, version), e.SettingsRevision), byte(e.Type))
	for _, text := range [...]string{e.BucketName, e.RuleID, e.AccessKey, e.ClientAddress, e.RequestID, e.VersionID, e.ETag, e.Tier} {
		dst = codec.AppendString(dst, text)
	}
	if dst = codec.AppendVarint(codec.AppendUvarint(dst, e.Size), e.RestoreExpiry); e.Era == 0 {
		return dst
	}
	return codec.AppendUint64(dst, uint64(e.Era))
}

func newEventReader(payload []byte) (_ *codec.Reader, hasEra bool) {
	r, version := codec.NewReader(payload), byte(eventVersion)
	if hasEra = len(payload) > 0 && payload[0] == eventVersionWithEra; hasEra {
		version = eventVersionWithEra
	}
	r.ExpectVersion("event", version)
	return r, hasEra
}

// DecodeEvent decodes what Event.AppendTo wrote.
func DecodeEvent(payload []byte) (e Event, err error) {
	r, hasEra := newEventReader(payload)
	e.SettingsRevision, e.Type = r.Uvarint(), codec.ReadEnum(r, "event type", clustermap.LastEventType)
	for _, text := range [...]*string{&e.BucketName, &e.RuleID, &e.AccessKey, &e.ClientAddress, &e.RequestID, &e.VersionID, &e.ETag, &e.Tier} {
		*text = r.String()
	}
	if e.Size, e.RestoreExpiry = r.Size(), r.Varint(); hasEra {
		if e.Era = int64(r.Uint64()); e.Era == 0 {
			r.Failf("an event of version %d has no era", eventVersionWithEra)
		}
	}
	return e, r.Finish()
}

// DecodeEventRevision returns the SettingsRevision of an encoded Event, or zero if it has none.
func DecodeEventRevision(payload []byte) uint64 {
	r, _ := newEventReader(payload)
	return r.Uvarint()
}
