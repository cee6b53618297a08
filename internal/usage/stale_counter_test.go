package usage_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestKnownIssueOldCounterOfASilentSetAdmitsWritesToAFullBucket(t *testing.T) {
	nodetest.RunWithCluster(t, []int{7, 3}, func(t *testing.T, c *nodetest.Cluster) {
		const objectCount = 400
		createLimitedBucket(c, objectCount)
		c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
		c.RequireRunCompletes()
		bucketID, keysBySet := c.GetAgent().GetSettings().GetBucket("limited").ID, map[clustermap.SetID][]string{}
		for index := range 10000 {
			_, owner := c.GetGateway().GetServices().Objects.GetOwner(bucketID, fmt.Sprint(index))
			keysBySet[owner] = append(keysBySet[owner], fmt.Sprint(index))
		}
		require.True(t, putObject(t, c.Servers[1], keysBySet[1][0]))
		time.Sleep(10 * time.Second)
		for _, key := range keysBySet[2][:objectCount-1] {
			require.True(t, putObject(t, c.Servers[0], key))
		}
		require.False(t, putObject(t, c.Servers[0], keysBySet[1][1]))

		c.CrashServers(c.Servers[8:]...)
		var violation error
		if putObject(t, c.Servers[1], keysBySet[1][1]) {
			violation = errors.New("a full bucket has taken a write, although a replica of set 2 has the right counter")
		}
		knownissue.ExpectFailure(t, "bug-old-counter-exceeds-a-quota.md", violation)
		time.Sleep(3 * time.Minute) // The calls to set 2 end.
	})
}
