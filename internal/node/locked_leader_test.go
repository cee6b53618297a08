package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/settings"
)

func TestLeaderWithoutTheRootKeyHandsItsSetOver(t *testing.T) {
	nodetest.RunWithEncryption(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		f := encryptionFixture{c}
		c.RequireApplied(c.NewSettingsRequest(settings.AddTarget{Target: settings.NewTarget("first", "http://receiver.invalid/first")}))
		f.requireStatus(http.StatusOK, http.MethodPut, archivePath+"?notification", fmt.Appendf(nil, "<NotificationConfiguration><QueueConfiguration><Queue>%s</Queue>"+
			"<Event>s3:ObjectCreated:*</Event></QueueConfiguration></NotificationConfiguration>", clustermap.FormatTargetARN("us-east-1", "first")))
		time.Sleep(time.Minute) // The set's preferred node leads, and will again after its restart.
		leader := c.Servers[slices.IndexFunc(c.Servers, func(s *nodetest.Server) bool {
			return s.GetServices().CatalogServer.GetSet(1).Group().GetStatus().Role == replica.RoleLeader
		})]
		c.RestartWithRootKeys(nil, leader)
		time.Sleep(time.Minute)
		f.putObject("new", []byte("body"))
		time.Sleep(5 * time.Second)
		require.Len(t, c.Webhooks.ListMessages("/first"), 1)
	})
}
