package catalogserver_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

func TestDrainedSetClosesOnlyTheExtentsOfDeadWritersEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := catalogtest.NewCluster(t, 2)
		client := cluster.Gateway.Client
		_, err := client.OpenExtent(t.Context(), 1, extent.Layout{})
		require.NoError(t, err)
		alive := cluster.Gateway.Extents.NewWriter(t.Context(), 1, catalogtest.GetAllSlots(), 0)
		defer alive.Close()
		_, err = alive.Write([]byte("body"))
		require.NoError(t, err)
		cluster.HandOff(catalogtest.GetAllSlots(), 2)
		for _, delay := range []time.Duration{extent.DrainedLeaseDuration + 3*time.Second, time.Minute} {
			time.Sleep(delay)
			reason, err := client.CheckEmpty(t.Context(), 1)
			require.NoError(t, err)
			require.Contains(t, reason, "set 1 has 1 open extents; an upload")
		}
	})
}

func TestSetWithBlockedStagingClosesOnlyTheExtentsOfDeadWritersEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := catalogtest.NewCluster(t, 1)
		client := cluster.Gateway.Client
		dead, err := client.OpenExtent(t.Context(), 1, extent.Layout{})
		require.NoError(t, err)
		alive := cluster.Gateway.Extents.NewWriter(t.Context(), 1, catalogtest.GetAllSlots(), 0)
		defer alive.Close()
		_, err = alive.Write([]byte("body"))
		require.NoError(t, err)
		listClosed := func() (closed []record.ExtentID) {
			for _, id := range []record.ExtentID{dead, dead + 1} {
				descriptor, isFound, err := client.GetExtent(t.Context(), 1, id)
				require.NoError(t, err)
				require.True(t, isFound)
				if descriptor.Closed {
					closed = append(closed, id)
				}
			}
			return closed
		}
		time.Sleep(extent.DrainedLeaseDuration + 3*time.Second)
		require.Empty(t, listClosed())
		cluster.WaitForLeader(1).Set.SetStagingFull(true)
		time.Sleep(3 * time.Second)
		require.Equal(t, []record.ExtentID{dead}, listClosed())
	})
}
