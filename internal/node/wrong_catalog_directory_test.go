package node_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestPoolThatStartsWithWrongCatalogDirectoriesLosesNothing(t *testing.T) {
	t.Parallel()
	for name, newSSD := range map[string]func() *drivetest.FS{"empty": drivetest.NewFS, "none": func() *drivetest.FS { return nil }} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				c.PutObjects(10, 200_000)
				c.CrashServers(c.Servers...)
				originals := map[*nodetest.Server]*drivetest.FS{}
				for _, s := range c.Servers {
					originals[s], s.SSD = s.SSD, newSSD()
				}
				c.StartServers(c.Servers...)
				time.Sleep(5 * time.Minute)
				for _, method := range []string{http.MethodGet, http.MethodPut} {
					require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(method, "/archive/key-0", nil).Code)
				}
				c.CrashServers(c.Servers...)
				for s, original := range originals {
					s.SSD = original
				}
				c.StartServers(c.Servers...)
				c.WaitUntilHealthy()
				c.RequireObjectsReadable()
			})
		})
	}
}
