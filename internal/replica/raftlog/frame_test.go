package raftlog

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

func TestUnknownLogVersionIsRefused(t *testing.T) {
	disk := drivetest.NewFS()
	log, writer := openLog(t, disk)
	writeFrame(t, log, writer, &Frame{})
	body := findFrameBody(writer.buffer, 1, 0)
	body[0] = settledFormatVersion + 1
	binary.BigEndian.PutUint64(writer.buffer[4:], computeFrameChecksum(body, 1, 0))
	_, err := writer.file.WriteAt(writer.buffer, 0)
	require.NoError(t, err)
	_, err = Open(disk, "log")
	require.ErrorContains(t, err, "version")
}

func TestEntryOfAnUnknownTypeIsRefused(t *testing.T) {
	reader := codec.NewReader([]byte{1, 7, 0}) // term, type, no data
	ReadEntry(reader, 1)
	require.ErrorContains(t, reader.Finish(), "entry type 7 is unknown")
}

func FuzzDecodeFrame(f *testing.F) {
	seed := Frame{
		State:   State{Membership: recovery.Membership{Voters: []uint64{1, 2}}},
		Entries: []*raftpb.Entry{newEntry(1, 1, 9)},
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
		require.Equal(t, decoded.State, again.State)
		require.Equal(t, expectedLocations, locations)
	})
}
