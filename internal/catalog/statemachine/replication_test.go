package statemachine

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

const testLink = 7

// replicaStore owns bucket 1 as a replica. Its messages have the key "key".
type replicaStore struct {
	*testStore
	now time.Time
}

func newReplicaStore(t *testing.T) *replicaStore { return newMirrorStore(t, "other") }

// newMirrorStore has a quarantine if peerCluster is empty.
func newMirrorStore(t *testing.T, peerCluster string) *replicaStore {
	s := &replicaStore{newOwnerStore(t), time.Unix(1000, 0)}
	s.raiseToFormatVersion5()
	current := settingstest.Update(new(settings.Settings).SkipRevisions(1), clustermap.FormatVersion5, func(change *settings.Change) {
		change.PutBucket(clustermap.Bucket{ID: 1, Name: "masters", Versioning: clustermap.VersioningEnabled, Mirror: &clustermap.Mirror{},
			Replication: &clustermap.Replication{Role: clustermap.RoleReplica, Link: testLink, Peer: clustermap.PeerBucket{ClusterID: peerCluster}}})
	})
	require.NoError(t, s.applySettings(current, settings.Version{}))
	return s
}

func (s *replicaStore) applyMessage(op catalog.Opcode, payload []byte, location ...record.Range) commandResult {
	entry := appendKeyWrite(nil, op, s.now.UnixNano(), s.newHeader("key", payload), location, &sourceRecords{})
	entry[0] = byte(s.GetFormatVersion())
	return s.applyAll(entry)[0]
}

func newMirroredVersion(id string, size int64, mutable record.Mutable) catalog.MirroredVersion {
	version := record.Record{Immutable: record.Immutable{ModTime: 1, Size: size, External: record.External{Pass: record.NativePass, ID: id}}, Mutable: mutable}
	return catalog.MirroredVersion{Value: version.Encode()}
}

func (s *replicaStore) newMessage(position uint64, versions ...catalog.MirroredVersion) *catalog.MirrorVersions {
	return &catalog.MirrorVersions{Link: testLink, Position: record.Sequence{Epoch: 1, Position: position}, ReadTime: s.now.UnixNano(), Versions: versions}
}

// mirrorVersions returns the number of the message's versions that the replica has.
func (s *replicaStore) mirrorVersions(message *catalog.MirrorVersions) (uint64, error) {
	result := s.applyMessage(catalog.OpMirrorVersions, message.Encode())
	return codec.NewReader(result.reply).Uvarint(), result.err
}

func (s *replicaStore) requireMirrored(message *catalog.MirrorVersions, expectedCount uint64) {
	s.t.Helper()
	count, err := s.mirrorVersions(message)
	require.NoError(s.t, err)
	require.Equal(s.t, expectedCount, count)
}

func (s *replicaStore) mirrorDelete(position uint64, id string) error {
	deletes := catalog.MirrorDeletes{Link: testLink, Position: record.Sequence{Epoch: 1, Position: position}, IDs: []string{id}}
	return s.applyMessage(catalog.OpMirrorDeletes, deletes.Encode()).err
}

func TestFenceOutlivesTheMessagesThatItRefuses(t *testing.T) {
	s := newReplicaStore(t)
	late := s.newMessage(1, newMirroredVersion("a", 0, record.Mutable{}))
	s.requireMirrored(late, 1)
	require.NoError(t, s.mirrorDelete(2, "a"))
	for _, age := range []time.Duration{0, catalog.MaxMessageAge, catalog.FenceLifetime - catalog.MaxMessageAge, time.Second} {
		s.now = s.now.Add(age)
		expired, _, err := s.GetLocalReader().ScanExpiredFences(nil, s.now)
		require.NoError(t, err)
		if age == time.Second {
			require.NoError(t, s.applyCommand(catalog.OpFinishOutbox, expired[0].AppendTo(nil)))
		} else {
			require.Empty(t, expired)
		}
		_, err = s.mirrorVersions(late)
		require.ErrorIs(t, err, catalog.ErrStaleMessage)
	}
	require.Zero(t, s.requireCountersMatchRecords())
}

func TestReplicaEnforcesComplianceRetention(t *testing.T) {
	s := newReplicaStore(t)
	until := s.now.Add(time.Hour)
	s.requireMirrored(s.newMessage(1, newMirroredVersion("a", 0, record.Mutable{RetentionMode: clustermap.RetentionCompliance, RetainUntil: until.UnixMilli()})), 1)
	s.requireMirrored(s.newMessage(2, newMirroredVersion("a", 0, record.Mutable{})), 1)
	require.ErrorIs(t, s.mirrorDelete(3, "a"), catalog.ErrObjectLocked)
	_, err := s.mirrorVersions(s.newMessage(4, newMirroredVersion("a", 1, record.Mutable{})))
	require.ErrorIs(t, err, catalog.ErrVersionDiffers)
	s.now = until.Add(time.Second)
	require.NoError(t, s.mirrorDelete(3, "a"))
	require.Equal(t, 1, s.requireCountersMatchRecords(), "only the fence remains")
}

func TestOnlyTheReplicasOwnSiteReplacesARetainedBody(t *testing.T) {
	s := newReplicaStore(t)
	retained := newMirroredVersion("a", 10, record.Mutable{RetentionMode: clustermap.RetentionCompliance, RetainUntil: s.now.Add(time.Hour).UnixMilli()})
	retained.HasBody = true
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	var offset int64
	sendWithBody := func(message *catalog.MirrorVersions) commandResult {
		offset += 10
		return s.applyMessage(catalog.OpMirrorVersions, message.Encode(), record.Range{Extent: 1, Offset: offset, Length: 10})
	}
	require.Equal(t, commandResult{reply: []byte{2}}, sendWithBody(s.newMessage(1, retained, newMirroredVersion("b", 0, record.Mutable{}))))
	reordering := s.newMessage(2, retained)
	reordering.Anchor = "b"
	require.Equal(t, commandResult{reply: []byte{0}}, sendWithBody(reordering))

	altered, err := retained.Value.Decode()
	require.NoError(t, err)
	altered.Headers = []clustermap.Pair{{Name: "content-type", Value: "other"}}
	reordering.IsLocal, reordering.Versions[0].Value = true, altered.Encode()
	require.ErrorIs(t, sendWithBody(reordering).err, catalog.ErrVersionDiffers)
	reordering.Versions[0] = retained
	require.Equal(t, commandResult{reply: []byte{1}}, sendWithBody(reordering))
}

func TestOnlyTheReplicasOwnSiteWritesToAQuarantine(t *testing.T) {
	s := newMirrorStore(t, "")
	message := s.newMessage(1, newMirroredVersion("a", 0, record.Mutable{}))
	_, err := s.mirrorVersions(message)
	require.ErrorIs(t, err, catalog.ErrOtherLink)
	message.IsLocal = true
	s.requireMirrored(message, 1)
	require.ErrorIs(t, s.mirrorDelete(2, "a"), catalog.ErrOtherLink)
}

func TestReplicaAsksForABodyThatItHasLost(t *testing.T) {
	s := newReplicaStore(t)
	s.requireMirrored(s.newMessage(1, newMirroredVersion("a", 10, record.Mutable{IsBodyLost: true})), 1)
	s.requireMirrored(s.newMessage(2, newMirroredVersion("a", 10, record.Mutable{IsBodyLost: true})), 1)
	s.requireMirrored(s.newMessage(3, newMirroredVersion("a", 10, record.Mutable{})), 0)
}

func TestReplicaRefusesAnotherLinkAMissingAnchorAndAFutureRead(t *testing.T) {
	s := newReplicaStore(t)
	message := s.newMessage(1, newMirroredVersion("b", 0, record.Mutable{}))
	message.Anchor = "a"
	_, err := s.mirrorVersions(message)
	require.ErrorIs(t, err, catalog.ErrAnchorMissing)
	message.Anchor, message.Link = "", testLink+1
	_, err = s.mirrorVersions(message)
	require.ErrorIs(t, err, catalog.ErrOtherLink)
	message.Link, message.ReadTime = testLink, s.now.Add(catalog.MaxClockLead+time.Second).UnixNano()
	_, err = s.mirrorVersions(message)
	require.ErrorIs(t, err, catalog.ErrStaleMessage)
	require.Zero(t, s.requireCountersMatchRecords())
}

// prefetchMessage returns the log entry of message after a dry run.
func (s *replicaStore) prefetchMessage(message *catalog.MirrorVersions) []byte {
	q := &KeyOperation{Op: catalog.OpMirrorVersions, Header: *s.newHeader("key", message.Encode())}
	_, _ = s.Evaluate(q, s.now.UnixNano(), false) // the entry's own evaluation decides
	return s.EncodeKeyWrite(nil, q, s.now.UnixNano())
}

func TestPrefetchedMessageSeesTheWritesAfterItsDryRun(t *testing.T) {
	s := newReplicaStore(t)
	first, second := s.newMessage(1, newMirroredVersion("a", 0, record.Mutable{})), s.newMessage(3, newMirroredVersion("b", 0, record.Mutable{}))
	second.Anchor = "a"
	for _, result := range s.applyAll(s.prefetchMessage(first), s.prefetchMessage(first), s.prefetchMessage(second)) {
		require.Equal(t, commandResult{reply: []byte{1}}, result)
	}
	require.Equal(t, 5, s.requireCountersMatchRecords(), "two versions, their aliases and a fence")

	beforeDelete, beforeFence := s.prefetchMessage(second), s.prefetchMessage(second)
	require.NoError(t, s.mirrorDelete(3, "a"))
	require.ErrorIs(t, s.applyAll(beforeDelete)[0].err, catalog.ErrAnchorMissing)
	require.NoError(t, s.mirrorDelete(4, "c"))
	require.ErrorIs(t, s.applyAll(beforeFence)[0].err, catalog.ErrStaleMessage)
}

func TestPrefetchedMessageNeedsNoRead(t *testing.T) {
	s := newReplicaStore(t)
	s.requireMirrored(s.newMessage(1, newMirroredVersion("a", 0, record.Mutable{})), 1)
	message := s.newMessage(2, newMirroredVersion("b", 0, record.Mutable{}))
	message.Anchor = "a"
	entry := s.prefetchMessage(message)
	require.NoError(t, s.db.DeleteRange([]byte{0}, []byte{record.PartitionCount}, pebble.NoSync)) // which the applier does not notice
	require.Equal(t, commandResult{reply: []byte{1}}, s.applyAll(entry)[0])
}

func FuzzDecodeReplication(f *testing.F) {
	f.Add((&catalog.Change{Link: 1, Type: catalog.ChangeDeleted, VersionID: "a"}).AppendTo(nil))
	f.Add((&catalog.MirrorDeletes{Link: 1, IDs: []string{"a", "null"}}).Encode())
	f.Add((&catalog.MirrorVersions{Link: 1, Anchor: "a", Versions: []catalog.MirroredVersion{newMirroredVersion("b", 1, record.Mutable{LegalHold: true})}}).Encode())
	f.Add(record.AppendSequence(codec.AppendUint64(nil, 1), record.Sequence{Epoch: 1, Position: 2}))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireRoundTrip(t, data, decodeDroppedBody, func(d *droppedBody) []byte { return record.AppendSequence(codec.AppendUint64(nil, d.link), d.version) })
		requireRoundTrip(t, data, decodeResync, func(change *catalog.Change) []byte { return catalog.EncodeResync(change.Link, change.Version) })
		requireRoundTrip(t, data, catalog.DecodeChange, func(change *catalog.Change) []byte { return change.AppendTo(nil) })
		requireRoundTrip(t, data, catalog.DecodeMirrorDeletes, (*catalog.MirrorDeletes).Encode)
		requireRoundTrip(t, data, catalog.DecodeMirrorVersions, (*catalog.MirrorVersions).Encode)
	})
}

func TestReplicaRefusesARetentionUntilItsOwnClockAllowsIt(t *testing.T) {
	s := newReplicaStore(t)
	require.NoError(t, s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion6)}).err)
	until := s.now.Add(time.Minute)
	s.requireMirrored(s.newMessage(1, newMirroredVersion("a", 0, record.Mutable{RetentionMode: clustermap.RetentionCompliance, RetainUntil: until.UnixMilli()})), 1)
	next := newMirroredVersion("a", 0, record.Mutable{RetentionMode: clustermap.RetentionGovernance, RetainUntil: until.Add(time.Hour).UnixMilli()})
	_, err := s.mirrorVersions(s.newMessage(2, next))
	require.ErrorIs(t, err, catalog.ErrObjectLocked)
	s.now = until.Add(time.Second)
	s.requireMirrored(s.newMessage(2, next), 1)
}

// A new key write needs a row. Unless it works without a primary, it must log its changes of versions, which assertChangeLogged checks.
func TestEachKeyWriteHasADecisionAboutReplication(t *testing.T) {
	expected := []catalog.Opcode{
		catalog.OpPutVersion, catalog.OpDeleteVersion, catalog.OpUpdateVersion, catalog.OpDeleteByID, catalog.OpPutSelfCopy,
		catalog.OpCreateUpload, catalog.OpPutPart, catalog.OpPullPart, catalog.OpCompleteUpload, catalog.OpAppendExternal, catalog.OpChangeExternal,
	}
	for index, operation := range operations {
		op := catalog.GetUnguardedOpcode(catalog.Opcode(index))
		require.Equal(t, operation.keyWrite != nil && slices.Contains(expected, op), operation.needsPrimary, "opcode %d", index)
	}
}
