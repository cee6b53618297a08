package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestClusterStartsAfterAPowerLossWithParityManyVotersAbsent(t *testing.T) {
	t.Parallel()
	for _, shape := range []struct{ nodeCount, parity int }{{4, 1}, {6, 2}, {16, 4}} {
		t.Run(fmt.Sprint(shape.nodeCount, " nodes"), func(t *testing.T) {
			nodetest.RunWithSSDs(t, []int{shape.nodeCount}, func(t *testing.T, c *nodetest.Cluster) {
				c.WaitUntilHealthy()
				time.Sleep(5 * time.Second)
				controlVoters := c.ListControlVoters()
				absent := slices.DeleteFunc(c.ListCatalogVoters(), func(s *nodetest.Server) bool { return !slices.Contains(controlVoters, s) })
				require.GreaterOrEqual(t, len(absent), shape.parity)
				c.CrashServers(c.Servers...)
				c.StartServers(listServersExcept(c, absent[:shape.parity]...)...)
				time.Sleep(25 * time.Second)
				requireS3Success(t, c.GetGateway(), http.MethodPut, "/another", "")
				c.PutObjects(5, 100)
				c.RequireObjectsReadable()
			})
		})
	}
}
