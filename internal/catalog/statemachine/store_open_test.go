package statemachine

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

func TestLackOfAResourceDuringOpenIsNoCorruption(t *testing.T) {
	s := newOwnerStore(t)
	for index := range 3 {
		s.applyAll(s.encodePut(fmt.Sprint("key", index)))
		_, err := s.Flush()
		require.NoError(t, err)
	}
	for _, errno := range []syscall.Errno{syscall.EMFILE, syscall.ENOMEM, syscall.ENOSPC} {
		for _, isPersistent := range []bool{false, true} {
			for failedIndex, isReached := int64(1), true; isReached; failedIndex++ {
				filesystem := s.fs.CrashClone(nil)
				var count atomic.Int64
				var failed atomic.Value
				filesystem.SetFaultHook(func(operation drivetest.Operation, name string) error {
					if index := count.Add(1); index == failedIndex || isPersistent && index > failedIndex {
						failed.CompareAndSwap(nil, fmt.Sprint(operation, " ", name))
						return &fs.PathError{Op: string(operation), Path: name, Err: errno}
					}
					return nil
				})
				open := func() error {
					pebbleFS, directory := filesystem.GetPebbleFS("db")
					opened, err := Open(1, pebbleFS, directory, Resources{}, slog.New(slog.DiscardHandler))
					if err == nil {
						assert.Equal(t, s.GetAppliedIndex(), opened.GetAppliedIndex(), "%v at %v", errno, failed.Load())
						_ = opened.Close()
					}
					return err
				}
				err := open()
				assert.False(t, errors.Is(err, drive.ErrCorrupt) || pebble.IsCorruptionError(err), "%v at %v: %v", errno, failed.Load(), err)
				isReached = count.Load() >= failedIndex
				filesystem.SetFaultHook(nil)
				assert.NoError(t, open(), "after %v at %v", errno, failed.Load())
			}
		}
	}
}
