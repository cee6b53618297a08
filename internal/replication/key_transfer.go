package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

var (
	errLinkUnknown = errors.New("this node's settings do not have the bucket as the primary of the change's generation")
	// errVersionMissing means that the replica lacks a version of which only the tags or the lock were to be sent.
	errVersionMissing = errors.New("the replica lacks the version")
	errUnreadableBody = errors.New("cannot read the body")
)

// keyTransfer brings one key of the replica up to date.
type keyTransfer struct {
	*Service
	ctx    context.Context
	worker *keyWorker
	site   *siteClient
	source catalog.Target
	header message // without a payload
	link   uint64
	// created has the new versions, which the replica probably lacks. Their bodies are sent before it asks.
	created map[record.Sequence]bool
}

// span is a range of a key's versions, by their sequences at the primary.
type span struct {
	newest   record.Sequence // zero is the latest
	oldest   record.Sequence
	count    int  // an estimate of its versions
	isUpdate bool // as in catalog.MirrorVersions
}

// sendChanges returns the error of each of changes.
func (s *Service) sendChanges(id keyWorkerID, bucketName string, w *keyWorker, changes []keyChange) []error {
	errs := make([]error, len(changes))
	t, err := s.newKeyTransfer(id, bucketName, w)
	var byType [catalog.ChangeResync + 1][]int
	for index, change := range changes {
		switch {
		case err != nil:
			errs[index] = err
		case change.Link != t.link && change.Link != 0:
			errs[index] = errLinkUnknown
		default:
			byType[change.Type] = append(byType[change.Type], index)
		}
	}
	setErrors := func(indexes []int, err error) {
		for _, index := range indexes {
			errs[index] = err
		}
	}
	// Versions go first. After a delete, the replica could briefly show an older version than the primary ever had as its latest.
	if covered := slices.Concat(byType[:catalog.ChangeDeleted]...); len(byType[catalog.ChangeResync]) > 0 {
		t.ctx = admission.WithClass(t.ctx, admission.ClassReplication)
		setErrors(append(covered, byType[catalog.ChangeResync]...), t.sendSpan(span{count: 1}))
	} else {
		if indexes := byType[catalog.ChangeCreated]; len(indexes) > 0 {
			setErrors(indexes, t.sendCreated(changes, indexes))
		}
		results := map[record.Sequence]error{}
		for _, index := range byType[catalog.ChangeUpdated] {
			version := changes[index].Version
			if _, isSent := results[version]; !isSent {
				results[version] = t.sendUpdate(version)
			}
			errs[index] = results[version]
		}
	}
	for indexes := range slices.Chunk(byType[catalog.ChangeDeleted], catalog.MaxMirroredVersions) {
		setErrors(indexes, t.sendDeletes(changes, indexes))
	}
	return errs
}

func (s *Service) newKeyTransfer(id keyWorkerID, bucketName string, w *keyWorker) (*keyTransfer, error) {
	bucket := s.config.Agent.GetSettings().GetBucket(bucketName)
	if bucket == nil || bucket.ID != id.bucket || bucket.Replication == nil || !bucket.Replication.Role.IsSending() {
		return nil, errLinkUnknown
	}
	site, err := s.getSiteClient(bucket.Replication.Peer.ClusterID)
	return &keyTransfer{
		Service: s, ctx: id.term, worker: w, site: site, source: catalog.Target{Bucket: id.bucket, Key: id.key},
		header: message{bucket: bucket.Replication.Peer.ID, key: id.key}, link: bucket.Replication.Link,
	}, err
}

func (t *keyTransfer) sendCreated(changes []keyChange, indexes []int) error {
	first := changes[indexes[0]].Version
	covering := span{newest: first, oldest: first, count: len(indexes)}
	t.created = make(map[record.Sequence]bool, len(indexes))
	for _, index := range indexes {
		version := changes[index].Version
		if t.created[version] = true; version.Compare(covering.newest) > 0 {
			covering.newest = version
		} else if version.Compare(covering.oldest) < 0 {
			covering.oldest = version
		}
	}
	err := t.sendSpan(covering)
	if clear(t.created); errors.Is(err, errUnreadableBody) { // the replica may have it, from before this site lost it
		err = t.sendSpan(covering)
	}
	return err
}

func (t *keyTransfer) sendUpdate(version record.Sequence) error {
	err := t.sendSpan(span{newest: version, oldest: version, count: 1, isUpdate: true})
	if errors.Is(err, errVersionMissing) {
		// The newer versions have to follow it again. A repetition of this change would end once the replica has the one version.
		return t.config.Catalog.QueueResync(t.ctx, t.source, t.link)
	}
	return err
}

// sendDeletes needs no read. Each read that had one of the versions has a position at or below that of its delete.
func (t *keyTransfer) sendDeletes(changes []keyChange, indexes []int) error {
	deletes := catalog.MirrorDeletes{Link: t.link}
	for _, index := range indexes {
		change := &changes[index]
		if position := getSuccessor(change.sequence); position.Compare(deletes.Position) > 0 {
			deletes.Position = position
		}
		if !slices.Contains(deletes.IDs, change.VersionID) {
			deletes.IDs = append(deletes.IDs, change.VersionID)
		}
	}
	m := t.header
	m.isDelete, m.payload = true, deletes.Encode()
	_, err := t.site.exchangeMessage(t.ctx, &m)
	return err
}

func getSuccessor(sequence record.Sequence) record.Sequence {
	return record.Sequence{Epoch: sequence.Epoch, Position: sequence.Position + 1}
}

// page is a part of a span that one read returns. A history can only be read downwards and applied upwards, so pages wait on a stack.
type page struct {
	from, oldest record.Sequence
	limit        int
	isBelowSpan  bool // so its older versions are sent only if the replica lacks the anchor
	// followsMissing means that the replica has lacked the anchor, and so needs every body of the page.
	followsMissing bool
	attemptCount   int
}

// sendSpan sends the span's present versions, and before them each older one down to a version that the replica has.
func (t *keyTransfer) sendSpan(s span) error {
	stack := []page{{from: s.newest, oldest: s.oldest, limit: min(s.count, catalog.MaxMirroredVersions)}}
	for len(stack) > 0 {
		top := &stack[len(stack)-1]
		read, err := t.readPage(top)
		if err != nil {
			return err
		}
		older := page{limit: min(8*top.limit, catalog.MaxMirroredVersions)}
		if read.anchor != nil {
			older.from = read.anchor.Sequence
		}
		if read.anchor != nil && !top.isBelowSpan && read.anchor.Sequence.Compare(top.oldest) >= 0 {
			// The next read of top has every version above the older page, also those that are written meanwhile.
			// The replica may hold any of them already, below those that the older page has moved up.
			older.oldest, top.oldest, top.limit = top.oldest, getSuccessor(read.anchor.Sequence), older.limit
			stack = append(stack, older)
			continue
		}
		err = t.sendPage(read, s.isUpdate, top.followsMissing)
		isAnchorMissing := errors.Is(err, catalog.ErrAnchorMissing) && read.anchor != nil
		switch top.attemptCount++; {
		case err == nil:
			stack = stack[:len(stack)-1]
		case isAnchorMissing && s.isUpdate:
			return errVersionMissing
		case top.attemptCount == maxPageAttempts:
			return err
		case isAnchorMissing:
			older.isBelowSpan, top.followsMissing = true, true
			stack = append(stack, older)
		case !matchesAny(err, catalog.ErrAnchorMissing, catalog.ErrStaleMessage, objects.ErrDeletedDuringRead):
			return err
		}
	}
	return nil
}

func matchesAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// pageRead is one read of a page.
type pageRead struct {
	position record.Sequence
	readTime int64
	versions []catalog.Version // oldest first
	anchor   *catalog.Version  // the one before them, or nil if the key has none
}

func (t *keyTransfer) readPage(p *page) (*pageRead, error) {
	read := &pageRead{readTime: t.config.Now().UnixNano()}
	history, err := t.config.Catalog.ReadHistory(t.ctx, &catalog.HistoryRequest{Target: t.source, From: p.from, Limit: p.limit + 1, WithBody: t.created[p.from]})
	if err != nil {
		return nil, err
	}
	count := slices.IndexFunc(history.Versions, func(version catalog.Version) bool { return version.Sequence.Compare(p.oldest) < 0 })
	if count < 0 && history.IsEnd {
		count = len(history.Versions)
	} else if count < 0 {
		count = len(history.Versions) - 1
	}
	if count < len(history.Versions) {
		read.anchor = &history.Versions[count]
	}
	if len(history.Placeholders) > 0 && history.Placeholders[0] < count {
		return nil, fmt.Errorf("version %s: %w; delete it, so that the newer ones can be replicated",
			history.Versions[history.Placeholders[0]].VersionID(), record.ErrCorrupt)
	}
	read.position, read.versions = history.Position, history.Versions[:count]
	slices.Reverse(read.versions)
	return read, nil
}

// sendPage sends the records of a page, and then the bodies from the first version that the replica lacks.
func (t *keyTransfer) sendPage(read *pageRead, isUpdate, areMissing bool) error {
	request := catalog.MirrorVersions{Link: t.link, Position: read.position, ReadTime: read.readTime, IsUpdate: isUpdate}
	if read.anchor != nil {
		request.Anchor = read.anchor.VersionID()
	}
	for versions := read.versions; len(versions) > 0; {
		request.Versions = t.selectVersions(versions, areMissing)
		count, err := t.sendVersions(&request, versions)
		switch {
		case err != nil:
			return err
		case count > len(request.Versions) || count == 0 && areMissing:
			return fmt.Errorf("the replica reports %d of %d versions as applied", count, len(request.Versions))
		case count < len(request.Versions) && isUpdate:
			return errVersionMissing
		case count > 0:
			request.Anchor = versions[count-1].VersionID()
		}
		// Each version after a missing one has to be stored, because the replica either lacks it or has it too early.
		versions, areMissing = versions[count:], true
	}
	return nil
}

// selectVersions returns the first of versions that fit one message.
func (t *keyTransfer) selectVersions(versions []catalog.Version, areMissing bool) (selected []catalog.MirroredVersion) {
	var bodyBytes int64
	for index := range versions {
		version := &versions[index]
		if isBodyLost(version) {
			selected = append(selected, newMirroredVersion(version, false))
			continue
		}
		size, isLarge := version.Size, version.Size > maxBufferedBodyBytes
		if areMissing && isLarge && index == 0 {
			return []catalog.MirroredVersion{newMirroredVersion(version, true)}
		}
		fits := !isLarge && bodyBytes+size <= maxMessageBodyBytes
		if areMissing && !fits {
			break
		}
		hasBody := fits && (areMissing || t.created[version.Sequence])
		if selected = append(selected, newMirroredVersion(version, hasBody)); hasBody {
			bodyBytes += size
		}
	}
	return selected
}

// sendVersions sends request, whose versions are the first of versions, with their bodies.
func (t *keyTransfer) sendVersions(request *catalog.MirrorVersions, versions []catalog.Version) (int, error) {
	if err := t.site.checkTransport(request); err != nil {
		return 0, err
	}
	m, bodyBytes := t.header, request.CountBodyBytes()
	m.payload = request.Encode()
	if first := &versions[0]; request.Versions[0].HasBody && first.Size > maxBufferedBodyBytes {
		return t.streamVersion(&m, first)
	}
	if err := t.sentBytes.Acquire(t.ctx, bodyBytes); err != nil {
		return 0, err
	}
	defer t.sentBytes.Release(bodyBytes)
	m.body = make([]byte, bodyBytes)
	var reads errgroup.Group
	reads.SetLimit(maxBodyReads)
	for index, rest := 0, m.body; len(rest) > 0; index++ {
		if version := &versions[index]; request.Versions[index].HasBody && version.Size > 0 {
			buffer := rest[:version.Size]
			if rest = rest[len(buffer):]; version.Body != nil && !version.IsTransformed() && checksum.ComputeCRC64(version.Body) == version.BodyCRC {
				copy(buffer, version.Body)
			} else {
				reads.Go(func() error { return t.readBody(version, buffer) })
			}
		}
	}
	if err := reads.Wait(); err != nil {
		return 0, err
	}
	return t.site.exchangeMessage(t.ctx, &m)
}

func (t *keyTransfer) readBody(version *catalog.Version, buffer []byte) error {
	ctx := t.ctx
	if len(buffer) > catalog.MaxSmallBodyBytes { // a shorter read costs less than its admission
		ctx = admission.WithClass(ctx, admission.ClassReplication)
	}
	body, err := t.config.Objects.OpenBody(ctx, version, 0, int64(len(buffer)))
	if err == nil {
		_, err = io.ReadFull(body, buffer)
		err = cmp.Or(err, body.Close())
	}
	return describeReadError(version, err)
}

func describeReadError(version *catalog.Version, err error) error {
	if err != nil {
		return fmt.Errorf("%w of version %s: %w", errUnreadableBody, version.VersionID(), err)
	}
	return nil
}

func (t *keyTransfer) streamVersion(m *message, version *catalog.Version) (int, error) {
	t.worker.isStreaming.Store(true)
	if err := t.streamSlots.Acquire(t.ctx, 1); err != nil {
		return 0, err
	}
	defer t.streamSlots.Release(1)
	ctx, cancel := context.WithCancel(admission.WithClass(t.ctx, admission.ClassReplication))
	defer cancel()
	body, err := t.config.Objects.OpenBody(ctx, version, 0, version.Size)
	if err != nil {
		return 0, describeReadError(version, err)
	}
	// The transport may read a request's body after its response has arrived, and the pipe keeps that away from Close.
	reader, writer := io.Pipe()
	readErrors := make(chan error, 1)
	go func() {
		_, err := io.Copy(writer, body)
		readErrors <- err
		_, _ = writer.CloseWithError(err), body.Close() // these only release the reader and buffers
	}()
	defer func() { _ = reader.Close() }() // it ends the copy
	count, err := t.site.streamMessage(ctx, m, reader, version.Size)
	select {
	case readErr := <-readErrors:
		return count, cmp.Or(describeReadError(version, readErr), err)
	default:
		return count, err
	}
}
