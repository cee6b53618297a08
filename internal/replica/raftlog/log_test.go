package raftlog

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

const testSegmentBytes = 32 << 10

func newEntry(term, index uint64, size int) *raftpb.Entry {
	return &raftpb.Entry{
		Term: &term, Index: &index, Type: new(raftpb.EntryNormal), Data: bytes.Repeat([]byte{byte(term + index)}, size),
	}
}

// openLog returns an empty log whose base has index 1.
func openLog(t *testing.T, disk *drivetest.FS) (*Log, *Writer) {
	log, err := Open(disk, "log")
	require.NoError(t, err)
	log.Append(recovery.Position{Term: 1, Index: 1}, nil)
	return log, log.NewWriter()
}

func writeFrame(t *testing.T, log *Log, writer *Writer, f *Frame) {
	receipt, err := writer.WriteFrame(f, Limits{SegmentBytes: testSegmentBytes})
	require.NoError(t, err)
	log.RecordWrite(f, receipt)
}

// writeSegments writes count segments of one entry each, and evicts those entries.
func writeSegments(t *testing.T, log *Log, writer *Writer, count int) {
	for range count {
		last := log.GetLast()
		f := &Frame{State: log.State, Previous: last, Entries: []*raftpb.Entry{newEntry(1, last.Index+1, testSegmentBytes)}}
		log.Append(f.Previous, f.Entries)
		writeFrame(t, log, writer, f)
	}
	log.evictEntries(log.GetLast().Index, 0)
}

func TestReplayAfterOverwritesRecyclingAndPowerLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	disk := drivetest.NewFS()
	log, writer := openLog(t, disk)
	for term := uint64(2); term < 200; term++ {
		lastIndex := log.GetLast().Index
		f := Frame{State: State{ID: 9, Term: term}}
		f.Previous = log.GetPosition(lastIndex - min(lastIndex-log.GetBase().Index, random.Uint64N(2)))
		for i := range random.Uint64N(4) {
			f.Entries = append(f.Entries, newEntry(term, f.Previous.Index+1+i, 1+random.IntN(6000)))
		}
		log.Append(f.Previous, f.Entries)
		writeFrame(t, log, writer, &f)
		if log.CountSegments() > 3 {
			require.NoError(t, writer.ReleaseSegments([]uint64{log.DropOldestSegment()}, 1))
		}

		replayed, err := Open(disk.CrashClone(random), "log")
		require.NoError(t, err)
		require.Equal(t, f.State, replayed.State)
		require.Equal(t, log.GetLast(), replayed.GetLast())
		expected, err := log.Entries(log.GetBase().Index+1, log.GetLast().Index+1, math.MaxUint64)
		require.NoError(t, err)
		actual, err := replayed.Entries(log.GetBase().Index+1, log.GetLast().Index+1, math.MaxUint64)
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(expected, actual, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }))
	}
}

func TestFewFramesOfANewSegmentGrowItsFile(t *testing.T) {
	_, writer := openLog(t, drivetest.NewFS())
	limits, fileSizes := Limits{SegmentBytes: 8 << 20}, map[int64]bool{}
	for range 1024 {
		_, err := writer.WriteFrame(&Frame{Entries: []*raftpb.Entry{newEntry(1, 1, 6000)}}, limits)
		require.NoError(t, err)
		size, err := writer.file.Size()
		require.NoError(t, err)
		require.LessOrEqual(t, size, limits.SegmentBytes)
		fileSizes[size] = true
	}
	require.Less(t, len(fileSizes), 24)
}

func TestWriteOfAReplacedEntryDoesNotCountForItsSuccessor(t *testing.T) {
	log, writer := openLog(t, drivetest.NewFS())
	replaced := &Frame{Previous: log.GetLast(), Entries: []*raftpb.Entry{newEntry(2, 2, 10)}}
	successor := &Frame{Previous: log.GetLast(), Entries: []*raftpb.Entry{newEntry(3, 2, 10)}}
	log.Append(replaced.Previous, replaced.Entries)
	log.Append(successor.Previous, successor.Entries)
	writeFrame(t, log, writer, replaced)
	log.evictEntries(2, 0)
	require.True(t, log.IsWritePending(2))
	require.Equal(t, successor.Entries, log.ListCachedEntries(log.GetEvictedIndex(), 2))

	writeFrame(t, log, writer, successor)
	log.evictEntries(2, 0)
	require.False(t, log.IsWritePending(2))
	require.EqualValues(t, 2, log.GetEvictedIndex())
}

func TestReadOfAnAppliedEntryIsDeferred(t *testing.T) {
	log, writer := openLog(t, drivetest.NewFS())
	writeSegments(t, log, writer, 3)
	log.AppliedIndex = log.GetLast().Index
	deferRead := func(index uint64) *DeferredRead {
		_, err := log.Entries(index, index+1, math.MaxUint64)
		require.ErrorIs(t, err, raft.ErrCompacted)
		_, err = log.Snapshot()
		require.ErrorIs(t, err, raft.ErrSnapshotTemporarilyUnavailable)
		return log.StartDeferredRead()
	}

	read := deferRead(3)
	require.Nil(t, deferRead(4), "one read is in progress")
	read.Load()
	isLoaded, err := log.FinishDeferredRead(read)
	require.NoError(t, err)
	require.True(t, isLoaded)
	entries, err := log.Entries(3, 4, math.MaxUint64)
	require.NoError(t, err)
	require.True(t, proto.Equal(newEntry(1, 3, testSegmentBytes), entries[0]))

	read = deferRead(2)
	require.NoError(t, writer.ReleaseSegments([]uint64{log.DropOldestSegment()}, 0))
	read.Load()
	isLoaded, err = log.FinishDeferredRead(read)
	require.NoError(t, err, "a released segment is no disk error")
	require.False(t, isLoaded)
}

func TestDamagedEntryIsNeverReturned(t *testing.T) {
	disk := drivetest.NewFS()
	log, writer := openLog(t, disk)
	writeSegments(t, log, writer, 2)
	disk.FlipBit(log.directory.getPath(1), 1000)
	require.ErrorContains(t, log.CopyRange(1, 3, math.MaxInt).Read(func(recovery.Position, []byte) { t.Error("visited an entry") }), "checksum")
	_, err := log.Entries(2, 3, math.MaxUint64)
	require.ErrorContains(t, err, "checksum")

	log.AppliedIndex = 2
	_, err = log.Entries(2, 3, math.MaxUint64)
	require.ErrorIs(t, err, raft.ErrCompacted)
	require.EqualValues(t, 2, log.GetBase().Index, "a follower that needs the entry gets a snapshot")
}

func TestRangeHasAtLeastOneEntryAndAtMostMaxBytes(t *testing.T) {
	log, writer := openLog(t, drivetest.NewFS())
	writeSegments(t, log, writer, 4)
	for maxBytes, expected := range map[int][]uint64{1: {3}, 5 * testSegmentBytes / 2: {3, 4}, math.MaxInt: {3, 4, 5}} {
		var indexes []uint64
		require.NoError(t, log.CopyRange(2, 5, maxBytes).Read(func(position recovery.Position, data []byte) {
			require.Equal(t, newEntry(position.Term, position.Index, testSegmentBytes).Data, data)
			indexes = append(indexes, position.Index)
		}))
		require.Equal(t, expected, indexes)
	}
}

func TestScrubFindsDamageButAcceptsAReleasedSegment(t *testing.T) {
	for damagedSegment := range uint64(5) { // zero damages none
		disk := drivetest.NewFS()
		log, writer := openLog(t, disk)
		log.State.ID = 9
		writeSegments(t, log, writer, 4)
		if damagedSegment != 0 {
			disk.FlipBit(log.directory.getPath(damagedSegment), 1000)
		}
		scrub := log.StartScrub()
		require.NoError(t, writer.ReleaseSegments([]uint64{log.DropOldestSegment()}, 0))
		require.NoError(t, scrub.Replay())
		err := log.FinishScrub(scrub, log.GetLast(), log.State.ID)
		require.Equal(t, damagedSegment > 1, err != nil, "segment %d: %v", damagedSegment, err)
	}
}

func TestReplaceLeavesNoEarlierFrame(t *testing.T) {
	disk := drivetest.NewFS()
	log, writer := openLog(t, disk)
	writeSegments(t, log, writer, 3)
	f := &Frame{State: State{ID: 5, Term: 7}, Previous: recovery.Position{Term: 7, Index: 2}}
	require.NoError(t, Replace(disk, "log", f))
	replayed, err := OpenReadOnly(disk, "log")
	require.NoError(t, err)
	require.Equal(t, f.State, replayed.State)
	require.Equal(t, f.Previous, replayed.GetLast())
}

func TestOpenSyncsTheFrameOfAKilledProcess(t *testing.T) {
	source, disk := drivetest.NewFS(), drivetest.NewFS()
	log, writer := openLog(t, source)
	writeSegments(t, log, writer, 1)
	name := source.ListFiles("log")[0]
	content, err := source.ReadRawFile(name)
	require.NoError(t, err)
	require.NoError(t, disk.MkdirAll("log"))
	file, err := disk.Open(name, drive.Create)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, errors.Join(err, file.Close(), disk.SyncDirectory("log")))
	replayed, err := Open(disk, "log")
	require.NoError(t, err)
	require.Equal(t, uint64(2), replayed.GetLast().Index)
	afterPowerLoss, err := Open(disk.CrashClone(nil), "log")
	require.NoError(t, err)
	require.Equal(t, replayed.GetLast(), afterPowerLoss.GetLast())
}
