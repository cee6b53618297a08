package control_test

import (
	"errors"
	"io"
	"net/http"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// rollBackControlFiles replaces the control state on a stopped server's drive with that of backup.
func rollBackControlFiles(t *testing.T, s *nodetest.Server, backup *drivetest.FS) {
	require.NoError(t, s.Drives[0].RemoveAll("control"))
	for _, name := range backup.ListFiles("control") {
		source, err := backup.Open(name, 0)
		require.NoError(t, err)
		size, err := source.Size()
		require.NoError(t, errors.Join(err, s.Drives[0].MkdirAll(path.Dir(name))))
		target, err := s.Drives[0].Open(name, drive.Create)
		require.NoError(t, err)
		_, err = io.Copy(io.NewOffsetWriter(target, 0), io.NewSectionReader(source, 0, size))
		require.NoError(t, errors.Join(err, target.Sync(), target.Close(), source.Close()))
	}
}

func TestForcedRecoveryFromAnOldLogKeepsTheNewerMapAndSettings(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 5}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(5 * time.Second)
		names := listVoterNames(c)
		voters := slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool {
			return !slices.Contains(names, s.Name)
		})
		backups := []*drivetest.FS{voters[0].Drives[0].CrashClone(nil), voters[1].Drives[0].CrashClone(nil)}

		c.SetThrottle(1)
		c.RequireApplied(startRebalance)
		require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "newer"}))
		c.Objects["/newer/key"] = []byte("body")
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/newer/key", []byte("body")).Code)
		c.PutObjects(200, 100)

		// The sets have also executed parts of a map that no node has seen.
		sets, m := c.GetGateway().GetServices().Catalog, c.GetAgent().GetMap()
		for _, assignment := range m.Assignments {
			output, err := sets.Seal(t.Context(), assignment.Owner, m.Epoch+1, []clustermap.SlotRange{assignment.Slots})
			require.NoError(t, err)
			if assignment.Owner == 1 {
				require.NoError(t, sets.Acquire(t.Context(), 2, m.Epoch+1, output))
			}
		}

		c.CrashServers(voters...)
		for index, backup := range backups {
			rollBackControlFiles(t, voters[index], backup)
		}
		c.StartServers(voters[:2]...)
		time.Sleep(5 * time.Second)
		require.NoError(t, voters[0].RecoverGroup(0,
			voters[2].Name, voters[3].Name, voters[4].Name, voters[5].Name))
		for _, s := range voters[2:] {
			require.NoError(t, s.Drives[0].RemoveAll("control/voter"))
		}
		c.StartServers(voters[2:]...)
		// The rebalance plans again soon after this map, and before the restarted drives have been checked.
		c.WaitUntil("the recovered map is active", func() bool { return voters[0].GetAgent().GetMap().Epoch > m.Epoch })
		require.Equal(t, m.Assignments, voters[0].GetAgent().GetMap().Assignments)
		c.WaitUntilHealthy()

		require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "newest"}))
		require.Equal(t, http.StatusNotFound, c.GetGateway().SendS3Request(http.MethodGet, "/newest/key", nil).Code,
			"a bucket ID was reused")
		c.SetThrottle(0)
		c.RequireRunCompletes()
		c.PutObjects(20, 100)
		c.RequireApplied(startDecommission)
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
	})
}

func TestStartIsAcceptedDirectlyAfterAControlOverride(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(5 * time.Second)
		names := listVoterNames(c)
		names = names[:len(names)/2+1]
		fenced := slices.DeleteFunc(slices.Clone(c.Servers), func(s *nodetest.Server) bool {
			return !slices.Contains(names, s.Name)
		})
		c.CrashServers(fenced...)
		time.Sleep(5 * time.Second)
		c.RecoverWithoutMajority(c.GetGateway(), 0, names...)
		c.StartServers(fenced...)
		c.RequireApplied(startDecommission)
		require.True(t, c.RequireRunCompletes().SafeToPowerOff)
	})
}
