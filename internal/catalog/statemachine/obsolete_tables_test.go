package statemachine

import (
	"errors"
	"path"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

// removeAndTruncate does at once what a drive.Reclaimer does over time.
func (s *testStore) removeAndTruncate(name string) error {
	file, err := s.fs.Open(path.Join("db", name), 0)
	if err != nil {
		return err
	}
	return errors.Join(s.fs.Remove(path.Join("db", name)), file.Truncate(0), file.Close())
}

func (s *testStore) flushOneTable() (name string) {
	_, err := s.flushMemTables()
	require.NoError(s.t, err)
	levels, err := s.db.SSTables()
	require.NoError(s.t, err)
	require.Len(s.t, levels[0], 1)
	return levels[0][0].BackingSSTNum.String() + ".sst"
}

func TestScrubIgnoresATableThatIsFreedWhileItIsRead(t *testing.T) {
	s := newStoreInRun(t)
	name := s.flushOneTable()
	var isFreed atomic.Bool
	s.fs.SetFaultHook(func(operation drivetest.Operation, accessed string) error {
		if operation == drivetest.OperationRead && strings.HasSuffix(accessed, name) && !isFreed.Swap(true) {
			return s.removeAndTruncate(name)
		}
		return nil
	})
	require.NoError(t, s.VerifyTables(t.Context()))
	require.True(t, isFreed.Load())
}

func TestScrubReportsATruncatedTableThatHasItsName(t *testing.T) {
	s := newStoreInRun(t)
	file, err := s.fs.Open(path.Join("db", s.flushOneTable()), 0)
	require.NoError(t, err)
	require.NoError(t, errors.Join(file.Truncate(10), file.Close()))
	require.Error(t, s.VerifyTables(t.Context()))
}

func TestRestoreTruncatesOnlyTheTablesThatItReplaces(t *testing.T) {
	source, restored := newStoreInRun(t), newOwnerStore(t)
	var truncatedCount atomic.Int32
	restored.removeTable = func(name string) error {
		truncatedCount.Add(1)
		return restored.removeAndTruncate(name)
	}
	restored.flushOneTable()
	snapshot, err := source.OpenSnapshot()
	require.NoError(t, err)
	require.NoError(t, restored.Restore(readSnapshot(t, snapshot)))
	restored.db.TestOnlyWaitForCleaning()
	require.EqualValues(t, 1, truncatedCount.Load())
	require.NoError(t, restored.VerifyTables(t.Context()))
}
