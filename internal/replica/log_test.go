package replica

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func newEntry(term, index uint64, size int) *raftpb.Entry {
	return &raftpb.Entry{
		Term: &term, Index: &index, Type: new(raftpb.EntryNormal), Data: bytes.Repeat([]byte{byte(term + index)}, size),
	}
}

func TestReplayAfterOverwritesRecyclingAndPowerLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	disk := drivetest.NewFS()
	storage, err := openLogStorage(logDirectory{disk, "log"})
	require.NoError(t, err)
	storage.appendEntries(position{Term: 1, Index: 1}, nil)
	writer := logWriter{directory: storage.directory, segmentBytes: 32 << 10}
	for term := uint64(2); term < 200; term++ {
		lastIndex := storage.getLast().Index
		f := frame{state: durableState{id: 9, term: term}}
		f.previous = storage.getPosition(lastIndex - min(lastIndex-storage.base.Index, random.Uint64N(2)))
		for i := range random.Uint64N(4) {
			f.entries = append(f.entries, newEntry(term, f.previous.Index+1+i, 1+random.IntN(6000)))
		}
		storage.appendEntries(f.previous, f.entries)
		locations, err := writer.writeFrame(&f)
		require.NoError(t, err)
		storage.setLocations(f.entries, locations)
		storage.segments = slices.Compact(append(storage.segments, writer.segment))
		if len(storage.segments) > 3 {
			storage.truncatePrefix(storage.getSegmentEnd(storage.segments[0]))
			require.NoError(t, writer.releaseSegments(storage.segments[:1], 1))
			storage.segments = storage.segments[1:]
		}

		replayed, err := openLogStorage(logDirectory{disk.CrashClone(random), "log"})
		require.NoError(t, err)
		require.Equal(t, f.state, replayed.state)
		require.Equal(t, storage.getLast(), replayed.getLast())
		expected, err := storage.Entries(storage.base.Index+1, storage.getLast().Index+1, math.MaxUint64)
		require.NoError(t, err)
		actual, err := replayed.Entries(storage.base.Index+1, storage.getLast().Index+1, math.MaxUint64)
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(expected, actual, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }))
	}
}

func TestFewFramesOfANewSegmentGrowItsFile(t *testing.T) {
	writer := logWriter{directory: logDirectory{drivetest.NewFS(), "."}, segmentBytes: 8 << 20}
	fileSizes := map[int64]bool{}
	for range 1024 {
		_, err := writer.writeFrame(&frame{entries: []*raftpb.Entry{newEntry(1, 1, 6000)}})
		require.NoError(t, err)
		size, err := writer.file.Size()
		require.NoError(t, err)
		require.LessOrEqual(t, size, writer.segmentBytes)
		fileSizes[size] = true
	}
	require.Less(t, len(fileSizes), 24)
}

func TestUnknownLogVersionIsRefused(t *testing.T) {
	directory := logDirectory{drivetest.NewFS(), "."}
	writer := logWriter{directory: directory}
	_, err := writer.writeFrame(&frame{})
	require.NoError(t, err)
	body := findFrameBody(writer.buffer, 1, 0)
	body[0] = settledLogFormatVersion + 1
	binary.BigEndian.PutUint64(writer.buffer[4:], computeFrameChecksum(body, 1, 0))
	_, err = writer.file.WriteAt(writer.buffer, 0)
	require.NoError(t, err)
	_, err = openLogStorage(directory)
	require.ErrorContains(t, err, "version")
}

func FuzzDecodeFrame(f *testing.F) {
	seed := frame{
		state:   durableState{membership: membership{Voters: []uint64{1, 2}}},
		entries: []*raftpb.Entry{newEntry(1, 1, 9)},
	}
	encoded, _ := seed.encode(make([]byte, seed.getMaxSize()), 1, 0)
	f.Add(findFrameBody(encoded, 1, 0))
	f.Fuzz(func(t *testing.T, body []byte) {
		decoded, _, err := decodeFrame(body, 1, 0)
		if err != nil {
			return
		}
		encoded, expectedLocations := decoded.encode(make([]byte, decoded.getMaxSize()), 1, 0)
		again, locations, err := decodeFrame(findFrameBody(encoded, 1, 0), 1, 0)
		require.NoError(t, err)
		require.Equal(t, decoded.state, again.state)
		require.Equal(t, expectedLocations, locations)
	})
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(slices.Concat(encodeMessage(3, &raftpb.Message{
		Context: []byte("c"), Entries: []*raftpb.Entry{newEntry(1, 1, 9), newEntry(1, 2, 0)},
	})...))
	f.Fuzz(func(t *testing.T, data []byte) {
		group, message, err := decodeMessage(data)
		if err != nil {
			return
		}
		_, again, err := decodeMessage(slices.Concat(encodeMessage(group, message)...))
		require.NoError(t, err)
		require.True(t, proto.Equal(message, again))
	})
}
