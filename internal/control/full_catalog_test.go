package control_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
)

func fillSSDs(t *testing.T, servers []*server) {
	for _, s := range servers {
		s.ssd.SetCapacity(1 << 30)
		usage, err := s.ssd.GetUsage()
		require.NoError(t, err)
		filler, err := s.ssd.Open("filler", drive.Create)
		require.NoError(t, err)
		require.NoError(t, errors.Join(filler.Preallocate(0, usage.AvailableBytes), filler.Close()))
	}
}

func TestBodilessWritesSucceedBetweenAFullCatalogAndItsDiversion(t *testing.T) {
	runWithSSDs(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		fillSSDs(t, c.servers[:3])
		for index := range 1000 {
			response := c.getGateway().sendS3Request(http.MethodPost, fmt.Sprintf("/%s/%d?uploads=", bucketName, index), nil)
			require.Equal(t, http.StatusOK, response.Code, response.Body.String())
			time.Sleep(5 * time.Millisecond)
		}
		require.Zero(t, c.getStatus().Pools[0].SlotCount)
	})
}
