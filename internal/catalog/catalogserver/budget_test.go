package catalogserver_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

const fillWriterCount = 32

// fillSmallCatalogs restarts set 1 on filesystems of capacityBytes, and stores versions with long keys until it refuses them.
func (f *fixture) fillSmallCatalogs(capacityBytes int64) (deletes []*catalog.DeleteRequest) {
	for id := range clustermap.NodeID(catalogtest.SetSize) {
		filesystem := f.CrashNode(id + 1)
		require.NoError(f.t, filesystem.RemoveAll("catalog/reserve"))
		filesystem.SetCapacity(capacityBytes)
		f.StartNode(id+1, filesystem)
		time.Sleep(5 * time.Second)
	}
	var mutex sync.Mutex
	var writers errgroup.Group
	for range fillWriterCount {
		writers.Go(func() error {
			for ; ; time.Sleep(100 * time.Millisecond) { // A replica measures its space once a second.
				var key strings.Builder
				for key.Len() < 950 {
					key.WriteString(rand.Text())
				}
				result, err := f.client.PutVersion(f.t.Context(), newPutRequest(key.String(), ""))
				if errors.Is(err, catalog.ErrFull) {
					return nil
				} else if err != nil {
					return err
				}
				mutex.Lock()
				deletes = append(deletes, &catalog.DeleteRequest{Target: newTarget(key.String()), Version: catalog.Selector{Sequence: result.Sequence}})
				mutex.Unlock()
			}
		})
	}
	require.NoError(f.t, writers.Wait())
	f.t.Logf("full after %d versions", len(deletes))
	return deletes
}

func (f *fixture) deleteConcurrently(deletes []*catalog.DeleteRequest) {
	var deleters errgroup.Group
	deleters.SetLimit(fillWriterCount)
	for _, request := range deletes {
		deleters.Go(func() error {
			time.Sleep(10 * time.Millisecond)
			_, err := f.client.DeleteVersion(f.t.Context(), request)
			return err
		})
	}
	require.NoError(f.t, deleters.Wait())
}

func (f *fixture) requireReplicaCatchesUp(node *catalogtest.Node) {
	time.Sleep(time.Minute)
	require.NoError(f.t, node.Set.Group().Err())
	require.Equal(f.t, f.WaitForLeader(1).Set.GetSummary().Stored, node.Set.GetSummary().Stored)
}

func TestVoterOfAFullSetHasRoomForASnapshot(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		deletes := f.fillSmallCatalogs(16 << 20)
		filesystem := f.CrashNode(3)
		f.deleteConcurrently(deletes[:len(deletes)/20])
		time.Sleep(11 * time.Minute) // The leader truncates its log.
		var hasRestored atomic.Bool
		filesystem.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.Contains(name, "/restore/") {
				hasRestored.Store(true)
			}
			return nil
		})
		f.requireReplicaCatchesUp(f.StartNode(3, filesystem))
		require.True(t, hasRestored.Load())
	})
}

// stallAwareDelay delays writes, except during a stall of Pebble's commits. A stalled commit holds a sync.Mutex,
// whose waiters stop the clock of the synctest bubble, so a flush that slept then would never wake.
type stallAwareDelay struct {
	stalled atomic.Pointer[chan struct{}] // closed for a millisecond from the start of a stall
}

// Write takes the lines of the log.
func (d *stallAwareDelay) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("catalog writes wait for the database")) {
		select {
		case <-*d.stalled.Load():
		default:
			close(*d.stalled.Load())
			time.AfterFunc(time.Millisecond, d.resetChannel)
		}
	}
	return len(line), nil
}

func (d *stallAwareDelay) resetChannel() { d.stalled.Store(new(make(chan struct{}))) }

func (d *stallAwareDelay) delayTableWrite(operation drivetest.Operation, name string) error {
	if operation == drivetest.OperationWrite && strings.HasSuffix(name, ".sst") {
		select {
		case <-time.After(4 * time.Millisecond):
		case <-*d.stalled.Load():
		}
	}
	return nil
}

func TestSlowVoterOfAFullSetHasRoomForMassDeletes(t *testing.T) {
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		var delay stallAwareDelay
		delay.resetChannel()
		f.Logger = slog.New(slog.NewTextHandler(&delay, nil))
		deletes := f.fillSmallCatalogs(32 << 20)
		slow := f.Nodes[f.WaitForLeader(1).ID%catalogtest.SetSize+1]
		slow.FS.SetFaultHook(delay.delayTableWrite)
		f.deleteConcurrently(deletes)
		f.requireReplicaCatchesUp(slow)
	})
}
