package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

// A message is applied only after its body is stored. This file keeps it from expiring, or from becoming stale in every attempt, meanwhile.

// renewingReader reads the bodies of request, and advances its read time while no later message has reached the key.
// The limit on a message's age exists only because fences expire, and a fence that is written after a renewal outlives the renewed message.
type renewingReader struct {
	io.Reader
	*Service
	ctx     context.Context
	target  catalog.Target
	request *catalog.MirrorVersions
	// Both are Unix nanoseconds.
	readTime, retryTime int64
}

func (r *renewingReader) Read(buffer []byte) (int, error) {
	if now := r.config.Now().UnixNano(); now-r.readTime >= int64(renewalInterval) && now >= r.retryTime && r.hasFormat6() {
		probe := catalog.MirrorVersions{Link: r.request.Link, Position: r.request.Position, ReadTime: r.readTime, IsLocal: r.request.IsLocal}
		switch _, err := r.config.Catalog.MirrorVersions(r.ctx, r.target, probe.Encode(), catalog.Body{}); {
		case err == nil:
			r.readTime = now
		case errors.Is(err, catalog.ErrStaleMessage):
			return 0, err
		default:
			r.retryTime = now + int64(renewalInterval/4)
		}
	}
	return r.Reader.Read(buffer)
}

// yieldToOtherSender follows a stream of version that took duration and was stale. During a move, the key's source and its owner
// both send it, and a new read at once would make the other's stream stale in turn.
func (t *keyTransfer) yieldToOtherSender(version *catalog.Version, duration time.Duration) {
	replica := bucketReader{t.Service, t.site, t.bucket.Replication.Peer}
	for range 2 * yieldPollCount {
		if wait.Sleep(t.ctx, duration/yieldPollCount) != nil {
			return
		}
		if t.created[version.Sequence] && duration >= yieldPollCount*time.Second { // The replica may have any other out of order.
			history, _ := replica.listHistory(t.ctx, t.source.Key) // After an error, the wait continues.
			if slices.ContainsFunc(history, func(entry historyEntry) bool { return entry.ID == version.VersionID() && !entry.IsBodyLost }) {
				return
			}
		}
	}
}

// reorderRequest asks the replica to move its own copy of a version above the anchor. It needs format version 6 at the receiver.
type reorderRequest struct {
	Bucket clustermap.PeerBucket `json:"bucket"`
	Key    string                `json:"key"`
	// Message is a catalog.MirrorVersions with that version, and without its body. Each repetition has the same, so none makes the copy stale.
	Message []byte `json:"message"`
}

type reorderID struct {
	bucket         clustermap.BucketID
	link           uint64
	key, versionID string
}

// reorderHeldVersion reports whether the replica has the one version of request in order now. Only its own copy can move up if it
// retains the version, or if this site has lost the body. A message would make it copy that before the reply, for which a sender does not wait.
func (t *keyTransfer) reorderHeldVersion(request catalog.MirrorVersions, version *catalog.Version) (isInOrder bool, _ error) {
	needsHeldBody := version.RetentionMode == clustermap.RetentionCompliance || isBodyLost(version)
	if !needsHeldBody || t.created[version.Sequence] || request.IsUpdate || !t.hasFormat6() {
		return false, nil
	}
	t.worker.isLongTransfer.Store(true)
	request.Versions = []catalog.MirroredVersion{newMirroredVersion(version, false)}
	m := t.header
	m.payload = request.Encode()
	err := t.site.waitForJob(t.ctx, routeReorder, reorderRequest{t.bucket.Replication.Peer, m.key, m.payload})
	if errors.Is(err, errSiteRefuses) && strings.Contains(err.Error(), unknownRouteText) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	count, err := t.site.exchangeMessage(t.ctx, &m)
	return count == 1, err
}

// reorderVersion reports whether the request is done. It leaves a version that the replica lacks, or whose body the primary can replace, to the next message.
func (s *Service) reorderVersion(ctx context.Context, request reorderRequest) (isDone bool, _ error) {
	message, err := catalog.DecodeMirrorVersions(request.Message)
	if err != nil || message.IsLocal || message.IsUpdate || len(message.Versions) != 1 || message.Versions[0].HasBody {
		return false, cmp.Or(err, errors.New("a request to reorder needs a message with one version, without a body or a flag"))
	}
	bucket, err := s.findReplica(request.Bucket, message.Link)
	if err != nil || isQuarantine(bucket) {
		return false, catalog.ErrOtherLink
	}
	target, id := catalog.Target{Bucket: bucket.ID, Key: request.Key}, message.Versions[0].GetID()
	return s.reorders.runJob(ctx, s, reorderID{bucket.ID, message.Link, request.Key, id}, func(ctx context.Context) error {
		held, err := s.getVersion(ctx, target, id)
		if errors.Is(err, catalog.ErrNoSuchVersion) || err == nil && (isBodyLost(held) || !s.isRetained(held) && message.Versions[0].Value.NeedsBody()) {
			return nil
		} else if err != nil {
			return err
		}
		count, err := s.storeVersions(ctx, target, &message, http.NoBody)
		if err == nil && count == 0 {
			err = s.moveHeldVersion(ctx, target, message, held)
		}
		if err != nil && !matchesAny(err, catalog.ErrStaleMessage, catalog.ErrAnchorMissing) { // The sender's next message gets these too.
			return fmt.Errorf("reorder version %s: %w", id, err)
		}
		return nil
	})
}

func (s *Service) isRetained(version *catalog.Version) bool {
	return version.RetentionMode == clustermap.RetentionCompliance && version.RetainUntil > s.config.Now().UnixMilli()
}
