package reserve

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

const testCapacity = 1 << 30

var testDemand = Demand{BaseBytes: 16 << 20, FlushBytes: 16 << 20, CopyBytes: 57 << 20}

func openFilled(t *testing.T, filesystem drive.FS) *Reserve {
	r, err := Open(filesystem, "reserve")
	require.NoError(t, err)
	require.NoError(t, r.Refill(testDemand))
	return r
}

func newSmallFS() *drivetest.FS {
	filesystem := drivetest.NewFS()
	filesystem.SetCapacity(testCapacity)
	return filesystem
}

// fillFromOutside leaves freeBytes of the filesystem.
func fillFromOutside(t *testing.T, filesystem drive.FS, freeBytes int64) {
	require.NoError(t, filesystem.RemoveAll("filler"))
	usage, err := filesystem.GetUsage()
	require.NoError(t, err)
	file, err := filesystem.Open("filler", drive.Create)
	require.NoError(t, err)
	require.NoError(t, file.Preallocate(0, usage.AvailableBytes-freeBytes))
}

func TestLevelsFollowTheSpaceThatIsLeft(t *testing.T) {
	filesystem := newSmallFS()
	r := openFilled(t, filesystem)
	require.Equal(t, LevelNormal, r.GetSpace().Level)
	require.InDelta(t, 32<<20, r.heldBytes, 1<<20)
	fillFromOutside(t, filesystem, 200<<20)
	require.NoError(t, r.Refill(testDemand))
	require.Equal(t, LevelLow, r.GetSpace().Level)
	require.InDelta(t, 80<<20, r.heldBytes, 3<<20, "the room for a copy")

	fillFromOutside(t, filesystem, 0)
	var levels []Level
	for index := 0; drive.WriteFile(r.GetFS(), fmt.Sprint(index), 1, make([]byte, 1<<20)) == nil; index++ {
		require.NoError(t, r.Refill(testDemand))
		levels = append(levels, r.GetSpace().Level)
	}
	require.GreaterOrEqual(t, len(levels), 79, "writes get the whole reserve")
	require.Equal(t, []Level{LevelFull, LevelCritical, LevelDepleted, LevelExhausted}, slices.Compact(levels))

	require.NoError(t, filesystem.Remove("filler"))
	require.NoError(t, r.Refill(testDemand))
	require.Equal(t, LevelNormal, r.GetSpace().Level)
}

func TestReserveSurvivesARestartWithoutSpaceOrInodes(t *testing.T) {
	filesystem := newSmallFS()
	filesystem.SetInodeLimit(200)
	openFilled(t, filesystem)
	fillFromOutside(t, filesystem, 0)
	for index := 0; ; index++ {
		if _, err := filesystem.Open(fmt.Sprint("empty-", index), drive.Create); err != nil {
			break
		}
	}
	filesystem.SyncAll()
	r := openFilled(t, filesystem.CrashClone(nil))
	require.Equal(t, LevelFull, r.GetSpace().Level)
	require.NoError(t, drive.WriteFile(r.GetFS(), "file", 1, make([]byte, 4<<20)))
}

func TestCompactionLeavesSpaceForTheLog(t *testing.T) {
	filesystem := newSmallFS()
	r := openFilled(t, filesystem)
	fillFromOutside(t, filesystem, 0)
	pebbleFS, _ := r.GetFS().GetPebbleFS(".")
	table, err := pebbleFS.Create("table", CompactionCategory)
	for err == nil {
		_, err = table.Write(make([]byte, 1<<20))
	}
	require.True(t, IsNoSpace(err))
	require.NoError(t, drive.WriteFile(r.GetFS(), "log", 1, make([]byte, 6<<20)))
}

func TestCombineVoters(t *testing.T) {
	ample, low, full := Space{LevelNormal, 9 << 30, false}, Space{LevelLow, 1 << 30, false}, Space{Level: LevelFull}
	scarce, exhausted := Space{Level: LevelCritical}, Space{Level: LevelExhausted}
	backlogged := Space{Level: LevelFull, HasBacklog: true}
	for name, test := range map[string]struct {
		voters   []Space
		expected Space
	}{
		"the least room counts":             {[]Space{ample, low, ample}, Space{LevelLow, 1 << 30, false}},
		"the first of all to fill":          {[]Space{low, full, low}, full},
		"one filled from outside":           {[]Space{exhausted, ample, ample}, ample},
		"a majority filled from outside":    {[]Space{full, ample, full}, full},
		"deletes need only a quorum":        {[]Space{exhausted, full, scarce}, scarce},
		"no quorum can delete":              {[]Space{exhausted, full, exhausted}, exhausted},
		"one backlog slows the group":       {[]Space{low, backlogged, low}, backlogged},
		"a backlog is written around":       {[]Space{ample, backlogged, ample}, ample},
		"fewer voters than a quorum answer": {[]Space{low}, low},
	} {
		require.Equal(t, test.expected, DecodeSpace(CombineVoters(test.voters, 2).Encode()), name)
	}
}

func TestCompactionThatTakesEveryInodeItMayLeavesDeletesAdmitted(t *testing.T) {
	filesystem := newSmallFS()
	filesystem.SetInodeLimit(1 + 1 + minFileCount + 3) // the directory, its files and the margin
	r := openFilled(t, filesystem)
	pebbleFS, _ := r.GetFS().GetPebbleFS(".")
	for index := 0; ; index++ {
		if _, err := pebbleFS.Create(fmt.Sprint("table-", index), CompactionCategory); err != nil {
			break
		}
	}
	for index := range 4 { // log segments and flushes meanwhile
		require.NoError(t, drive.WriteFile(r.GetFS(), fmt.Sprint("log-", index), 1, nil))
	}
	require.NoError(t, r.Refill(testDemand))
	require.Equal(t, LevelCritical, r.GetSpace().Level)
}

// noPreallocationFS is a filesystem without fallocate.
type noPreallocationFS struct{ drive.FS }

type noPreallocationFile struct{ drive.File }

func (f noPreallocationFS) Open(name string, flags drive.OpenFlags) (drive.File, error) {
	file, err := f.FS.Open(name, flags)
	return noPreallocationFile{file}, err
}

func (noPreallocationFile) Preallocate(_, _ int64) error { return errors.ErrUnsupported }

func TestReserveHoldsSpaceWithoutPreallocation(t *testing.T) {
	filesystem := newSmallFS()
	openFilled(t, noPreallocationFS{filesystem})
	fillFromOutside(t, filesystem, 0)
	reopened := openFilled(t, noPreallocationFS{filesystem})
	require.NoError(t, drive.WriteFile(reopened.GetFS(), "file", 1, make([]byte, 24<<20)))
}

func TestBacklogIsReportedOnlyOnANearlyFullFilesystem(t *testing.T) {
	const capacityBytes = 128 << 20
	filesystem := drivetest.NewFS()
	filesystem.SetCapacity(capacityBytes)
	r, err := Open(filesystem, "reserve")
	require.NoError(t, err)
	hasBacklog := func(backlogBytes int64) bool {
		require.NoError(t, r.Refill(Demand{BaseBytes: 8 << 20, BacklogBytes: backlogBytes}))
		return r.GetSpace().HasBacklog
	}
	require.False(t, hasBacklog(capacityBytes/2))

	filler, err := filesystem.Open("filler", drive.Create)
	require.NoError(t, err)
	require.NoError(t, filler.Preallocate(0, capacityBytes-40<<20))
	require.False(t, hasBacklog(4<<20))
	require.True(t, hasBacklog(17<<20))
	require.Less(t, r.GetSpace().AvailableBytes, int64(40<<20))
	require.False(t, hasBacklog(0))
}

func TestReserveShrinksWithItsCopy(t *testing.T) {
	filesystem := newSmallFS()
	r := openFilled(t, filesystem)
	fillFromOutside(t, filesystem, 600<<20)
	for _, copyBytes := range []int64{400 << 20, 240 << 20} {
		require.NoError(t, r.Refill(Demand{BaseBytes: 16 << 20, CopyBytes: copyBytes}))
		require.InEpsilon(t, copyBytes*5/4, r.heldBytes, 0.1)
	}
}

func TestEncodedLevelsAreThoseOfFormatVersion5(t *testing.T) {
	for level, expected := range map[Level]uint64{
		LevelNormal: 0, LevelLow: 1, LevelFull: 2, LevelCritical: 3, LevelDepleted: 3, LevelExhausted: 4,
	} {
		space := Space{level, 5 << 20, true}
		require.Equal(t, space, DecodeSpace(space.Encode()))
		require.Equal(t, expected, space.Encode()%(1<<levelBits))
	}
}

// Once the filesystem is full the reserve cannot grow with the data, so the level must follow the data.
func TestLevelIsCriticalBeforeTheRoomForACopyIsGone(t *testing.T) {
	filesystem := newSmallFS()
	r := openFilled(t, filesystem)
	fillFromOutside(t, filesystem, 100<<20)
	require.NoError(t, r.Refill(testDemand))
	fillFromOutside(t, filesystem, 0)
	demand := testDemand
	for index := 0; r.GetSpace().Level < LevelCritical; index++ {
		require.NoError(t, drive.WriteFile(r.GetFS(), fmt.Sprint(index), 1, make([]byte, 1<<20)))
		demand.CopyBytes += 1 << 20
		require.NoError(t, r.Refill(demand))
	}
	require.Greater(t, r.heldBytes, demand.CopyBytes)
}

func TestPinnedTablesAreNoRoomForWrites(t *testing.T) {
	filesystem := newSmallFS()
	r := openFilled(t, filesystem)
	fillFromOutside(t, filesystem, 0)
	require.NoError(t, drive.WriteFile(r.GetFS(), "compacted", 1, make([]byte, 24<<20)))
	demand := testDemand
	demand.TransientBytes = 24 << 20
	require.NoError(t, r.Refill(demand))
	require.Equal(t, LevelFull, r.GetSpace().Level)
	demand.PinnedBytes = demand.TransientBytes
	require.NoError(t, r.Refill(demand))
	require.Equal(t, Space{Level: LevelDepleted, HasBacklog: true}, r.GetSpace())
}
