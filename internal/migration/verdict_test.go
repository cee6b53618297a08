package migration

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
)

// corruptReads flips a bit of each shard file of a set before its first read.
func (f *fixture) corruptReads(set clustermap.SetID) {
	for _, member := range f.View.GetMap().GetSet(set).Members {
		fs, corrupted := f.Nodes[member.Node].FS, &sync.Map{}
		fs.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation != drivetest.OperationRead || !strings.Contains(name, "/shards/") {
				return nil
			}
			if _, isCorrupted := corrupted.LoadOrStore(name, true); !isCorrupted {
				fs.FlipBit(name, 2)
			}
			return nil
		})
	}
}

func TestVerdictNamesTheSideThatIsDamaged(t *testing.T) {
	for name, test := range map[string]struct {
		bodyBytes     int
		corruptedSet  clustermap.SetID
		crcError      uint64
		expectedKind  clustermap.FailureKind
		expectedCause string
	}{
		"source of a batch":   {100_000, 1, 0, clustermap.FailureUnreadable, "missing or corrupt"},
		"source of a segment": {900_000, 1, 0, clustermap.FailureUnreadable, "missing or corrupt"},
		"CRC of a batch":      {100_000, 3, 1, clustermap.FailureUnreadable, wrongChecksum.Cause},
		"CRC of the segments": {900_000, 3, 1, clustermap.FailureUnreadable, wrongChecksum.Cause},
		"target of a batch":   {100_000, 2, 0, clustermap.FailureUnverified, "stored data differs"},
		"target of a segment": {900_000, 2, 0, clustermap.FailureUnverified, "stored data differs"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.reduceLimits()
				f.putLargeVersion("key", test.bodyBytes, test.crcError)
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.corruptReads(test.corruptedSet)
				f.startRun()
				report := f.finishWalk(1)
				require.EqualValues(t, 1, report.Remaining.Versions)
				require.Equal(t, test.expectedKind == clustermap.FailureUnreadable, report.UnreadableVersions == 1)
				require.Equal(t, test.expectedKind, f.listFailures(1)[0].Kind)
				require.Contains(t, f.listFailures(1)[0].Cause, test.expectedCause)
				f.requireReferencedBytes(2, 0)
			})
		})
	}
}

func TestDamagedSourceRecordIsNotCopied(t *testing.T) {
	version := record.Record{Immutable: record.Immutable{Size: 10}, Location: record.Location{{Extent: 1, Length: 10}}}
	value := version.Encode()
	require.Zero(t, checkSourceRecord(value, version.Location))
	require.Contains(t, checkSourceRecord(value, version.Location.Slice(0, 9)).Cause, "has 9 bytes")
	value.Bytes()[6] ^= 1 // in the stored digest
	require.Equal(t, clustermap.FailureUnreadable, checkSourceRecord(value, version.Location).Kind)
}

// miscomputeParity gives the only extent of set 1 wrong parity with valid checksums, and makes its first data drive seem busy.
func (f *fixture) miscomputeParity() {
	extents, err := f.WaitForLeader(1).Set.ListExtents(0, 2)
	require.NoError(f.t, err)
	layout, members := extents[0].Layout, f.View.GetMap().GetSet(1).Members
	shard := format.ShardID{Set: 1, Extent: extents[0].ID, Shard: layout.DataShards}
	file, err := f.Nodes[members[layout.Members[shard.Shard]].Node].FS.Open(format.GetShardPath(shard.Extent), 0)
	require.NoError(f.t, err)
	frame := make([]byte, format.FrameBytes)
	_, err = file.ReadAt(frame, 0)
	require.NoError(f.t, err)
	fill := shard.CheckFrame(frame, 0)
	frame[0]++
	shard.SealFrame(frame, 0, fill)
	_, err = file.WriteAt(frame, 0)
	require.NoError(f.t, errors.Join(err, file.Close()))
	f.Nodes[members[layout.Members[0]].Node].Transport.Handle(protocol.MethodGetLoad, nil)
}

func TestBodyWithWrongParityMovesFromItsDataShards(t *testing.T) {
	for name, bodyBytes := range map[string]int{"batch": 140_000, "segments": 900_000} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				f.reduceLimits()
				version := f.putLargeVersion("key", bodyBytes, 0)
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.miscomputeParity()
				f.startRun()
				require.Zero(t, f.finishWalk(1).FailedVersions)
				require.EqualValues(t, 2*bodyBytes, f.sumCopiedBytes())
				f.requireStoredIn(2, version)
				f.requireReferencedBytes(2, int64(bodyBytes))
			})
		})
	}
}
