package control

import (
	"bytes"
	"math/rand/v2"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

func putLargeBucket(base *settings.Settings, format clustermap.FormatVersion, id clustermap.BucketID, byteCount int) *settings.Settings {
	return settingstest.Update(base, format, func(change *settings.Change) { change.PutBucket(settingstest.NewLargeBucket(id, byteCount)) })
}

func flushSettings(filesystem drive.FS, current *settings.Settings) error {
	machine := &stateMachine{fs: filesystem, fileLock: newChannelLock()}
	machine.current.Store(&checkpoint{AppliedIndex: current.Revision, State: &controlstate.State{Settings: current}})
	_, err := machine.Flush()
	return err
}

func readFlushedSettings(t *testing.T, filesystem drive.FS) *settings.Settings {
	machine, err := openStateMachine(filesystem)
	require.NoError(t, err)
	return machine.getState().Settings
}

// The power fails before each operation that modifies the drive, and some operations fail, so that a write follows one with an unknown outcome.
func TestStoredSettingsSurviveAPowerLossAtAnyOperation(t *testing.T) {
	require.NotZero(t, losePowerDuringChanges(t, 10, 3<<20, 3<<20+1), "no rewrite spans several changes")
	losePowerDuringChanges(t, 150, 0, 40_000)
}

// losePowerDuringChanges changes three buckets in turn. It returns the number of changes that leave an unfinished successor.
func losePowerDuringChanges(t *testing.T, changeCount, minBytes, maxBytes int) (successorCount int) {
	random, filesystem := rand.New(rand.NewPCG(1, 2)), drivetest.NewFS()
	current := putLargeBucket(nil, clustermap.FormatVersion4, 1, 100)
	require.NoError(t, flushSettings(filesystem, current))
	current = readFlushedSettings(t, filesystem)
	previous, allowed := current, []string{settingstest.Describe(current)}
	filesystem.SetFaultHook(func(operation drivetest.Operation, _ string) error {
		if operation != drivetest.OperationRead && operation != drivetest.OperationOpen {
			require.Contains(t, allowed, settingstest.Describe(readFlushedSettings(t, filesystem.CrashClone(random))))
		}
		if random.IntN(40) == 0 {
			return syscall.EIO
		}
		return nil
	})
	for index := range changeCount {
		if random.IntN(20) == 0 { // another history
			current = previous
		}
		previous, current = current, putLargeBucket(current, clustermap.FormatVersion5, clustermap.BucketID(1+index%3), minBytes+random.IntN(maxBytes-minBytes))
		allowed = append(allowed, settingstest.Describe(current))
		if flushSettings(filesystem, current) == nil {
			allowed = allowed[len(allowed)-1:]
			require.Equal(t, allowed[0], settingstest.Describe(readFlushedSettings(t, filesystem.CrashClone(nil))))
		}
		if f, _ := readVoterReference(filesystem); f != nil && f.Successor != nil {
			successorCount++
		}
	}
	filesystem.SetFaultHook(nil)
	require.NoError(t, flushSettings(filesystem, putLargeBucket(nil, clustermap.FormatVersion5, 1, 100)))
	require.Len(t, filesystem.ListFiles(voterDirectory), 2, "a rewrite removes the earlier files")
	return successorCount
}

func TestRewritesAtMostDoubleTheBytesOfChanges(t *testing.T) {
	const changeCount, bucketBytes = 1000, 3000
	for _, bucketCount := range []int{1, 300} {
		filesystem := drivetest.NewFS()
		current := settingstest.Build(func(change *settings.Change) {
			for id := range bucketCount {
				change.PutBucket(settingstest.NewLargeBucket(clustermap.BucketID(1+id), bucketBytes))
			}
		})
		require.NoError(t, flushSettings(filesystem, current))
		firstBytes := filesystem.CountWrittenBytes()
		for range changeCount {
			current = putLargeBucket(current, clustermap.FormatVersion5, 1, bucketBytes)
			require.NoError(t, flushSettings(filesystem, current))
		}
		require.Less(t, (filesystem.CountWrittenBytes()-firstBytes)/changeCount, int64(2*drive.BlockSize+500))
		f, err := readVoterReference(filesystem)
		require.NoError(t, err)
		require.LessOrEqual(t, f.Length, 2*f.FirstLength+minAppendedBytes)
		require.Greater(t, f.Number, uint64(1))
	}
}

func TestDriveWithoutRoomForARewriteTakesChanges(t *testing.T) {
	const bucketBytes = 2 * reservedRewriteBytes
	filesystem, current := drivetest.NewFS(), putLargeBucket(nil, clustermap.FormatVersion5, 1, bucketBytes)
	filesystem.SetCapacity(3*bucketBytes + bucketBytes/4)
	for _, byteCount := range []int{0, bucketBytes, 500_000, 100, 100} {
		current = putLargeBucket(current, clustermap.FormatVersion5, 2, byteCount)
		require.NoError(t, flushSettings(filesystem, current))
	}
	require.Equal(t, settingstest.Describe(current), settingstest.Describe(readFlushedSettings(t, filesystem)))
}

func TestDamagedSettingsFileIsNeverUsed(t *testing.T) {
	const name = voterDirectory + "/settings-1"
	current := putLargeBucket(putLargeBucket(nil, clustermap.FormatVersion5, 1, settingsScrubBytes), clustermap.FormatVersion5, 2, settingsScrubBytes/2)
	for description, damageFile := range map[string]func(*drivetest.FS){
		"first length": func(filesystem *drivetest.FS) { require.True(t, filesystem.FlipBit(name, 3)) },
		"later record": func(filesystem *drivetest.FS) { require.True(t, filesystem.FlipBit(name, settingsScrubBytes*5/4)) },
		"missing":      func(filesystem *drivetest.FS) { require.NoError(t, filesystem.Remove(name)) },
		"truncated": func(filesystem *drivetest.FS) {
			file, err := filesystem.Open(name, 0)
			require.NoError(t, err)
			require.NoError(t, file.Truncate(drive.BlockSize))
		},
	} {
		filesystem := drivetest.NewFS()
		require.NoError(t, flushSettings(filesystem, current))
		damageFile(filesystem)
		_, err := openStateMachine(filesystem)
		require.ErrorIs(t, err, drive.ErrCorrupt, description)
		require.NotErrorIs(t, err, os.ErrNotExist, description)
		cursor, err := scrubStateFile(filesystem, voterDirectory, scrubCursor{}, readVoterReference)
		if description == "later record" {
			require.NoError(t, err, "one scrub reads only a part")
			_, err = scrubStateFile(filesystem, voterDirectory, cursor, readVoterReference)
		}
		require.ErrorIs(t, err, drive.ErrCorrupt, description)
	}
}

func TestVoterStopsAtADeltaOfOtherSettings(t *testing.T) {
	common := putLargeBucket(nil, clustermap.FormatVersion5, 1, 100)
	logged, other := putLargeBucket(common, clustermap.FormatVersion5, 2, 100), putLargeBucket(common, clustermap.FormatVersion5, 3, 100)
	entry, err := encodeCommand(&controlstate.State{Settings: other}, &controlstate.Command{Settings: putLargeBucket(other, clustermap.FormatVersion5, 4, 100)})
	require.NoError(t, err)
	_, _, err = applyEntry(&controlstate.State{Settings: logged}, entry)
	require.ErrorIs(t, err, settings.ErrOtherBase)
	_, isApplied, err := applyEntry(&controlstate.State{Coordinator: "successor", Settings: logged}, entry)
	require.NoError(t, err, "the entry of a deposed coordinator has no effect")
	require.False(t, isApplied)
}

// largestWrite records the size of the largest write.
type largestWrite struct {
	bytes.Buffer
	byteCount int
}

func (w *largestWrite) Write(data []byte) (int, error) {
	w.byteCount = max(w.byteCount, len(data))
	return w.Buffer.Write(data)
}

// The receiver of a snapshot waits only 20 s for each chunk, which the encoding of the largest settings would exceed.
func TestSnapshotStreamsTheSettingsInPages(t *testing.T) {
	const bucketBytes = 3 << 20
	var current *settings.Settings
	for id := range clustermap.BucketID(3) {
		current = putLargeBucket(current, clustermap.FormatVersion5, 1+id, bucketBytes)
	}
	incoming, err := new(settings.Settings).ApplyDelta(current.BuildDelta())
	require.NoError(t, err)
	var stream largestWrite
	byteCount, err := (&checkpoint{AppliedIndex: 7, State: &controlstate.State{Settings: current, IncomingSettings: incoming}}).WriteTo(&stream)
	require.NoError(t, err)
	require.EqualValues(t, stream.Len(), byteCount)
	require.Less(t, stream.byteCount, bucketBytes+2*drive.BlockSize)

	filesystem, intact := drivetest.NewFS(), stream.Bytes()
	machine, err := openStateMachine(filesystem)
	require.NoError(t, err)
	flipped := bytes.Clone(intact)
	flipped[bucketBytes/2]++
	lastPageBytes := len(encodeRecord(incoming.BuildDelta()))
	for _, damaged := range [][]byte{flipped, intact[:len(intact)-lastPageBytes], intact[:len(intact)-1], append(bytes.Clone(intact), 0)} {
		require.Error(t, machine.Restore(bytes.NewReader(damaged)))
		require.Zero(t, machine.GetAppliedIndex())
	}
	require.NoError(t, machine.Restore(bytes.NewReader(intact)))
	reopened, err := openStateMachine(filesystem)
	require.NoError(t, err)
	for _, restored := range []*stateMachine{machine, reopened} {
		require.EqualValues(t, 7, restored.GetAppliedIndex())
		require.Equal(t, settingstest.Describe(current), settingstest.Describe(restored.getState().Settings))
		require.Equal(t, settingstest.Describe(incoming), settingstest.Describe(restored.getState().IncomingSettings))
	}
}

// A node acknowledges a change only after this write, and every node begins its rewrite with the same change.
func TestRewriteIsSpreadOverChanges(t *testing.T) {
	const bucketBytes, bucketCount = 1 << 20, 24
	filesystem, random := drivetest.NewFS(), rand.New(rand.NewPCG(1, 2))
	var current *settings.Settings
	for id := range clustermap.BucketID(bucketCount) {
		current = putLargeBucket(current, clustermap.FormatVersion5, 1+id, bucketBytes)
	}
	require.NoError(t, flushSettings(filesystem, current))
	changeBucket := func(filesystem *drivetest.FS) *settingsFile {
		writtenBytes := filesystem.CountWrittenBytes()
		current = putLargeBucket(current, clustermap.FormatVersion5, clustermap.BucketID(1+random.IntN(bucketCount)), bucketBytes-random.IntN(1000))
		require.NoError(t, flushSettings(filesystem, current))
		require.Less(t, filesystem.CountWrittenBytes()-writtenBytes, int64(10*bucketBytes))
		f, err := readVoterReference(filesystem)
		require.NoError(t, err)
		return f
	}
	for changeCount := 0; changeBucket(filesystem).Successor == nil; changeCount++ {
		require.Less(t, changeCount, 2*bucketCount, "no rewrite begins")
	}

	damaged := filesystem.CrashClone(nil)
	require.True(t, damaged.FlipBit(voterDirectory+"/settings-2", 100))
	var err error
	for cursor, scrubCount := (scrubCursor{}), 0; err == nil && scrubCount < bucketCount; scrubCount++ {
		cursor, err = scrubStateFile(damaged, voterDirectory, cursor, readVoterReference)
	}
	require.ErrorIs(t, err, drive.ErrCorrupt, "the scrub covers an unfinished successor")

	// A drive with room for the next pages, but then not for the state file, gives the rewrite up and takes the change.
	unlimited, full, next := filesystem.CrashClone(nil), filesystem.CrashClone(nil), putLargeBucket(current, clustermap.FormatVersion5, 1, bucketBytes)
	require.NoError(t, flushSettings(unlimited, next))
	usage, err := unlimited.GetUsage()
	require.NoError(t, err)
	full.SetCapacity(usage.TotalBytes - usage.AvailableBytes)
	require.NoError(t, flushSettings(full, next))
	require.Len(t, full.ListFiles(voterDirectory), 2)
	require.Equal(t, settingstest.Describe(next), settingstest.Describe(readFlushedSettings(t, full)))

	// The rewrite continues after a power loss.
	filesystem = filesystem.CrashClone(random)
	current = readFlushedSettings(t, filesystem)
	for changeCount := 0; changeBucket(filesystem).Number != 2; changeCount++ {
		require.Less(t, changeCount, bucketCount/4, "the rewrite does not end")
	}
	require.Len(t, filesystem.ListFiles(voterDirectory), 2)
	require.Equal(t, settingstest.Describe(current), settingstest.Describe(readFlushedSettings(t, filesystem.CrashClone(nil))))
}

// A node's own fetch and the leader's publication race, so a delta may have been applied to a revision that the node has just replaced.
func TestViewThatOvertakesAnotherIsAppendedToItsFile(t *testing.T) {
	first := putLargeBucket(nil, clustermap.FormatVersion5, 1, 100_000)
	second := putLargeBucket(first, clustermap.FormatVersion5, 2, 100)
	third := putLargeBucket(second, clustermap.FormatVersion5, 3, 100)
	m := &clustermap.Map{Epoch: 1, FormatVersion: clustermap.FormatVersion5}
	view, err := (&viewState{}).deriveFromState(&controlstate.State{Map: m, Settings: second})
	require.NoError(t, err)
	filesystem := drivetest.NewFS()
	require.NoError(t, writeView(filesystem, 1, view, false))

	p := &publication{StateVersion: controlstate.StateVersion{MapEpoch: 1, SettingsRevision: third.Revision, SettingsDigest: third.Digest}}
	p.resolvedSettings, err = first.ApplyDelta(third.BuildDelta(first.GetPosition()))
	require.NoError(t, err)
	view, err = view.deriveFromPublication(p)
	require.NoError(t, err)
	writtenBytes := filesystem.CountWrittenBytes()
	require.NoError(t, writeView(filesystem, 1, view, false))
	require.Less(t, filesystem.CountWrittenBytes()-writtenBytes, int64(2*drive.BlockSize))
	f, err := readNodeReference(filesystem)
	require.NoError(t, err)
	stored, err := f.loadSettings(filesystem, nodeDirectory)
	require.NoError(t, err)
	require.Equal(t, settingstest.Describe(third), settingstest.Describe(stored))
}
