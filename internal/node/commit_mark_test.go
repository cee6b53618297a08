package node_test

import (
	"bytes"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestDamagedCommitMarkIsReplaced(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(15 * time.Second)
		c.CrashServers(c.Servers...)
		require.True(t, c.Servers[0].Drives[0].FlipBit("catalog.mark", 0))
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		c.WaitUntil("the mark is readable", func() bool {
			_, err := drive.ReadFile(c.Servers[0].Drives[0], "catalog.mark", 1)
			return err == nil
		})
		c.RequireObjectsReadable()
	})
}

func TestCleanShutdownLeavesAnExactCommitMark(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(15 * time.Second) // the preferred leader takes over
		voters := c.ListCatalogVoters()
		leader, gateway := voters[0], voters[1]
		c.PutObjects(1, 0)
		// A write arrives while the leader stores its last mark.
		isStoring, release := make(chan struct{}, 1), make(chan struct{})
		leader.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && name == "catalog.mark.tmp" {
				isStoring <- struct{}{}
				<-release
			}
			return nil
		})
		closed := make(chan error)
		go func() { closed <- leader.Close() }()
		<-isStoring
		before := gateway.GetServices().CatalogServer.GetSet(1).Group().GetStatus()
		require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodPut, "/"+nodetest.BucketName+"/late", nil).Code)
		time.Sleep(200 * time.Millisecond) // the follower learns of the commit
		after := gateway.GetServices().CatalogServer.GetSet(1).Group().GetStatus()
		close(release)
		require.NoError(t, <-closed)
		leader.Node = nil

		content, err := drive.ReadFile(leader.Drives[0], "catalog.mark", 1)
		require.NoError(t, err)
		expectedIndex := before.CommitIndex
		if after.Term == before.Term { // The stopped leader has acknowledged the write.
			expectedIndex = after.CommitIndex
		}
		reader := codec.NewReader(content)
		require.EqualValues(t, 1, reader.Uvarint())
		require.GreaterOrEqual(t, reader.Uvarint(), expectedIndex)
	})
}

func TestSSDThatHangsInTheWriteOfTheMirroredMarkBlocksNothingElse(t *testing.T) {
	for voterIndex := range 2 { // the leader, and a follower
		nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
			time.Sleep(15 * time.Second) // the preferred leader takes over
			s, thawed := c.ListCatalogVoters()[voterIndex], make(chan struct{})
			thaw := sync.OnceFunc(func() { close(thawed) })
			defer thaw()
			var isFrozen atomic.Bool
			s.SSD.SetFaultHook(func(operation drivetest.Operation, name string) error {
				isFrozen.CompareAndSwap(false, operation == drivetest.OperationWrite && strings.HasSuffix(name, "catalog.mark.tmp"))
				if isFrozen.Load() && !strings.Contains(name, "/db/") { // Pebble's mutexes would stop simulated time.
					<-thawed
				}
				return nil
			})
			c.PutObjects(1, 0)
			c.WaitUntil("the write of the mirror hangs", isFrozen.Load)
			c.WaitForProblem(fault.DriveHung)
			c.PutObjects(20, 100_000)
			c.RequireObjectsReadable()

			earlier, err := drive.ReadFile(s.Drives[0], "catalog.mark", 1)
			require.NoError(t, err)
			thaw()
			c.WaitUntilHealthy()
			c.WaitUntil("the mark advances", func() bool {
				current, err := drive.ReadFile(s.Drives[0], "catalog.mark", 1)
				return err == nil && !bytes.Equal(earlier, current)
			})
			c.RequireObjectsReadable()
		})
	}
}
