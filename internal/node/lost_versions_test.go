package node_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

const lostVersionCount = 100

// runWithLostNullVersions runs test with a gateway that needs 15 s for one request to their set for each lost version.
func runWithLostNullVersions(t *testing.T, test func(t *testing.T, c *nodetest.Cluster, gateway *nodetest.Server)) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		gateway := c.Servers[5]
		c.RequireApplied(control.Request{Kind: control.KindTierAdd, Name: "COLD", Tier: *tiertest.NewConfig("COLD")})
		requireS3Success(t, gateway, http.MethodPut, "/masters", "")
		for index := range lostVersionCount {
			requireS3Success(t, gateway, http.MethodPut, fmt.Sprint("/masters/", index), "body")
		}
		requireS3Success(t, gateway, http.MethodPut, "/masters?lifecycle", "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"+
			"<Transition><Days>0</Days><StorageClass>COLD</StorageClass></Transition></Rule></LifecycleConfiguration>")
		time.Sleep(time.Minute)
		c.Tier.SetObjects(map[string][]byte{})
		reports := gateway.GetServices().Catalog.ReportClient
		require.NoError(t, lifecycle.StartRemoteScrub(t.Context(), reports, 1))
		c.WaitUntil("the scrub finds every version", func() bool {
			lost, _ := lifecycle.ListLostVersions(t.Context(), reports, 1)
			return len(lost) == lostVersionCount
		})
		for _, member := range c.Servers[:3] {
			c.SetLinkConditions(gateway.Address, member.Address, rpctest.Conditions{Delay: 150 * time.Millisecond})
		}
		test(t, c, gateway)
	})
}

func sendLostVersionsQuery(s *nodetest.Server) *httptest.ResponseRecorder {
	return s.SendS3Request(http.MethodPost, admin.PathPrefix+"v1/lost-versions", []byte("{}"))
}

func TestTierLostNamesOnlyListedVersionIDs(t *testing.T) {
	runWithLostNullVersions(t, func(t *testing.T, _ *nodetest.Cluster, gateway *nodetest.Server) {
		requireS3Success(t, gateway, http.MethodDelete, "/masters/0", "")
		var lost []admin.LostVersion
		response := sendLostVersionsQuery(gateway)
		require.NoError(t, json.Unmarshal(response.Body.Bytes(), &lost), response.Body.String())
		for _, version := range lost {
			require.Equal(t, "null", version.VersionID, "key %s", version.Key)
		}
		require.Len(t, lost, lostVersionCount-1)
	})
}

func TestTierLostFailsIfItCannotReadAVersionID(t *testing.T) {
	runWithLostNullVersions(t, func(t *testing.T, c *nodetest.Cluster, gateway *nodetest.Server) {
		c.SetRequestObserver(func(_ string, method rpc.Method, _ []byte) {
			if method == catalog.MethodKeyOperation {
				go c.Partition([]string{gateway.Address}, nodetest.ListAddresses(c.Servers[:5]))
			}
		})
		response := sendLostVersionsQuery(gateway)
		require.NotEqual(t, http.StatusOK, response.Code)
		require.Contains(t, response.Body.String(), "cannot read the ID of a lost version")
	})
}
