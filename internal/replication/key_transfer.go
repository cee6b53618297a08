package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

var (
	errLinkUnknown = errors.New("this node's settings do not have the bucket as the primary of the change's generation")
	// errVersionMissing means that the replica lacks a version of which only the tags or the lock were to be sent.
	errVersionMissing = errors.New("the replica lacks the version")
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
	// known is what earlier transfers of the key have delivered, and sent is the last adjacent pages of this one.
	known, sent versionRange
	// hasSentOlder means that sent may have versions whose records are yet to come.
	hasSentOlder bool
	bucket       *clustermap.Bucket
	isResync     bool // a scan or an earlier transfer has called preserveReplica
	resyncOldest record.Sequence
	// omitted has the versions whose bodies are damaged. omissionErr is the error of one that the present resync has to send.
	omitted     map[record.Sequence]bool
	omissionErr error
}

// sendChanges returns the error of each of changes.
func (s *Service) sendChanges(id keyWorkerID, bucketName string, w *keyWorker, changes []keyChange) []error {
	if bucket := s.config.Agent.GetSettings().GetBucket(bucketName); bucket != nil && bucket.ID == id.bucket &&
		bucket.Replication != nil && bucket.Replication.Role == clustermap.RoleReplica {
		return s.quarantineDeletes(id.term, bucket, id.key, changes)
	}
	errs := make([]error, len(changes))
	t, err := s.newKeyTransfer(id, bucketName, w)
	var byType [catalog.ChangeResync + 1][]int
	for index, change := range changes {
		switch {
		case err != nil:
			errs[index] = sharedError{err}
		case change.Link != t.link && change.Link != 0:
			errs[index] = errLinkUnknown
		default:
			byType[change.Type] = append(byType[change.Type], index)
		}
	}
	if err != nil {
		return errs
	}
	t.known = s.getDeliveredRange(deliveredRangeID{id, t.link})
	// Versions go first, so that a delete seldom has successors to send.
	if indexes := byType[catalog.ChangeResync]; len(indexes) > 0 {
		versions := listVersions(changes, indexes)
		err := t.sendResync(versions[len(versions)-1])
		for _, index := range indexes {
			errs[index] = err
		}
	}
	if indexes := byType[catalog.ChangeCreated]; len(indexes) > 0 {
		versions := listVersions(changes, indexes)
		unsent, err := t.sendCreated(versions)
		for _, index := range indexes {
			if err != nil && changes[index].Version.Compare(unsent) <= 0 {
				errs[index] = err
			}
		}
	}
	var deleteErr error
	if indexes := byType[catalog.ChangeDeleted]; len(indexes) > 0 {
		versions := listVersions(changes, indexes)
		deleteErr = t.sendSuccessors(versions[len(versions)-1])
	}
	if merged, isAdjacent := t.known.merge(t.sent); isAdjacent {
		s.setDeliveredRange(deliveredRangeID{id, t.link}, merged)
	} else if t.hasSentOlder && !t.sent.isEmpty() {
		s.setDeliveredRange(deliveredRangeID{id, t.link}, t.sent)
	}
	if indexes := byType[catalog.ChangeUpdated]; len(indexes) > 0 {
		results := t.sendUpdates(listVersions(changes, indexes))
		for _, index := range indexes {
			errs[index] = results[changes[index].Version]
		}
	}
	for indexes := range slices.Chunk(byType[catalog.ChangeDeleted], catalog.MaxMirroredVersions) {
		err := deleteErr
		if err == nil {
			err = t.sendDeletes(changes, indexes)
		}
		for _, index := range indexes {
			errs[index] = err
		}
	}
	return errs
}

// listVersions returns the distinct versions of the changes at indexes, newest first.
func listVersions(changes []keyChange, indexes []int) []record.Sequence {
	versions := make([]record.Sequence, len(indexes))
	for position, index := range indexes {
		versions[position] = changes[index].Version
	}
	slices.SortFunc(versions, func(a, b record.Sequence) int { return b.Compare(a) })
	return slices.Compact(versions)
}

func (s *Service) newKeyTransfer(id keyWorkerID, bucketName string, w *keyWorker) (*keyTransfer, error) {
	bucket := s.config.Agent.GetSettings().GetBucket(bucketName)
	if bucket == nil || bucket.ID != id.bucket || bucket.Replication == nil || !bucket.Replication.Role.IsSending() {
		return nil, errLinkUnknown
	}
	site, err := s.getSiteClient(bucket.Replication.Peer.ClusterID)
	return &keyTransfer{
		Service: s, ctx: id.term, worker: w, site: site, source: catalog.Target{Bucket: id.bucket, Key: id.key},
		header: message{bucket: bucket.Replication.Peer.ID, key: id.key}, link: bucket.Replication.Link, bucket: bucket,
	}, err
}

// preserveReplica must precede each message that can change or delete a version that the replica has.
// It does the scan's work on a key of a former primary that changes before the scan may have reached it.
func (t *keyTransfer) preserveReplica() error {
	if !t.bucket.Replication.IsDiverged {
		return nil
	}
	id := deliveredRangeID{keyWorkerID{bucket: t.source.Bucket, key: t.source.Key}, t.link}
	t.mutex.Lock()
	isPreserved := t.preservedKeys[id]
	t.mutex.Unlock()
	pair, err := t.newBucketPair(t.bucket)
	if isPreserved || err != nil {
		return err
	}
	timer := time.AfterFunc(time.Second, func() { t.worker.isLongTransfer.Store(true) })
	defer timer.Stop()
	if _, err := pair.preserveReplicaState(t.ctx, t.bucket, id.key); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.preservedKeys) >= maxDeliveredRanges {
		clear(t.preservedKeys)
	}
	t.preservedKeys[id] = true
	return nil
}

// sendSuccessors sends the key's latest version, if the replica may lack it and it is newer than deleted. The delete of
// a replaced version could otherwise leave the replica without a key that the primary has had throughout.
func (t *keyTransfer) sendSuccessors(deleted record.Sequence) error {
	pending, err := t.config.Catalog.ReadPending(t.ctx, t.source)
	if err != nil {
		return err
	}
	unsent := slices.DeleteFunc(pending.CreatedVersions, func(version record.Sequence) bool {
		return version.Compare(deleted) <= 0 || t.known.contains(version) || t.sent.contains(version)
	})
	latest := page{oldest: getSuccessor(deleted), limit: pageGrowth}
	if len(unsent) > 0 { // the limit leaves room for those that are created meanwhile
		latest.oldest, latest.limit = unsent[len(unsent)-1], min(2*len(unsent)+pageGrowth, catalog.MaxMirroredVersions)
	}
	switch hasUnlistedVersions := pending.HasResync || pending.IsTruncated || t.bucket.Replication.ScanID != 0; {
	case hasUnlistedVersions:
		latest.oldest = getSuccessor(deleted)
	case len(unsent) == 0:
		return nil
	}
	t.hasSentOlder = true
	return t.sendPages(latest)
}

// sendCreated sends versions, which are sorted newest first, and no page without one of them that the replica has.
// After an error, those above unsent are delivered.
func (t *keyTransfer) sendCreated(versions []record.Sequence) (unsent record.Sequence, err error) {
	defer func() { t.created = nil }()
	t.created = make(map[record.Sequence]bool, len(versions))
	for _, version := range versions {
		t.created[version] = true
	}
	for {
		if versions = slices.DeleteFunc(versions, func(version record.Sequence) bool { return t.known.contains(version) || t.sent.contains(version) }); len(versions) == 0 {
			return unsent, nil
		}
		newest := page{from: versions[0], limit: min(len(versions), catalog.MaxMirroredVersions), selected: versions}
		if err = t.sendPages(newest); errors.As(err, new(*readError)) && len(t.created) > 0 { // the replica may have it, from before this site lost it
			clear(t.created)
		} else if err != nil {
			return versions[0], err
		}
	}
}

// sendResync sends the versions from oldest on. A long one replaces itself by a resync of the remaining versions, which survives a failure.
func (t *keyTransfer) sendResync(oldest record.Sequence) error {
	defer func(ctx context.Context) { t.ctx, t.isResync = ctx, false }(t.ctx)
	t.ctx, t.isResync, t.resyncOldest = admission.WithClass(t.ctx, admission.ClassReplication), true, oldest
	startTime := time.Now()
	var deadline time.Time
	queueRemainder := func() error {
		if t.omissionErr != nil { // This record has to stay.
			return t.omissionErr
		}
		return t.config.Catalog.QueueResync(t.ctx, t.source, t.link, getSuccessor(t.sent.newest))
	}
	for stack := []page{{oldest: oldest, limit: 1, isResync: true}}; len(stack) > 0; {
		var err error
		if stack, err = t.sendTopPage(stack); err != nil {
			if !t.sent.isEmpty() && queueRemainder() == nil { // its delivery reports an error that persists
				return nil
			}
			return err
		}
		switch {
		case t.sent.isEmpty():
			deadline = time.Now().Add(max(checkpointInterval, resyncWorkRatio*time.Since(startTime)))
		case len(stack) > 0 && time.Now().After(deadline) && queueRemainder() == nil:
			return nil
		}
	}
	t.hasSentOlder = t.hasSentOlder || !oldest.IsZero()
	return t.omissionErr
}

// sendUpdates sends the tags and locks of versions in one round trip, and returns the errors. Its messages may overtake
// each other, so all have the position of the earliest read, which is above each of their changes.
func (t *keyTransfer) sendUpdates(versions []record.Sequence) map[record.Sequence]error {
	results := make(map[record.Sequence]error, len(versions))
	if err := t.preserveReplica(); err != nil { // once, and not for each concurrent message
		for _, version := range versions {
			results[version] = err
		}
		return results
	}
	var missing []record.Sequence
	for attemptCount := 0; attemptCount < maxPageAttempts && len(versions) > 0; attemptCount++ {
		reads, errs := make([]*pageRead, len(versions)), make([]error, len(versions))
		var readers errgroup.Group
		readers.SetLimit(maxBodyReads)
		for index, version := range versions {
			readers.Go(func() error {
				reads[index], errs[index] = t.readPage(&page{from: version, oldest: version, limit: 1})
				return nil
			})
		}
		_ = readers.Wait() // the errors are in errs
		var position record.Sequence
		for _, read := range reads {
			if read != nil && (position.IsZero() || read.position.Compare(position) < 0) {
				position = read.position
			}
		}
		var senders sync.WaitGroup
		for index, read := range reads {
			if read != nil {
				read.position = position
				senders.Go(func() { errs[index] = t.sendPage(read, true, false) })
			}
		}
		senders.Wait()
		var stale []record.Sequence
		for index, version := range versions {
			if results[version] = errs[index]; errors.Is(errs[index], catalog.ErrStaleMessage) {
				stale = append(stale, version)
			} else if matchesAny(errs[index], errVersionMissing, catalog.ErrAnchorMissing) {
				missing = append(missing, version)
			}
		}
		versions = stale
	}
	if len(missing) > 0 {
		// The newer versions have to follow it again. A repetition of this change would end once the replica has the one version.
		err := t.config.Catalog.QueueResync(t.ctx, t.source, t.link, slices.MinFunc(missing, record.Sequence.Compare))
		for _, version := range missing {
			results[version] = err
		}
	}
	return results
}

// sendDeletes needs no read. Each read that had one of the versions has a position at or below that of its delete.
func (t *keyTransfer) sendDeletes(changes []keyChange, indexes []int) error {
	if err := t.preserveReplica(); err != nil {
		return err
	}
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

func matchesAny(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

// sendPage sends the records of a page, and then the bodies from the first version that the replica lacks.
func (t *keyTransfer) sendPage(read *pageRead, isUpdate, areMissing bool) error {
	if read.unreadableErr != nil {
		return read.unreadableErr
	}
	request := catalog.MirrorVersions{Link: t.link, Position: read.position, ReadTime: read.readTime, IsUpdate: isUpdate}
	if read.anchor != nil {
		request.Anchor = read.anchor.VersionID()
	}
	for versions := read.versions; len(versions) > 0; {
		t.removeOmittedBodies(versions)
		request.Versions = t.selectVersions(versions, areMissing)
		count, err := t.sendVersions(&request, versions)
		switch {
		case err != nil && areMissing && t.omitDamagedBody(err):
			areMissing = false // An earlier attempt may have delivered the newer versions.
			continue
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
		versions, areMissing = versions[count:], areMissing || count < len(request.Versions)
	}
	return nil
}

// selectVersions returns the first of versions that fit one message.
func (t *keyTransfer) selectVersions(versions []catalog.Version, areMissing bool) (selected []catalog.MirroredVersion) {
	var bodyBytes int64
	for index := range versions {
		version := &versions[index]
		if isBodyLost(version) && version.Size > maxBufferedBodyBytes { // See reorderHeldVersion.
			if index == 0 {
				selected = append(selected, newMirroredVersion(version, false))
			}
			break
		} else if isBodyLost(version) {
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
	if !t.isResync && slices.ContainsFunc(versions, func(version catalog.Version) bool { return !t.created[version.Sequence] }) {
		if err := t.preserveReplica(); err != nil {
			return 0, err
		}
	}
	m, bodyBytes := t.header, request.CountBodyBytes()
	m.payload = request.Encode()
	if first := &versions[0]; first.Size > maxBufferedBodyBytes && (request.Versions[0].HasBody || isBodyLost(first)) {
		if isInOrder, err := t.reorderHeldVersion(*request, first); err != nil {
			return 0, err
		} else if isInOrder {
			return 1, nil
		} else if request.Versions[0].HasBody {
			return t.streamVersion(&m, request, versions)
		}
	}
	slowTimer := time.AfterFunc(slowReadTime, func() { t.worker.isLongTransfer.Store(true) })
	defer slowTimer.Stop()
	release, err := t.acquireBudget(t.sentBytes, bodyBytes, request, versions)
	if err != nil {
		return 0, err
	}
	defer release()
	var small []*catalog.Version
	for index := range request.Versions {
		if version := &versions[index]; request.Versions[index].HasBody && version.Body == nil && version.Size <= catalog.MaxSmallBodyBytes {
			small = append(small, version)
		}
	}
	if len(small) > 0 {
		t.config.Objects.AttachBodies(t.ctx, small)
	}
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
	err = reads.Wait()
	slowTimer.Stop()
	for _, version := range small {
		version.Body = nil // a page keeps no more bodies than sentBytes has admitted
	}
	if err != nil {
		return 0, err
	}
	count, err := t.site.exchangeMessage(t.ctx, &m)
	// A short body seldom needs a job, which costs two more round trips.
	if err != nil && bodyBytes > 0 && !matchesAny(err, catalog.ErrAnchorMissing, catalog.ErrStaleMessage) {
		if isInOrder, _ := t.reorderHeldVersion(*request, &versions[0]); isInOrder {
			return 1, nil
		}
	}
	return count, err
}

// streamVersion sends m, which has request, with the body of the first of versions.
func (t *keyTransfer) streamVersion(m *message, request *catalog.MirrorVersions, versions []catalog.Version) (int, error) {
	t.worker.isLongTransfer.Store(true)
	release, err := t.acquireBudget(t.streamSlots, 1, request, versions)
	if err != nil {
		return 0, err
	}
	startTime := time.Now()
	count, err := t.streamBody(m, &versions[0])
	if release(); errors.Is(err, catalog.ErrStaleMessage) {
		t.yieldToOtherSender(&versions[0], time.Since(startTime))
	}
	return count, err
}

func (t *keyTransfer) streamBody(m *message, version *catalog.Version) (int, error) {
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
