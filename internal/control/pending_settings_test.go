package control_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

func newTierRequest(endpoint string) control.Request {
	request := control.Request{ID: control.NewOperationID(), Kind: control.KindTierAdd, Tier: *tiertest.NewConfig(tierName)}
	request.Tier.Endpoint = endpoint
	return request
}

func TestChangeIsReportedOnlyOnceEverySetHasAppliedIt(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("revoked"))
		c.RequireApplied(newTierRequest("http://old.invalid"))
		for _, name := range []string{"changed", "unchanged"} {
			require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: name}))
		}
		c.CrashServers(c.Servers[5:]...) // for the control leader, the same as a partition behind which set 2 works

		require.ErrorIs(t, c.GetAgent().UpdateBucket(t.Context(), "changed", func(bucket *clustermap.Bucket) error {
			bucket.Versioning = clustermap.VersioningEnabled
			return nil
		}), control.ErrUnavailable)
		revocation := control.Request{ID: control.NewOperationID(), Kind: control.KindKeyRevoke, Name: "revoked"}
		relocation := newTierRequest("http://new.invalid")
		relocation.Force = true
		for _, request := range []control.Request{revocation, relocation} {
			_, err := c.GetAgent().Execute(t.Context(), request)
			assert.ErrorIs(t, err, control.ErrOutcomeUnknown, request.Kind)
		}
		checkReports := func(state control.OperationState, status int) {
			for _, id := range []string{revocation.ID, relocation.ID} {
				operations, err := c.GetAgent().ListOperations(t.Context(), id)
				require.NoError(t, err)
				assert.Equal(t, state, operations[0].State, operations[0].Kind)
			}
			gateway := c.GetGateway()
			assert.Equal(t, status, gateway.SendS3Request(http.MethodGet, "/changed?versioning", nil).Code)
			assert.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodGet, "/unchanged?versioning", nil).Code)
			for _, path := range []string{"/changed?lifecycle", "/changed?object-lock"} {
				assert.Equal(t, status == http.StatusOK, gateway.SendS3Request(http.MethodGet, path, nil).Code == http.StatusNotFound, path)
			}
			for _, route := range []string{"keys", "tiers"} {
				assert.Equal(t, status, gateway.SendS3Request(http.MethodPost, adminRoutePrefix+route, []byte("{}")).Code, route)
			}
			repeated := revocation
			repeated.ID = control.NewOperationID()
			operation, _ := c.GetAgent().Execute(t.Context(), repeated) // an error leaves the state empty
			assert.Equal(t, status == http.StatusOK, operation.State == control.OperationRefused, "the key is reported as absent")
		}
		checkReports(control.OperationPending, http.StatusServiceUnavailable)

		leader := c.GetLeader()
		c.CrashServers(leader)
		time.Sleep(10 * time.Second)
		c.StartServers(leader)
		time.Sleep(10 * time.Second)
		checkReports(control.OperationPending, http.StatusServiceUnavailable)

		c.StartServers(c.Servers[5:]...)
		c.WaitUntilHealthy()
		time.Sleep(5 * time.Second)
		checkReports(control.OperationApplied, http.StatusOK)
	})
}

func TestLeaderRefusesAnEmptyURLForATierThatGotItsFirstVersion(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newTierRequest("http://first.invalid"))
		require.NoError(t, c.GetAgent().UpdateBucket(t.Context(), nodetest.BucketName, func(bucket *clustermap.Bucket) error {
			bucket.Lifecycle = []clustermap.LifecycleRule{{Enabled: true, Prefix: "cold", Transitions: []clustermap.LifecycleAction{{Tier: tierName}}}}
			return nil
		}))
		// A loss of the control quorum would make any of these revisions last, so none may stop the clients' writes.
		c.SetConditions(rpctest.Conditions{Delay: time.Millisecond}) // so that the loop sees each revision
		agent, hasSuspended := c.GetLeader().GetAgent(), false
		outcome := executeInBackground(c, newTierRequest("http://second.invalid"))
		for changed := agent.Changed(); len(outcome) == 0; changed = agent.Changed() {
			settings := agent.GetSettings()
			require.False(t, settings.GetBucket(nodetest.BucketName).Frozen)
			hasSuspended = hasSuspended || len(settings.BuildSetDocument().TransitionTiers) == 0
			select {
			case <-changed:
			case <-time.After(time.Second):
			}
		}
		require.Equal(t, control.OperationApplied, (<-outcome).State)
		require.True(t, hasSuspended, "no transition may begin behind the check")
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/"+nodetest.BucketName+"/cold", []byte("body")).Code)
		c.RequireApplied(control.Request{Kind: control.KindLifecycleScan})
		c.WaitUntil("the version is tiered", func() bool { return len(c.Tier.ListKeys()) == 1 })

		c.RequireRefused(newTierRequest("http://third.invalid"), "copy its objects there first")
		c.PutObjects(1, 1)
		copied := newTierRequest("http://third.invalid")
		copied.Force = true
		c.RequireApplied(copied)
	})
}

func TestGatewayBringsItsSettingsToASetThatLacksThem(t *testing.T) {
	for _, path := range []string{"/key-0", "?versions"} {
		nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
			leader, gateway := c.GetLeader(), c.Servers[7]
			c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
			c.RequireRunCompletes()
			c.PutObjects(20, 1)
			c.RefuseTunnels()
			for _, member := range c.Servers[5:] {
				c.Block(leader.Address, member.Address)
				c.Block(member.Address, leader.Address)
			}
			time.Sleep(5 * time.Second)
			request := newKeyRequest("unrelated")
			request.ID = control.NewOperationID()
			_, err := leader.GetAgent().Execute(t.Context(), request)
			require.NoError(t, err)
			require.Nil(t, gateway.GetAgent().GetSettings().GetKey("unrelated"))
			for _, server := range c.Servers[:5] {
				if server != leader {
					gateway = server
				}
			}
			require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodGet, "/"+nodetest.BucketName+path, nil).Code)
			for path := range c.Objects {
				require.Equal(t, http.StatusOK, gateway.SendS3Request(http.MethodGet, path, nil).Code)
			}
		})
	}
}
