package extent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// measureAppend returns how long appender takes for a body that fills stripes.
func measureAppend(c *testCluster, appender *Packer) time.Duration {
	body, startTime := Body{Data: c.generateData(300_000)}, time.Now()
	location, err := appender.Append(c.test.Context(), testSet, body)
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
			require.Greater(t, measureAppend(c, packers[2+first]), minStallTime)
			time.Sleep(minSlowPenalty - 2*time.Second)
			for _, packer := range packers[:5+first] {
				require.LessOrEqual(t, measureAppend(c, packer), stragglerInterval)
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
		receiver, err := c.startMemberClient(0).sets.findSet(testSet)
		require.NoError(t, err)
		for member := range uint8(7) { // The set has no member 6.
			c.getWriterSet().ReportSlowMember(6 - member)
			synctest.Wait()
		}
		for range 3 {
			require.Equal(t, []uint8{0, 1, 2, 3, 4}, receiver.selectWritableMembers(t.Context()))
			time.Sleep(minSlowPenalty - staleProbeAge)
			c.getWriterSet().ReportSlowMember(5)
			time.Sleep(staleProbeAge + time.Second)
			require.Equal(t, []uint8{0, 1, 2, 3, 4, 5}, receiver.selectWritableMembers(t.Context()))
			c.getWriterSet().ReportSlowMember(5)
			synctest.Wait()
		}
	})
}

func TestMemberThatAnswersOtherRequestsIsNotAvoidedForALateProbe(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const member = 2
		set := c.getWriterSet()
		c.packBodies(1, 500_000, 1)
		time.Sleep(probeInterval)
		c.GetTransport(getNodeID(member)).HandleAsync(protocol.MethodProbe, func(clustermap.NodeID, []byte, func([]byte, error)) {})
		set.startProbe(member)
		for range 6 {
			c.packBodies(1, 500_000, 1)
			time.Sleep(probeTimeout / 2)
			require.False(t, set.isDown(member))
		}
		time.Sleep(probeTimeout)
		require.True(t, set.isUnresponsive(member))
	})
}

func TestStalledSSDIsBypassedWithoutNarrowingExtents(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		unblock := make(chan struct{})
		defer close(unblock)
		c.ssds[3].SetFaultHook(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationWrite {
				<-unblock
			}
			return nil
		})
		c.packBodies(1, 500_000, 1)
		c.packBodies(2, 500_000, 2)
		for _, descriptor := range c.registry.listExtents() {
			require.Len(t, descriptor.Layout.Members, 6)
		}
		for range 3 * stagingPenalty / watchInterval {
			startTime := time.Now()
			c.packBodies(1, 100_000, 1)
			require.Less(t, time.Since(startTime), stragglerInterval)
			time.Sleep(watchInterval)
		}
	})
}

func TestLargeUploadWaitsForADriveThatFlushesItsCache(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		c.drives[0].SetFaultHook(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationSync {
				time.Sleep(2 * minStallTime)
			}
			return nil
		})
		_, err := c.streamBody(MinOwnedBytes+1, nil)
		require.NoError(t, err)
		require.Len(t, c.registry.listExtents(), 1)
	})
}
