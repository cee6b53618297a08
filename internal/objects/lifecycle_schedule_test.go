package objects_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// runLifecycleScan returns the number of records that a requested scan reads.
func (c *testCluster) runLifecycleScan() float64 {
	countRecords := func() (count float64) {
		families, err := c.metrics.Gather()
		require.NoError(c.t, err)
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				if family.GetName() == "poolstore_lifecycle_scanned_records_total" {
					count += metric.GetCounter().GetValue()
				}
			}
		}
		return count
	}
	countBefore := countRecords()
	c.UpdateSettings(settingstest.ApplyCommand(settings.StartLifecycleScan{}))
	time.Sleep(settleDuration)
	return countRecords() - countBefore
}

func TestLifecycleReadsNoRecordUntilSomethingChangesOrIsDue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount = 50
		c := newTestCluster(t)
		for index := range keyCount {
			c.putObject(fmt.Sprint(index), []byte("body"))
		}
		dueTime := time.Now().Add(10 * settleDuration)
		c.applyRules(clustermap.LifecycleRule{Enabled: true, Expiration: &clustermap.LifecycleAction{Date: dueTime}})
		require.Zero(t, c.runLifecycleScan())

		c.putObject("new", []byte("body"))
		require.Positive(t, c.runLifecycleScan())
		require.Zero(t, c.runLifecycleScan())

		time.Sleep(time.Until(dueTime))
		require.EqualValues(t, keyCount+1, c.runLifecycleScan())
		require.True(t, c.isExpired("new"))
	})
}

func (c *testCluster) isExpired(key string) bool {
	versions, err := c.ListHistory(c.t.Context(), newTarget(key), record.Sequence{}, 1)
	require.NoError(c.t, err)
	return versions[0].Marker
}
