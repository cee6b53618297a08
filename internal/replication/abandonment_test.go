package replication_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
)

// A version and the alias of its ID move in different batches, so an abandonment can lose one of them.
func TestVersionsThatSurviveAnAbandonmentAreFoundByID(t *testing.T) {
	for poolIndex, role := range []string{"source", "target"} {
		t.Run(role, func(t *testing.T) {
			runWithReplica(t, []int{3, 3}, func(t *testing.T, east, west *site) {
				const versionCount = 60
				paths := east.putVersions("key", versionCount, strings.Repeat("x", 300<<10))
				east.waitUntilSynchronized(bucketName)
				west.WaitUntilVotesAreSpread()
				west.SetThrottle(500 << 10)
				west.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
				west.WaitUntil("a part has moved", func() bool { return west.GetStatus().Run.MovedVersions >= versionCount/6 })
				west.RequireApplied(control.Request{Kind: control.KindPause})
				time.Sleep(30 * time.Second)
				require.Positive(t, west.GetStatus().Run.Account.Remaining.Versions)
				for _, path := range paths[:versionCount/2] { // the owner gets revisions of versions that have not moved
					east.requireSuccess(http.MethodPut, path+"&tagging", fmt.Sprintf(tagging, 1))
				}
				east.waitUntilSynchronized(bucketName)
				west.CrashServers(west.Servers[3*poolIndex : 3*poolIndex+3]...)
				time.Sleep(5 * time.Second)
				operation, err := west.GetAgent().AbandonSets(t.Context(), control.Request{
					ID: control.NewOperationID(), Abandon: control.AbandonmentTargets{Pools: []string{fmt.Sprint("pool-", poolIndex+1)}},
				})
				require.NoError(t, err)
				require.Equal(t, control.OperationApplied, operation.State, operation.Message)

				survivors := west.listVersions(bucketName)
				require.NotEmpty(t, survivors)
				for _, version := range survivors {
					west.requireSuccess(http.MethodGet, bucketPath+"/key?tagging&versionId="+version.VersionID, "")
				}
				require.NoError(t, east.connectAdmin().RepairReplication(t.Context(), bucketName))
				east.requireMirrored(bucketName, versionCount)
			})
		})
	}
}
