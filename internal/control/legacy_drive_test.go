package control_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestLegacyDriveIsNotConvertedWhileAPeerRunsTheFirstRelease(t *testing.T) {
	const identityName, legacyVersion = "drive.id", 1
	runWithCluster(t, []int{3}, func(t *testing.T, c *testCluster) {
		upgraded, legacy := c.servers[0], c.servers[1]
		c.crashServers(c.servers...)
		opened, err := drive.Open(upgraded.drives[0])
		require.NoError(t, err)
		require.NoError(t, drive.WriteFile(opened, identityName, legacyVersion, []byte(opened.GetUUID())))
		require.NoError(t, opened.Close())
		peer, err := rpc.NewTransport(rpc.Config{Network: c.NewHost(legacy.address)})
		require.NoError(t, err)
		for offset := range rpc.Method(32) {
			peer.Handle(rpc.MethodBaseControl+offset, func(context.Context, clustermap.NodeID, []byte) ([]byte, error) {
				return nil, rpc.ErrProtocolVersion
			})
		}

		_, err = node.Start(node.Config{
			Name: upgraded.name, Network: c.NewHost(upgraded.address),
			Drives: []node.DriveConfig{{Path: "/d1", FS: upgraded.drives[0]}},
		})
		require.ErrorContains(t, err, "still run release 0.1.0: "+legacy.name)
		_, err = drive.ReadFile(upgraded.drives[0], identityName, legacyVersion)
		require.NoError(t, err)

		require.NoError(t, peer.Close())
		c.startServers(c.servers...)
		c.requireObjectsReadable()
		_, err = drive.ReadFile(upgraded.drives[0], identityName, legacyVersion)
		require.ErrorIs(t, err, drive.ErrUnknownVersion)
	})
}
