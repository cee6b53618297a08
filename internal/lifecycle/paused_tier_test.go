package lifecycle

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

func TestPausedTierCanBeCopiedBesideRequestsInFlight(t *testing.T) {
	for name, isStale := range map[string]bool{"current leaders": false, "leaders that miss the pause": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, clustermap.NewestFormatVersion)
				c.startLifecycle()
				deleted := c.putTieredObject("deleted")
				released := make(chan struct{})
				c.beforeRequest.Store(new(func(request *http.Request) {
					if request.Method != http.MethodGet {
						<-released
					}
				}))
				c.deleteVersion("deleted", deleted)
				c.putObject("uploaded")
				time.Sleep(5 * time.Second)
				if isStale {
					c.freezeSettings()
				}
				c.UpdateSettings(settingstest.ApplyCommand(settings.PauseTier{Name: testTier}))
				c.stores[newHost].SetObjects(c.stores[oldHost].GetObjects())
				close(released)
				time.Sleep(time.Minute)
				require.False(t, c.getLatest("uploaded").IsTiered())
				if !isStale {
					require.Empty(t, c.stores[oldHost].ListKeys())
				}

				config := tiertest.NewConfig(testTier)
				config.Endpoint = "http://" + newHost
				c.UpdateSettings(settingstest.ApplyCommand(settings.AddTier{Tier: *config}))
				c.unfreezeSettings()
				time.Sleep(time.Minute)
				require.False(t, c.getLatest("uploaded").IsTiered(), "a new URL keeps the pause")
				c.UpdateSettings(settingstest.ApplyCommand(settings.ResumeTier{Name: testTier}))
				time.Sleep(time.Minute)
				require.Equal(t, []string{config.FormatObjectKey(c.getLatest("uploaded").Remote.Object)}, c.stores[newHost].ListKeys())
			})
		})
	}
}
