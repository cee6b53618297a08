package replication_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/replication"
)

// The changes reach the target after it has answered, and leave the source before that answers.
func TestBacklogCountsTheChangesThatMoveBetweenTwoAnswers(t *testing.T) {
	runWithReplica(t, []int{3, 6}, func(t *testing.T, east, west *site) {
		west.setInterceptor(func(request siteRequest) error {
			if request.route == "messages" {
				return replication.ErrSiteUnavailable
			}
			return nil
		})
		for index := range 40 {
			east.putVersion(fmt.Sprint("key-", index), "body")
		}
		east.startStalledDecommission()
		time.Sleep(time.Minute)
		east.RemoveControlVotes(east.Servers[:3])
		gateway := east.GetGateway()
		east.RefuseTunnels()
		for _, member := range east.Servers[:3] {
			east.Block(gateway.Address, member.Address)
		}
		statuses := make(chan replication.Status, 1)
		go func() { statuses <- east.getStatus(bucketName) }()
		time.Sleep(100 * time.Millisecond)
		east.RequireApplied(control.Request{Kind: control.KindResume})
		time.Sleep(3 * time.Second)
		east.Heal()
		status := <-statuses
		require.False(t, status.Backlog.IsEmpty())
	})
}
