package control_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func fillSSDs(t *testing.T, servers []*nodetest.Server) {
	for _, s := range servers {
		s.SSD.SetCapacity(1 << 30)
		usage, err := s.SSD.GetUsage()
		require.NoError(t, err)
		filler, err := s.SSD.Open("filler", drive.Create)
		require.NoError(t, err)
		require.NoError(t, errors.Join(filler.Preallocate(0, usage.AvailableBytes), filler.Close()))
	}
}

func TestBodilessWritesSucceedBetweenAFullCatalogAndItsDiversion(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		fillSSDs(t, c.Servers[:3])
		for index := range 1000 {
			response := c.GetGateway().SendS3Request(http.MethodPost, fmt.Sprintf("/%s/%d?uploads=", nodetest.BucketName, index), nil)
			require.Equal(t, http.StatusOK, response.Code, response.Body.String())
			time.Sleep(5 * time.Millisecond)
		}
		require.Zero(t, c.GetStatus().Pools[0].SlotCount)
	})
}
