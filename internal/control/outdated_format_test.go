package control_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestOutdatedFormatIsRaisedOnlyIfNoPeerRunsAtIt(t *testing.T) {
	t.Parallel()
	const identityName, legacyIdentityVersion = "drive.id", 1
	for name, refusal := range map[string]error{"release 0.1.0": rpc.ErrProtocolVersion, "format 3": nil} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				upgraded, outdated := c.Servers[0], c.Servers[1]
				c.CrashServers(c.Servers...)
				for _, server := range c.Servers {
					require.NoError(t, control.SetStoredFormatVersion(server.Drives[0], clustermap.FormatVersion3))
				}
				opened, err := drive.Open(upgraded.Drives[0])
				require.NoError(t, err)
				require.NoError(t, drive.WriteFile(opened, identityName, legacyIdentityVersion, []byte(opened.GetUUID())))
				require.NoError(t, opened.Close())
				requireStoredFormat := func(expected clustermap.FormatVersion, expectedLegacyErr error) {
					version, err := control.ReadStoredFormatVersion(upgraded.Drives[0])
					require.NoError(t, err)
					require.Equal(t, expected, version)
					_, err = drive.ReadFile(upgraded.Drives[0], identityName, legacyIdentityVersion)
					require.ErrorIs(t, err, expectedLegacyErr)
				}
				peer, err := rpc.NewTransport(rpc.Config{Network: c.NewHost(outdated.Address)})
				require.NoError(t, err)
				control.ServeStoredView(peer, outdated.Drives[0], refusal)

				require.ErrorContains(t, c.StartServer(upgraded), "no rolling upgrade: "+outdated.Name+"; stop every node")
				requireStoredFormat(clustermap.FormatVersion3, nil)

				require.NoError(t, peer.Close())
				c.StartServers(upgraded)
				c.CrashServers(upgraded)
				requireStoredFormat(clustermap.OldestActiveFormatVersion, drive.ErrUnknownVersion)
				c.StartServers(c.Servers...) // The others find a running peer that is raised.
				c.RequireObjectsReadable()
			})
		})
	}
}
