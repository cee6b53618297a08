package control_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

var (
	startSecondPoolDecommission = control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"}
	stopSecondPoolDecommission  = control.Request{Kind: control.KindDecommissionStop, Name: "pool-2"}
)

// copySSDs returns a function that restarts servers on copies of their present SSDs.
func copySSDs(c *nodetest.Cluster, servers []*nodetest.Server) (restoreSSDs func()) {
	copies := map[*nodetest.Server]*drivetest.FS{}
	for _, s := range servers {
		copies[s] = s.SSD.CrashClone(nil)
	}
	return func() {
		c.CrashServers(servers...)
		for _, s := range servers {
			s.SSD = copies[s]
		}
		c.StartServers(servers...)
	}
}

// requireAccepted is RequireApplied for a command that may warn.
func requireAccepted(c *nodetest.Cluster, request control.Request) {
	operation := c.ExecuteCommand(request)
	require.Equal(c.T, control.OperationApplied, operation.State, operation.Message)
}

func TestOverrideBetweenTwoPollsSealsNoOutdatedOwnership(t *testing.T) {
	t.Parallel()
	for name, isSealInFlight := range map[string]bool{"start before the override": true, "start after the override": false} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
				c.RequireApplied(startRebalance)
				c.RequireRunCompletes()
				c.RequireApplied(pauseMigration)
				time.Sleep(time.Minute)
				restoreSSDs := copySSDs(c, c.Servers[5:])
				requireAccepted(c, startSecondPoolDecommission)
				c.PutObjects(20, 100)
				time.Sleep(time.Minute)
				requireAccepted(c, stopSecondPoolDecommission) // This ends with a poll of set 2.

				restoreSSDs()
				var override errgroup.Group
				override.Go(func() error { return c.Servers[0].RecoverGroup(2) })
				if !isSealInFlight {
					require.NoError(t, override.Wait())
				}
				requireAccepted(c, startSecondPoolDecommission)
				require.NoError(t, override.Wait())
				time.Sleep(time.Minute)
				c.RequireObjectsReadable()
				c.RequireApplied(resumeMigration)
				c.RequireRunCompletes()
			})
		})
	}
}

func TestStopIsRefusedWhileItsSealsWouldWaitForAnotherSet(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5, 3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		time.Sleep(time.Minute)
		restoreThirdSet, drainedPaths := copySSDs(c, c.Servers[8:11]), listPathsOwnedBy(c, 4, 100)
		c.RequireApplied(pauseMigration)
		requireAccepted(c, control.Request{Kind: control.KindDecommissionStart, Name: "pool-4"})
		gateway, paths := c.Servers[0], listPathsOwnedBy(c, 2, 1000)
		path := paths[slices.IndexFunc(paths, func(path string) bool { return slices.Contains(drainedPaths, path) })]
		require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodPut, path, []byte("body")).Code)
		time.Sleep(time.Minute)
		restoreThirdSet() // Its nodes acknowledge commands, and its catalog waits for an override.
		time.Sleep(15 * time.Second)
		overrideSecondSet(c)

		stop := control.Request{Kind: control.KindDecommissionStop, Name: "pool-4"}
		operation := c.ExecuteCommand(stop)
		require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodGet, path, nil).Code)
		require.Equal(t, control.OperationRefused, operation.State)
		require.Contains(t, operation.Message, "set 3 of pool-3")

		require.NoError(t, gateway.RecoverGroup(3))
		time.Sleep(time.Minute)
		requireAccepted(c, stop)
		require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodGet, path, nil).Code)
		c.RequireObjectsReadable()
	})
}
