package node_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestLegacyDriveIsNotConvertedWhileAPeerRunsTheFirstRelease(t *testing.T) {
	const identityName, legacyVersion = "drive.id", 1
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		upgraded, legacy := c.Servers[0], c.Servers[1]
		c.CrashServers(c.Servers...)
		opened, err := drive.Open(upgraded.Drives[0])
		require.NoError(t, err)
		require.NoError(t, drive.WriteFile(opened, identityName, legacyVersion, []byte(opened.GetUUID())))
		require.NoError(t, opened.Close())
		peer, err := rpc.NewTransport(rpc.Config{Network: c.NewHost(legacy.Address)})
		require.NoError(t, err)
		for offset := range rpc.Method(32) {
			peer.Handle(rpc.MethodBaseControl+offset, func(context.Context, clustermap.NodeID, []byte) ([]byte, error) {
				return nil, rpc.ErrProtocolVersion
			})
		}

		_, err = node.Start(node.Config{
			Name: upgraded.Name, Network: c.NewHost(upgraded.Address),
			Drives: []node.DriveConfig{{Path: "/d1", FS: upgraded.Drives[0]}},
		})
		require.ErrorContains(t, err, "still run release 0.1.0: "+legacy.Name)
		_, err = drive.ReadFile(upgraded.Drives[0], identityName, legacyVersion)
		require.NoError(t, err)

		require.NoError(t, peer.Close())
		c.StartServers(c.Servers...)
		c.RequireObjectsReadable()
		_, err = drive.ReadFile(upgraded.Drives[0], identityName, legacyVersion)
		require.ErrorIs(t, err, drive.ErrUnknownVersion)
	})
}
