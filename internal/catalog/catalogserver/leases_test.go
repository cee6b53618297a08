package catalogserver_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/extent"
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
