package archive_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

// restartServersInTurn is RestartWithRootKeys for a cluster in which other servers are stopped.
func restartServersInTurn(c *nodetest.Cluster, rootKeys *encryption.RootKeys, servers []*nodetest.Server) {
	for _, s := range servers {
		c.CrashServers(s)
		s.RootKeys = rootKeys
		c.StartServers(s)
		time.Sleep(10 * time.Second) // s catches up, and votes again.
	}
}

// The stopped pool has its named keys only under the first root key, so the status must keep naming that.
func TestSecondRootKeyReplacementWaitsForTheFirst(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		first, second, third := c.RootKeys.Current, nodetest.GenerateRootKeys(t).Current, nodetest.GenerateRootKeys(t).Current
		firstPool, otherPools := c.Servers[:3], c.Servers[3:]
		drainStaging(c)
		c.CrashServers(firstPool...)
		c.WaitUntil("the stopped pool has no control vote", func() bool {
			return !slices.ContainsFunc(c.ListControlVoters(), func(s *nodetest.Server) bool { return s.Node == nil })
		})
		c.WaitUntil("no control vote is moving", func() bool {
			return !slices.ContainsFunc(c.GetStatus().Nodes, func(node control.NodeStatus) bool { return node.IsControlVoteMoving })
		})
		requireRotation := func(current, previous *encryption.RootKey) {
			t.Helper()
			c.RequireApplied(c.NewSettingsRequest(settings.RotateKeys{}))
			status := c.GetEncryptionStatus()
			require.Equal(t, current.GetID(), status.RootKeyID)
			require.Equal(t, []encryption.RootKeyID{previous.GetID()}, status.NeededRootKeyIDs)
		}
		// A rotation with the same root key, and a return to the previous one, forget no key.
		for _, keys := range []*encryption.RootKeys{{Current: second, Previous: first}, {Current: first, Previous: second}, {Current: second, Previous: first}} {
			restartServersInTurn(c, keys, otherPools)
			requireRotation(keys.Current, keys.Previous)
			requireRotation(keys.Current, keys.Previous)
		}

		lastKeys := &encryption.RootKeys{Current: third, Previous: second}
		restartServersInTurn(c, lastKeys, otherPools)
		operation := c.ExecuteCommand(c.NewSettingsRequest(settings.RotateKeys{}))
		require.Equal(t, control.OperationRefused, operation.State)
		require.Contains(t, operation.Message, string(first.GetID())+" is still needed")
		require.Equal(t, []encryption.RootKeyID{first.GetID()}, c.GetEncryptionStatus().NeededRootKeyIDs)

		for _, s := range firstPool {
			s.RootKeys = lastKeys
		}
		c.StartServers(firstPool...)
		c.WaitUntil("the first root key is not needed", func() bool { return len(c.GetEncryptionStatus().NeededRootKeyIDs) == 0 })
		c.WaitUntilHealthy()
		c.RequireApplied(c.NewSettingsRequest(settings.RotateKeys{}))
		require.Equal(t, third.GetID(), c.GetEncryptionStatus().RootKeyID)
		c.RequireObjectsReadable()
	})
}
