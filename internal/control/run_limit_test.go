package control_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/wait"
)

// startClients sends each server two requests a second, until the returned function is called.
func startClients(t *testing.T, c *nodetest.Cluster) (stopClients func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	for _, server := range c.Servers {
		clients.Go(func() {
			for wait.Sleep(ctx, time.Second/2) == nil {
				server.SendS3Request(http.MethodHead, "/bucket/missing", nil)
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func TestStatusAndDryRunNameTheResourceThatLimitsARun(t *testing.T) {
	for _, test := range []struct {
		configure        func(*nodetest.Cluster)
		resources        []string
		estimateResource string
	}{
		{
			func(c *nodetest.Cluster) { c.Link.BytesPerSecond = 4e6 },
			[]string{admission.ResourceIncomingLink, admission.ResourceOutgoingLink}, "the links",
		},
		{
			func(c *nodetest.Cluster) {
				c.DriveLimit = drive.VolumeLimit{
					ReadsPerSecond: 5, WritesPerSecond: 5, IsShared: true, CountRequests: func() (float64, float64) { return 0, 0 },
				}
			},
			[]string{admission.ResourceDrive}, "the targets' volumes",
		},
	} {
		nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
			test.configure(c)
			c.CreateCluster(3, 3)
			c.PutObjects(24, 4<<20)
			defer startClients(t, c)()
			time.Sleep(10 * time.Second)
			plan, err := c.GetAgent().PlanRun(t.Context(), startDecommission)
			require.NoError(t, err)
			require.Equal(t, "the speed of "+test.estimateResource, plan.EstimateBasis)

			c.RequireApplied(startDecommission)
			var fullest control.RunLimit
			for run := c.GetStatus().Run; run.IsActive(); run = c.GetStatus().Run {
				if run.Limit != nil && run.Limit.UsedShare > fullest.UsedShare {
					fullest = *run.Limit
				}
				time.Sleep(time.Second)
			}
			require.Contains(t, test.resources, fullest.Resource)
			require.Greater(t, fullest.UsedShare, 0.9)
			require.Nil(t, c.RequireRunCompletes().Limit)
		})
	}
}

func TestRunCompletesInALastingOverloadWhichStatusNamesAsTheLimit(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(100, 10000)
		for _, server := range c.Servers {
			server.GetTransport().GetLink().SetPressureMeter(func() float64 { return 2 })
		}
		time.Sleep(2 * time.Second)
		c.RequireApplied(startDecommission)
		time.Sleep(12 * time.Second)
		run := c.GetStatus().Run
		require.Zero(t, run.MovedVersions)
		require.Equal(t, admission.ResourceBacklog, run.Limit.Resource)
		require.Greater(t, run.Limit.UsedShare, 0.8)
		c.RequireRunCompletes()
		c.RequireObjectsReadable()
	})
}

func TestStatusNamesAFixedThrottleAsTheLimit(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(400, 10000)
		c.SetThrottle(100 << 10)
		c.RequireApplied(startDecommission)
		time.Sleep(15 * time.Second)
		limit := c.GetStatus().Run.Limit
		require.Equal(t, "throttle", limit.Resource)
		require.Greater(t, limit.UsedShare, 0.8)
	})
}

func TestFullResourceOfAWholePoolOutranksTheLinkOfOneWorker(t *testing.T) {
	m := &clustermap.Map{Pools: []clustermap.Pool{{ID: 1, Name: "source"}, {ID: 2, Name: "target"}}}
	nodes := map[clustermap.NodeID]clusterhealth.NodeObservation{}
	for index, usage := range []admission.Usage{
		{Resource: admission.ResourceOutgoingLink, Share: 0.99}, {Resource: admission.ResourceOutgoingLink, Share: 0.2},
		{Resource: admission.ResourceHardDisk, Set: 2, Share: 0.8}, {Resource: admission.ResourceHardDisk, Set: 2, Share: 0.9},
	} {
		node := clustermap.Node{ID: clustermap.NodeID(index + 1), Name: fmt.Sprint("node-", index+1), Pool: m.Pools[index/2].ID}
		m.Nodes = append(m.Nodes, node)
		nodes[node.ID] = clusterhealth.NodeObservation{Report: clusterhealth.NodeReport{Load: clusterhealth.NodeLoad{Usage: []admission.Usage{usage}}}}
	}
	require.Equal(t, &control.RunLimit{
		Resource: admission.ResourceHardDisk, Node: "node-4", Pool: "target", Set: 2, UsedShare: 0.9, PoolUsedShare: 0.85,
	}, clusterhealth.FindRunLimit(m, nodes))
}
