package access_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestEveryRouteHasARow(t *testing.T) {
	runWithFixture(t, []int{3}, func(f *fixture) {
		var checked []string
		for _, row := range listS3Rows() {
			checked = append(checked, row.operation)
		}
		for _, row := range f.listOtherRows() {
			checked = append(checked, row.route)
		}
		require.ElementsMatch(f.T, slices.Compact(slices.Sorted(slices.Values(f.gateway.ListRoutes()))), slices.Compact(slices.Sorted(slices.Values(checked))),
			"list A has the node's routes, and list B those with a row in s3_routes_test.go or other_routes_test.go")
	})
}

// sendToStaleGateway creates an instance of p, whose change the gateway misses, and serves the request that build returns.
func (f *fixture) sendToStaleGateway(p *principal, build func(*sender) *http.Request) *httptest.ResponseRecorder {
	s, leader := f.createSender(p, func(text string) string { return text }), f.GetLeader()
	revision := f.gateway.GetAgent().GetSettings().Revision
	f.Partition([]string{f.gateway.Address}, []string{leader.Address})
	defer f.Heal()
	f.applyChange(s)
	require.Equal(f.T, revision, f.gateway.GetAgent().GetSettings().Revision, "the gateway is not stale")
	return serveRequest(f.gateway, build(s))
}

func runWithStaleGateway(t *testing.T, test func(*fixture)) {
	runWithFixture(t, []int{3, 4}, func(f *fixture) {
		time.Sleep(10 * time.Second) // The preferred leaders take over.
		// The gateway must lead no group, or the changes would not complete without it.
		leaders := append(f.ListControlVoters(), f.Servers[f.GetAgent().GetMap().GetVoters(2)[0].Node-1])
		f.gateway = f.Servers[3+slices.IndexFunc(f.Servers[3:], func(s *nodetest.Server) bool { return !slices.Contains(leaders, s) })]
		f.RefuseTunnels()
		test(f)
	})
}

var revokedKey = principal{key: clustermap.AccessKey{Permission: admin}, change: revokeKey}

func TestStaleGatewayRefusesARevokedKeyOnEveryS3Route(t *testing.T) {
	runWithStaleGateway(t, func(f *fixture) {
		b := f.nameBuckets()
		b.createBuckets()
		b.applyBucketPolicy(&sender{principal: &principal{}})
		stateBefore := b.readObjects()
		for _, row := range listS3Rows() {
			response := f.sendToStaleGateway(&revokedKey, func(s *sender) *http.Request { return signHeader(b.expandRequest(row.request), s.credentials) })
			if response.Code != http.StatusServiceUnavailable { // A bucket's settings need the control leader.
				checkRefusal(f.T, response, row.String())
			}
		}
		require.Equal(f.T, stateBefore, b.readObjects())
	})
}

func TestStaleGatewayRefusesARevokedKeyOnEveryOtherRoute(t *testing.T) {
	runWithStaleGateway(t, func(f *fixture) {
		rows := slices.DeleteFunc(f.listOtherRows(), func(row otherRow) bool { return row.presentation == notNeeded })
		stateBefore := f.readReplica()
		for _, row := range rows {
			response := f.sendToStaleGateway(&revokedKey, func(s *sender) *http.Request { return presentations[row.presentation](row.request, s) })
			isRefusedBySet := strings.Contains(response.Body.String(), "access key is revoked") // in the result of a site's message
			assert.True(f.T, isRefusal(response.Code) || isRefusedBySet || response.Code == http.StatusServiceUnavailable, "%s: %d %s", row.route, response.Code, response.Body)
		}
		require.Equal(f.T, stateBefore, f.readReplica())
	})
}
