package lifecycle

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

func TestDeletionHoldSuspendsRulesInItsSlots(t *testing.T) {
	for name, rule := range listRuleOfEachKind() {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, clustermap.NewestFormatVersion)
				applyCommand := func(command settings.Command) {
					c.UpdateSettings(func(change *settings.Change) { require.NoError(t, command.Apply(change)) })
				}
				// createKey returns a function that reports whether the rule has not acted on key.
				createKey := func(key string) func() bool {
					c.putObject(key)
					c.putObject(key)
					upload, err := c.gateway.CreateUpload(t.Context(), c.getTarget(key), catalog.Attributes{}, record.Checksum{})
					require.NoError(t, err)
					history := fmt.Sprint(c.listHistory(key))
					return func() bool {
						_, err := c.gateway.ListParts(t.Context(), &catalog.ListPartsRequest{Target: c.getTarget(key), Upload: upload})
						return err == nil && history == fmt.Sprint(c.listHistory(key))
					}
				}
				isHeldKeyUnchanged, isOtherKeyUnchanged := createKey("held"), createKey("other")
				slot := c.View.GetMap().HashSlot(c.bucket.ID, "held")
				applyCommand(settings.PlaceDeletionHold{Set: 7, Cause: settings.HoldAfterRestore, Slots: []clustermap.SlotRange{{First: slot, Last: slot}}})
				c.putRules(rule)
				c.startLifecycle()
				time.Sleep(3 * testDayLength)
				require.True(t, isHeldKeyUnchanged())
				require.False(t, isOtherKeyUnchanged())

				applyCommand(settings.ReleaseDeletionHold{Sets: []clustermap.SetID{7}})
				time.Sleep(time.Minute)
				require.False(t, isHeldKeyUnchanged(), "the release starts a scan")
			})
		})
	}
}
