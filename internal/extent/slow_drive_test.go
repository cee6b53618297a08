package extent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// measureAppend returns how long packer takes for a body that fills stripes.
func (c *testCluster) measureAppend(packer *Packer) time.Duration {
	body, startTime := Body{Data: c.generateData(300_000)}, time.Now()
	location, err := packer.Append(c.test.Context(), testSet, body)
	require.NoError(c.test, err)
	c.commitBody(body.Data, location)
	synctest.Wait()
	return time.Since(startTime)
}

// A member that packs only the bodies which others forward may write its first stripe long after the fault.
func TestOnlyOneMemberWaitsForASlowDrive(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		c.view.GetMap().FormatVersion = clustermap.FormatVersion5
		packers := c.startMemberPackers()
		c.drives[1].SetFaultHook(stallWrites)
		for first := range 2 { // The second round follows the first penalty.
			require.Greater(t, c.measureAppend(packers[2+first]), minStallTime)
			time.Sleep(minSlowPenalty - 2*time.Second)
			for _, packer := range packers[:5+first] {
				require.LessOrEqual(t, c.measureAppend(packer), stragglerInterval)
			}
			time.Sleep(6 * time.Second)
		}
		c.drives[1].SetFaultHook(nil)
		awaitReconnection()
		c.requireBodies(c.reader)
	})
}

func TestFalseReportsCostOneMemberForOnePenalty(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		c.view.GetMap().FormatVersion = clustermap.FormatVersion5
		receiver, err := c.startMemberPackers()[0].client.findSet(testSet)
		require.NoError(t, err)
		for member := range uint8(7) { // The set has no member 6.
			c.getWriterSet().reportSlowMember(6 - member)
			synctest.Wait()
		}
		for range 3 {
			require.Equal(t, []uint8{0, 1, 2, 3, 4}, receiver.selectWritableMembers(t.Context()))
			time.Sleep(minSlowPenalty - staleProbeAge)
			c.getWriterSet().reportSlowMember(5)
			time.Sleep(staleProbeAge + time.Second)
			require.Equal(t, []uint8{0, 1, 2, 3, 4, 5}, receiver.selectWritableMembers(t.Context()))
			c.getWriterSet().reportSlowMember(5)
			synctest.Wait()
		}
	})
}
