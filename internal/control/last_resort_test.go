package control_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

type serverTransport struct{ server *nodetest.Server }

func (t serverTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	t.server.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// connectAdminClient returns a client of s alone, whose key has the secret of newKeyRequest.
func connectAdminClient(t *testing.T, s *nodetest.Server, keyID string) *admin.Client {
	client, err := admin.NewClient(admin.ClientConfig{Endpoints: []string{"http://127.0.0.1:9000"}, AccessKey: keyID, SecretKey: "new-secret",
		HTTPClient: &http.Client{Transport: serverTransport{s}}})
	require.NoError(t, err)
	return client
}

func sendRecovery(t *testing.T, s *nodetest.Server, request control.RecoveryRequest) (control.RecoveryPlan, error) {
	return connectAdminClient(t, s, "").ForceRecovery(t.Context(), nodetest.ClusterSecret, request)
}

// isolateFollowerAndRevoke cuts off a node that does not lead the control group. The others then revoke the admin key "second".
func isolateFollowerAndRevoke(c *nodetest.Cluster) (isolated *nodetest.Server, others []*nodetest.Server, otherNames []string) {
	c.RequireApplied(newKeyRequest("second"))
	leader := c.GetLeader()
	isolated = c.Servers[slices.IndexFunc(c.Servers, func(s *nodetest.Server) bool { return s != leader })]
	for _, s := range c.Servers {
		if s != isolated {
			others, otherNames = append(others, s), append(otherNames, s.Name)
		}
	}
	isolateServer(c, isolated)
	time.Sleep(10 * time.Second)
	revokeKey(c.T, leader, "second")
	require.NotNil(c.T, isolated.GetAgent().GetSettings().GetKey("second"))
	return isolated, others, otherNames
}

func TestIsolatedNodeOverridesNothing(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		isolated, _, otherNames := isolateFollowerAndRevoke(c)
		c.PutObjects(5, 100)
		for set := range clustermap.SetID(2) {
			request := control.RecoveryRequest{Set: set, Fence: otherNames}
			_, err := sendRecovery(t, isolated, request)
			require.ErrorContains(t, err, "only 1 of the cluster's 5 nodes answer")

			request.IsPoweredOff = true
			_, err = connectAdminClient(t, isolated, "").ForceRecovery(t.Context(), "another secret", request)
			require.ErrorContains(t, err, "needs the cluster secret")
			body, err := json.Marshal(request)
			require.NoError(t, err)
			response := sendAsKey(isolated, "second", "POST", adminRoutePrefix+"recover", string(body), nil)
			require.Equal(t, http.StatusForbidden, response.Code, response.Body)
		}
		c.Heal()
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
		for _, s := range c.Servers {
			require.Equal(t, http.StatusForbidden, sendAsKey(s, "second", "POST", adminRoutePrefix+"keys", "", nil).Code)
		}
	})
}

func TestOverrideIsRefusedWhileAnyNodeReachesAFencedOne(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		c.CrashServers(c.Servers[0])
		gateway, hidden := c.Servers[2], c.Servers[1]
		c.Partition([]string{hidden.Address}, nodetest.ListAddresses(c.Servers[2:5]))
		time.Sleep(10 * time.Second)
		require.ErrorContains(t, gateway.RecoverGroup(1, "node-1", "node-2"), "--fence names node-2, whose replicas run")
		c.RefuseTunnels()
		c.ResetConnections(hidden.Address)
		time.Sleep(10 * time.Second)
		for _, isPoweredOff := range []bool{false, true} {
			_, err := sendRecovery(t, gateway, control.RecoveryRequest{Set: 1, Fence: []string{"node-1", "node-2"},
				LastResortOptions: control.LastResortOptions{IsPoweredOff: isPoweredOff}})
			require.ErrorContains(t, err, "node-6 still reaches node-2")
		}
		require.ErrorContains(t, gateway.RecoverGroup(1, "node-1", "node-2", "node-3"), "--fence names node-3, whose replicas run")

		c.CrashServers(hidden)
		require.NoError(t, gateway.RecoverGroup(1, "node-1", "node-2"))
		require.NotNil(t, gateway.GetAgent().GetSettings().GetKey(nodetest.AccessKey))
	})
}

func TestDryRunOfAnOverrideChangesNothing(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		before := c.GetAgent().GetMap()
		c.CrashServers(c.Servers[:2]...)
		plan, err := sendRecovery(t, c.Servers[2], control.RecoveryRequest{Fence: []string{"node-1", "node-2"},
			LastResortOptions: control.LastResortOptions{IsPoweredOff: true, IsDryRun: true}})
		require.NoError(t, err)
		require.Equal(t, control.RecoveryPlan{Survivors: []string{"node-3"}, RevokedKeys: []string{nodetest.AccessKey, "second"},
			Attendance: control.Attendance{AnsweringNodeCount: 1, NodeCount: 3}}, plan)
		time.Sleep(time.Minute)
		require.Error(t, c.GetAgent().Sync(t.Context()))
		c.StartServers(c.Servers[:2]...)
		c.WaitUntilHealthy()
		c.RequireUnchanged(before)
		require.Len(t, c.GetAgent().GetSettings().ListAdminKeyIDs(), 2)
	})
}

func TestKeyThatOnlyFencedNodesKnowToBeRevokedStaysInvalid(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
			reader := newKeyRequest("reader")
			reader.Key.Permission = clustermap.PermissionRead
			c.RequireApplied(reader)
			survivor, others, otherNames := isolateFollowerAndRevoke(c)
			c.CrashServers(others...)
			c.Heal()
			if isInterrupted {
				interruptControlOverride(c, survivor, otherNames)
			} else {
				_, err := sendRecovery(t, survivor, control.RecoveryRequest{Fence: otherNames,
					LastResortOptions: control.LastResortOptions{IsPoweredOff: true}})
				require.NoError(t, err)
			}
			require.Equal(t, http.StatusForbidden, sendAsKey(survivor, "second", "POST", adminRoutePrefix+"keys", "", nil).Code)
			require.Equal(t, http.StatusForbidden, survivor.SendS3Request("POST", adminRoutePrefix+"keys", nil).Code)

			client := connectAdminClient(t, survivor, "successor")
			_, err := client.CreateAdminKey(t.Context(), nodetest.ClusterSecret)
			require.NoError(t, err)
			c.CrashServers(survivor) // The next leader reads the stored list again.
			c.StartServers(c.Servers...)
			c.ReleaseDeletionHolds()
			c.WaitUntilHealthy()
			for _, s := range c.Servers {
				keys, err := connectAdminClient(t, s, "successor").ListKeys(t.Context())
				require.NoError(t, err)
				require.Len(t, keys, 2)
				require.Equal(t, []string{"reader", "successor"}, []string{keys[0].AccessKey, keys[1].AccessKey})
			}
		})
	}
}

// interruptControlOverride cuts the power of survivor after it has started the generation, and before it has logged a command.
func interruptControlOverride(c *nodetest.Cluster, survivor *nodetest.Server, fencedNodes []string) {
	agent, done := survivor.GetAgent(), make(chan struct{})
	survivor.Drives[0].SetFaultHook(func(drivetest.Operation, string) error { time.Sleep(10 * time.Millisecond); return nil })
	go func() {
		defer close(done)
		// The crash decides the result.
		_, _ = agent.ForceRecovery(c.T.Context(), control.RecoveryRequest{Fence: fencedNodes,
			LastResortOptions: control.LastResortOptions{IsPoweredOff: true}})
	}()
	for !agent.HasControlReplicaLeader() {
		time.Sleep(time.Millisecond)
	}
	require.NotNil(c.T, agent.GetSettings().GetKey("second"))
	c.CrashServers(survivor)
	<-done
	c.StartServers(survivor)
	c.GetStatus()
}

// A link that returns between the poll of the replicas and the probes looks like this.
func TestFencedNodeThatAnswersMustReportItsReplicaGone(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers[0])
		c.Servers[1].Drives[0].FailOperations()
		time.Sleep(time.Minute)
		c.Servers[1].GetAgent().SetReplicaStatusError(context.DeadlineExceeded)
		require.ErrorContains(t, c.Servers[2].RecoverGroup(1, "node-1", "node-2"), "still reaches node-2")
		c.Servers[1].GetAgent().SetReplicaStatusError(nil)
		require.NoError(t, c.Servers[2].RecoverGroup(1, "node-1", "node-2"))
	})
}

func TestPoweredOffRevokesTheAdminKeysIfAQuorumOfVotersSurvives(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers[1:]...) // A cold start needs more than a bare majority.
		plan, err := sendRecovery(t, c.Servers[2], control.RecoveryRequest{Fence: []string{"node-1"},
			LastResortOptions: control.LastResortOptions{IsPoweredOff: true}})
		require.NoError(t, err)
		require.Equal(t, []string{nodetest.AccessKey}, plan.RevokedKeys)
		require.Empty(t, c.GetAgent().GetSettings().ListAdminKeyIDs())
	})
}

func TestFailedOverrideMakesNoLaterOneRevokeKeys(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers {
			require.NoError(t, s.GetAgent().ScheduleKeyRevocation(t.Context()))
		}
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		c.WaitUntilHealthy()
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers[1:]...)
		require.NoError(t, c.GetGateway().RecoverGroup(0, "node-1"))
		require.Equal(t, []string{nodetest.AccessKey}, c.GetAgent().GetSettings().ListAdminKeyIDs())
	})
}
