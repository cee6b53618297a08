package members_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/internal/writer"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// measureAppend returns how long appender takes for a body that fills stripes.
func measureAppend(c *extenttest.Cluster, appender *packer.Packer) time.Duration {
	body, startTime := packer.Body{Data: c.GenerateData(300_000)}, time.Now()
	location, err := appender.Append(c.Test.Context(), extenttest.SetID, body)
	require.NoError(c.Test, err)
	c.CommitBody(body.Data, location)
	synctest.Wait()
	return time.Since(startTime)
}

// A member that packs only the bodies which others forward may write its first stripe long after the fault.
func TestOnlyOneMemberWaitsForASlowDrive(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.View.GetMap().FormatVersion = clustermap.FormatVersion5
		packers := c.StartMemberPackers()
		c.Drives[1].SetFaultHook(extenttest.StallWrites)
		for first := range 2 { // The second round follows the first penalty.
			require.Greater(t, measureAppend(c, packers[2+first]), members.MinStallTime)
			time.Sleep(members.MinSlowPenalty - 2*time.Second)
			for _, packer := range packers[:5+first] {
				require.LessOrEqual(t, measureAppend(c, packer), members.StragglerInterval)
			}
			time.Sleep(6 * time.Second)
		}
		c.Drives[1].SetFaultHook(nil)
		extenttest.AwaitReconnection()
		c.RequireBodies(c.Reader)
	})
}

func TestFalseReportsCostOneMemberForOnePenalty(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.View.GetMap().FormatVersion = clustermap.FormatVersion5
		receiver, err := c.StartMemberClient(0).Sets.FindSet(extenttest.SetID)
		require.NoError(t, err)
		for member := range uint8(7) { // The set has no member 6.
			c.GetWriterSet().ReportSlowMember(6 - member)
			synctest.Wait()
		}
		for range 3 {
			require.Equal(t, []uint8{0, 1, 2, 3, 4}, receiver.SelectWritableMembers(t.Context()))
			time.Sleep(members.MinSlowPenalty - members.StaleProbeAge)
			c.GetWriterSet().ReportSlowMember(5)
			time.Sleep(members.StaleProbeAge + time.Second)
			require.Equal(t, []uint8{0, 1, 2, 3, 4, 5}, receiver.SelectWritableMembers(t.Context()))
			c.GetWriterSet().ReportSlowMember(5)
			synctest.Wait()
		}
	})
}

func TestMemberThatAnswersOtherRequestsIsNotAvoidedForALateProbe(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const member = 2
		set := c.GetWriterSet()
		c.PackBodies(1, 500_000, 1)
		time.Sleep(members.ProbeInterval)
		c.GetTransport(extenttest.GetNodeID(member)).HandleAsync(protocol.MethodProbe, func(clustermap.NodeID, []byte, func([]byte, error)) {})
		set.StartProbe(member)
		for range 6 {
			c.PackBodies(1, 500_000, 1)
			time.Sleep(members.ProbeTimeout / 2)
			require.False(t, set.IsDown(member))
		}
		time.Sleep(members.ProbeTimeout)
		require.True(t, set.IsUnresponsive(member))
	})
}

func TestStalledSSDIsBypassedWithoutNarrowingExtents(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		unblock := make(chan struct{})
		defer close(unblock)
		c.Ssds[3].SetFaultHook(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationWrite {
				<-unblock
			}
			return nil
		})
		c.PackBodies(1, 500_000, 1)
		c.PackBodies(2, 500_000, 2)
		for _, descriptor := range c.Registry.ListExtents() {
			require.Len(t, descriptor.Layout.Members, 6)
		}
		for range 3 * members.StagingPenalty / members.WatchInterval {
			startTime := time.Now()
			c.PackBodies(1, 100_000, 1)
			require.Less(t, time.Since(startTime), members.StragglerInterval)
			time.Sleep(members.WatchInterval)
		}
	})
}

func TestLargeUploadWaitsForADriveThatFlushesItsCache(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		c.Drives[0].SetFaultHook(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationSync {
				time.Sleep(2 * members.MinStallTime)
			}
			return nil
		})
		_, err := c.StreamBody(writer.MinOwnedBytes+1, nil)
		require.NoError(t, err)
		require.Len(t, c.Registry.ListExtents(), 1)
	})
}
