package catalogserver_test

import (
	"crypto/rand"
	"errors"
	"flag"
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

var runsSlowVoter = flag.Bool("slow-voter", false, "run the mass deletes beside a slow voter, whose course depends on the timing of compactions")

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

func TestSlowVoterOfAFullSetHasRoomForMassDeletes(t *testing.T) {
	if !*runsSlowVoter {
		t.Skip("a stress test; pass -slow-voter")
	}
	runWithFixture(t, 1, func(_ *testing.T, f *fixture) {
		deletes := f.fillSmallCatalogs(32 << 20)
		slow := f.Nodes[f.WaitForLeader(1).ID%catalogtest.SetSize+1]
		slow.FS.SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.HasSuffix(name, ".sst") {
				time.Sleep(4 * time.Millisecond)
			}
			return nil
		})
		f.deleteConcurrently(deletes)
		f.requireReplicaCatchesUp(slow)
	})
}
