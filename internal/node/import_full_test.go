package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer"
	"github.com/poolstore/poolstore/internal/importer/sourcetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestImportIntoAFullClusterStallsAndSparesItsSource(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		const keyCount = 60
		store := sourcetest.NewStore(sourcetest.Behavior{})
		for index := range keyCount {
			store.PutVersion(sourcetest.Version{Key: fmt.Sprint("key-", index), Body: strings.Repeat("body", 100_000)})
		}
		var downloadCount atomic.Int64
		store.SetInterceptor(func(_ http.ResponseWriter, request *http.Request) bool {
			if request.Method == http.MethodGet && strings.Contains(request.URL.Path, "key-") && !request.URL.Query().Has("tagging") {
				downloadCount.Add(1)
			}
			return false
		})
		c.ImportSource = sourceTransport{store}
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		setCapacity := func(capacityBytes int64) {
			for _, s := range c.Servers {
				s.Drives[0].SetCapacity(capacityBytes)
			}
			time.Sleep(10 * time.Second) // the drives cache their usage
		}
		setCapacity(16 << 20)
		service := c.GetGateway().GetServices().Importer
		request := importer.StartRequest{Bucket: "imported"}
		request.Source = clustermap.ImportSource{URLs: []string{"http://source.invalid"}, AccessKey: "access", SecretKey: "secret"}
		_, err := service.Start(t.Context(), request)
		require.NoError(t, err)

		requireStalled := func() {
			status, err := service.GetStatus(t.Context(), importer.StatusQuery{Bucket: request.Bucket})
			require.NoError(t, err)
			require.Contains(t, status.Message, "this cluster refuses its writes", "state %s", status.State)
		}
		// Repair frees some space as it writes the staged bodies, so single keys still succeed for a while.
		for storedCount, idleSeconds := 0, 0; idleSeconds < 60; idleSeconds++ {
			time.Sleep(time.Second)
			listing := c.GetGateway().SendS3Request(http.MethodGet, "/imported?versions", nil)
			require.Equal(t, http.StatusOK, listing.Code, listing.Body)
			if count := strings.Count(listing.Body.String(), "<Version>"); count != storedCount {
				storedCount, idleSeconds = count, 0
			} else if idleSeconds >= 25 {
				requireStalled()
			}
		}
		downloadCount.Store(0)
		for range 60 {
			time.Sleep(time.Second)
			requireStalled()
		}
		require.Less(t, downloadCount.Load(), int64(keyCount/2))

		setCapacity(1 << 40)
		c.WaitUntil("the pass completes", func() bool {
			status, _ := service.GetStatus(t.Context(), importer.StatusQuery{Bucket: request.Bucket})
			return status.State == control.RunCompleted
		})
	})
}
