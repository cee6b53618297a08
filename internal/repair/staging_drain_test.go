package repair_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/repair"
)

// The members that did not answer a drain's poll may hold the only staged copies, even if they answer a concurrent poll.
func TestDrainIgnoresTheReportsOfAConcurrentPoll(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.HasSSDs, c.Parity = true, 1
		c.CreateCluster(6)
		time.Sleep(10 * time.Second) // The preferred leader takes over.
		voters := c.ListCatalogVoters()
		service := voters[0].GetServices().Repair
		c.WaitUntil("a drain completes", func() bool {
			progress, err := service.PollDrain(t.Context(), repair.DrainProgress{Set: 1})
			return err == nil && progress.IsComplete
		})

		nonVoters := slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool { return slices.Contains(voters, s) })
		for _, s := range nonVoters[:c.Parity+1] {
			c.Pause(s.Address)
		}
		progress, onlineCount, err := service.PollDrainWithInterleavedPoll(t.Context(), 1, func() {
			c.Heal()
			time.Sleep(10 * time.Second) // The leader reconnects.
		})
		require.NoError(t, err)
		require.Equal(t, len(c.Servers), onlineCount)
		require.False(t, progress.IsComplete, "only 4 members of a 5+1 set have reported")

		progress, _, err = service.PollDrainWithInterleavedPoll(t.Context(), 1, func() {})
		require.NoError(t, err)
		require.True(t, progress.IsComplete)
	})
}

func TestDrainWaitsForTheStagedBodiesOfAnUnrecoverableExtent(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		writer := f.getFollower()
		var keys []string
		for index := 0; len(keys) < 3; index++ {
			key := fmt.Sprint(index)
			slot := f.View.GetMap().HashSlot(testBucket, key)
			if extent.GetSlotGroup(f.View.GetMap(), testSet, slot).First != 0 { // They must share an extent.
				continue
			}
			data := f.generateData(20_000)
			location, err := f.Nodes[writer].Packer.Append(t.Context(), testSet, extent.Body{Slot: slot, Data: data})
			require.NoError(t, err)
			f.putObject(key, data, catalog.Body{Set: testSet, Location: location})
			keys = append(keys, key)
		}
		f.newService(f.StartNode(writer, f.CrashNode(writer)))
		for _, node := range f.Nodes {
			for _, name := range node.FS.ListFiles(journalDirectory) {
				content, err := node.FS.ReadRawFile(name)
				require.NoError(t, err)
				if offset := bytes.Index(content, f.bodies[keys[1]][:100]); offset >= 0 {
					require.True(t, node.FS.FlipBit(name, int64(offset)))
				}
			}
		}
		delete(f.bodies, keys[1])

		for progress, startTime := (repair.DrainProgress{Set: testSet}), time.Now(); !progress.IsComplete; {
			time.Sleep(100 * time.Millisecond)
			require.Less(t, time.Since(startTime), 10*time.Minute)
			var err error
			progress, err = f.operator.PollDrain(t.Context(), progress)
			require.NoError(t, err)
		}
		f.stopRepair()
		for id := clustermap.NodeID(1); id <= catalogtest.SetSize; id++ {
			disk := f.CrashNode(id)
			require.NoError(t, disk.RemoveAll(journalDirectory))
			f.StartNode(id, disk)
			time.Sleep(settleTime)
		}
		f.requireBodies()
	})
}
