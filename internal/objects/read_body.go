package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/tier"
)

// maxReadFailures limits consecutive failures at one offset of one location.
const maxReadFailures = 2

// ErrDeletedDuringRead means that a version was deleted, and its body freed, after its lookup.
var ErrDeletedDuringRead = errors.New("version was deleted during the read")

// GetVersion is the catalog client's, but fails if a body that comes with the record does not match its CRC.
func (s *Service) GetVersion(ctx context.Context, request *catalog.GetRequest) (*catalog.Version, error) {
	version, err := s.ObjectClient.GetVersion(ctx, request)
	if err != nil || version.Body == nil {
		return version, err
	}
	if err := checkCRC(checksum.UpdateCRC64(0, version.Body), version.BodyCRC); err != nil {
		return nil, err
	}
	return version, nil
}

// AttachBodies sets the Body of small versions, with one request for each drive. It omits those that it cannot
// read intact from their extents, and OpenBody then handles the error.
func (s *Service) AttachBodies(ctx context.Context, versions []*catalog.Version) {
	bySet := map[clustermap.SetID][]*catalog.Version{}
	for _, version := range versions {
		bySet[version.BodySet] = append(bySet[version.BodySet], version)
	}
	for _, set := range slices.Sorted(maps.Keys(bySet)) {
		var ranges record.Location
		for _, version := range bySet[set] {
			ranges = append(ranges, version.Location...)
		}
		if len(ranges) == 0 {
			continue
		}
		bodies := make([]byte, ranges.Size())
		s.extents.ReadRanges(ctx, set, ranges, bodies) // the CRCs show each error
		for _, version := range bySet[set] {
			size := version.Location.Size()
			if body := bodies[:size:size]; size > 0 && size == version.GetStoredSize() && checksum.ComputeCRC64(body) == version.BodyCRC {
				version.Body = body
			}
			bodies = bodies[size:]
		}
	}
}

// OpenStoredBody streams length stored bytes of a version's body from offset, from its extents
// or its tier. If the body is moved, compacted or transitioned meanwhile, the
// reader looks the version up again and continues at the same offset. A read of the
// whole body withholds its last bytes unless it matches the CRC taken at upload.
func (s *Service) OpenStoredBody(ctx context.Context, version *catalog.Version, offset, length int64) (io.ReadCloser, error) {
	size := version.GetStoredSize()
	if offset < 0 || length < 0 || length > size-offset {
		return nil, newRangeError(offset, length, size)
	}
	reader := &bodyReader{service: s, ctx: ctx, version: version, offset: offset, end: offset + length, isWhole: length == size}
	if !reader.isWhole {
		reader.parts = newPartVerifier(version, offset)
	}
	return reader, nil
}

func newRangeError(offset, length, size int64) error {
	return fmt.Errorf("%w: offset %d and length %d exceed a body of %d bytes", catalog.ErrInvalidRequest, offset, length, size)
}

type bodyReader struct {
	service      *Service
	ctx          context.Context
	version      *catalog.Version
	stream       io.ReadCloser // positioned at offset; nil until needed
	offset, end  int64
	isWhole      bool
	crc          uint64
	parts        *partVerifier
	failureCount int
	hasBegun     bool // it has returned a byte since its last retry
	// avoidedBodySet is the set whose body has failed maxReadFailures times, or zero.
	avoidedBodySet clustermap.SetID
	// skipsRestoredCopy is set once the restored copy has failed maxReadFailures times.
	skipsRestoredCopy bool
	// settingsRevision is no newer than the settings of the tier from which stream was last opened.
	settingsRevision uint64
	endRemoteLease   context.CancelFunc // nil without a lease
	err              error              // ends the read; no other location can help
}

func (r *bodyReader) Read(dst []byte) (count int, _ error) {
	for r.err == nil && r.offset < r.end && count == 0 && len(dst) > 0 {
		err := r.openStream()
		if err == nil {
			count, err = r.stream.Read(dst[:min(int64(len(dst)), r.end-r.offset)])
			if r.err = r.advanceOffset(dst[:count]); r.err != nil {
				return 0, r.err
			}
		}
		if err != nil && r.offset < r.end {
			r.err = r.prepareRetry(err)
		}
	}
	if r.err == nil && r.offset == r.end && count == 0 {
		return 0, io.EOF
	}
	return count, r.err
}

// WriteTo lets an extent reader pass its buffers to dst without a copy.
func (r *bodyReader) WriteTo(dst io.Writer) (written int64, _ error) {
	sink := writerFunc(func(data []byte) (count int, _ error) {
		if r.err = r.advanceOffset(data); r.err == nil {
			count, r.err = dst.Write(data)
			written += int64(count)
		}
		return count, r.err
	})
	for r.err == nil && r.offset < r.end {
		err := r.openStream()
		if err == nil {
			_, err = io.Copy(sink, r.stream)
		}
		if r.err == nil && r.offset < r.end {
			r.err = r.prepareRetry(err)
		}
	}
	return written, r.err
}

func (r *bodyReader) Close() error {
	r.releaseRemoteLease()
	err := r.closeStream()
	isCorrupt := errors.Is(r.err, ErrCorruptBody) || errors.Is(r.err, tier.ErrObjectCorrupt) || errors.Is(r.err, encryption.ErrNotAuthentic)
	if handler := r.service.corruptionHandler.Load(); isCorrupt && r.isRemote() && r.version.Body == nil && handler != nil {
		(*handler)(context.WithoutCancel(r.ctx), r.version, r.err)
	}
	return err
}

// HandleRemoteCorruption makes each reader that has failed for wrong bytes of a tier call handler when it is closed.
func (s *Service) HandleRemoteCorruption(handler func(ctx context.Context, version *catalog.Version, cause error)) {
	s.corruptionHandler.Store(&handler)
}

func (r *bodyReader) releaseRemoteLease() {
	if r.endRemoteLease != nil {
		r.endRemoteLease()
	}
}

func (r *bodyReader) closeStream() error {
	stream := r.stream
	if r.stream = nil; stream == nil {
		return nil
	}
	return stream.Close()
}

func (r *bodyReader) advanceOffset(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	r.offset += int64(len(data))
	r.failureCount, r.hasBegun = 0, true
	if r.offset > r.end {
		return fmt.Errorf("%w: read past offset %d", ErrCorruptBody, r.end)
	}
	if r.isWhole {
		if r.crc = checksum.UpdateCRC64(r.crc, data); r.offset == r.end {
			return checkCRC(r.crc, r.version.BodyCRC)
		}
	}
	return r.parts.verifyNext(data)
}

func (r *bodyReader) isRemote() bool {
	return r.version.IsTiered() && (len(r.version.Location) == 0 || r.skipsRestoredCopy)
}

func (r *bodyReader) openStream() error {
	version, length := r.version, r.end-r.offset
	switch {
	case r.stream != nil:
	case version.Body != nil:
		r.stream = io.NopCloser(bytes.NewReader(version.Body[r.offset:r.end]))
	case r.isRemote():
		if length > maxUnleasedRemoteBytes {
			leaseCtx, endLease := context.WithCancel(r.ctx)
			r.service.leaseRemoteObject(leaseCtx, version)
			r.releaseRemoteLease()
			r.endRemoteLease = endLease
		}
		r.settingsRevision = r.service.view.GetSettings().Revision
		client, err := r.service.tiers.GetClient(version.Remote.Tier)
		if err == nil {
			r.stream, err = r.openRemoteStream(client)
		}
		return err
	case len(version.Location) == 0:
		return fmt.Errorf("%w: version %s of key %q", ErrBodyLost, version.VersionID(), version.Key)
	default:
		r.stream = r.openPinnedReader()
	}
	return nil
}

// openRemoteStream reads all of a body of up to one block, so that the CRC of its upload verifies a range too.
// The client verifies a larger one, if its object has block checksums, and the decrypter an encrypted one.
func (r *bodyReader) openRemoteStream(client *tier.Client) (io.ReadCloser, error) {
	object, size := r.version.Remote.Object, r.version.GetStoredSize()
	if size > tier.BlockBytes || r.isWhole || r.version.IsTransformed() {
		return client.Open(r.ctx, object, r.offset, r.end-r.offset)
	}
	stream, err := client.Open(r.ctx, object, 0, size)
	if err != nil {
		return nil, err
	}
	body := make([]byte, size)
	_, err = io.ReadFull(stream, body)
	if err = errors.Join(err, stream.Close()); err != nil {
		return nil, err
	}
	if err := checkCRC(checksum.ComputeCRC64(body), r.version.BodyCRC); err != nil {
		return nil, fmt.Errorf("%w: %w", tier.ErrObjectCorrupt, err)
	}
	return io.NopCloser(bytes.NewReader(body[r.offset:r.end])), nil
}

// prepareRetry looks the version up again after its stream has ended early because
// of cause. It returns an error if the read must fail.
func (r *bodyReader) prepareRetry(cause error) error {
	if cause == nil || cause == io.EOF {
		cause = fmt.Errorf("body ended at offset %d, expected %d", r.offset, r.end)
	}
	if r.isRemote() {
		cause = r.classifyTierError(errors.Join(cause, r.closeStream()))
	}
	defer func() { _ = r.closeStream() }() // A pinnedReader keeps its lease during the lookup, and its Close never fails.
	if r.ctx.Err() != nil || r.version.Kind == record.KindPart {
		return cause
	}
	if r.hasBegun {
		r.ctx, r.hasBegun = extent.WithContinuation(r.ctx), false
	}
	previous := r.version
	// After an override and a stop, the owner can have a record whose body survives only in the copy on a source.
	if r.failureCount+1 >= maxReadFailures && r.avoidedBodySet == 0 {
		r.avoidedBodySet = previous.BodySet
	}
	request := newReloadRequest(previous)
	request.AvoidedBodySet = r.avoidedBodySet
	current, err := r.service.GetVersion(r.ctx, request)
	if isVersionDeleted(err) {
		cause = fmt.Errorf("%w: %w", ErrDeletedDuringRead, cause)
		if pinned, isLocal := r.stream.(*pinnedReader); isLocal && pinned.movedVersion.Load() != nil {
			current, err = pinned.movedVersion.Load(), nil
		} else if !errors.Is(cause, ErrRemoteObjectUnreadable) && r.failureCount+1 < maxReadFailures {
			current, err = previous, nil // its body is leased, and cause may have passed
		}
	}
	if err != nil {
		// err is not wrapped: "no such version" would be a false answer to a read of the latest version.
		return fmt.Errorf("%w: %w; then the lookup of the version failed: %v", catalog.ErrUnavailable, cause, err)
	}
	r.version = current
	if current.BodySet == previous.BodySet && current.Remote == previous.Remote &&
		slices.Equal(current.Location, previous.Location) {
		if r.failureCount++; errors.Is(cause, tier.ErrUnresponsive) {
			return cause
		}
	}
	if r.failureCount >= maxReadFailures && current.IsTiered() && !r.isRemote() {
		r.skipsRestoredCopy, r.failureCount = true, 0
	}
	if r.failureCount >= maxReadFailures {
		return cause
	}
	return nil
}

func (s *Service) reloadVersion(ctx context.Context, version *catalog.Version) (*catalog.Version, error) {
	return s.GetVersion(ctx, newReloadRequest(version))
}

func newReloadRequest(version *catalog.Version) *catalog.GetRequest {
	return &catalog.GetRequest{
		Target:  catalog.Target{Bucket: version.Bucket, Key: version.Key},
		Version: catalog.Selector{Sequence: version.Sequence},
	}
}

func isVersionDeleted(lookupErr error) bool {
	return errors.Is(lookupErr, catalog.ErrNoSuchVersion) || errors.Is(lookupErr, catalog.ErrNoSuchKey) ||
		errors.Is(lookupErr, catalog.ErrNoSuchBucket)
}

func (r *bodyReader) classifyTierError(cause error) error {
	if !tier.IsPermanent(cause) {
		return fmt.Errorf("%w: %w", ErrTierUnavailable, cause)
	}
	if err := r.service.CheckSettingsRevision(r.ctx, catalog.Target{Bucket: r.version.Bucket, Key: r.version.Key}, r.settingsRevision); err != nil {
		// Neither error is wrapped: the object may be intact at the tier's present URL.
		return fmt.Errorf("%w: %v; the tier's settings are not confirmed: %v", ErrTierUnavailable, cause, err)
	}
	return fmt.Errorf("%w: %w", ErrRemoteObjectUnreadable, cause)
}

// CheckRemoteObject returns nil if the tier returns the last byte of a tiered version's remote object.
func (s *Service) CheckRemoteObject(ctx context.Context, version *catalog.Version) error {
	client, err := s.tiers.GetClient(version.Remote.Tier)
	if err != nil {
		return err
	}
	return client.CheckObject(ctx, version.Remote.Object, version.GetStoredSize())
}

// CheckSettingsRevision returns nil if a key's owner has no settings newer than revision. Only then
// does a tier's answer that the key's object is missing or denied come from its present URL and credentials.
func (s *Service) CheckSettingsRevision(ctx context.Context, target catalog.Target, revision uint64) error {
	applied, err := s.GetSettingsRevision(ctx, target)
	if err == nil && applied > revision {
		s.view.RequestRefresh()
		return fmt.Errorf("%w: it has revision %d, and this node has used revision %d", catalog.ErrSettingsChanged, applied, revision)
	}
	return err
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }
