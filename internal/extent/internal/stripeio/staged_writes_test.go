package stripeio_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
)

func TestStripeAfterAShortFragmentIsRestagedAtTheCodeRate(t *testing.T) {
	extenttest.RunStagedCluster(t, 12, 4, func(t *testing.T, c *extenttest.Cluster) {
		extenttest.SkipIfShort(t)
		set := c.GetWriterSet()
		extent, err := set.OpenExtent(t.Context(), extenttest.AllSlots, members.ExtentOptions{MaxCellFrames: format.LargeCellFrames})
		require.NoError(t, err)
		stripe := staging.Fragment{Offset: extent.GetStripeBytes(), Data: c.GenerateData(int(extent.GetStripeBytes()))}
		short, err := stripeio.StageFragments(t.Context(), set, extent.ID, staging.Fragments{{Offset: stripe.Offset - 1000, Data: c.GenerateData(1000)}})
		require.NoError(t, err)
		_, _, err = stripeio.StageStripe(t.Context(), extent, staging.Fragments{stripe})
		require.NoError(t, err)
		c.Crash(extenttest.GetAddress(short[0].Journals.ListMembers()[0]))

		loadTail := func() (*stripeio.Window, int) {
			loaded := stripeio.NewWindow(extent, stripeio.WindowSpan{Start: stripe.Offset - 1, End: stripe.GetEnd()})
			require.Error(t, loaded.Load(t.Context(), set.ListMembers(), func() bool { return false }))
			return loaded, len(loaded.Staged.ListUnderprotected())
		}
		loaded, count := loadTail()
		require.Equal(t, 2, count)
		storedBytes := extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName)
		require.NoError(t, loaded.RestageFragments(t.Context()))
		require.Less(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName)-storedBytes, int64(len(stripe.Data))*3/2)
		_, count = loadTail()
		require.Zero(t, count)
	})
}

func TestBatchBypassesItsLastJournalSoonAndThenAvoidsIt(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		const delay = stripeio.MinJournalHedge - time.Millisecond
		c.PackBodies(1, 1024, 1)
		c.Ssds[2].SetFaultHook(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationSync {
				time.Sleep(delay)
			}
			return nil
		})
		startTime := time.Now()
		requests := c.RecordRequests(func() {
			for range 10 {
				c.PackBodies(1, 1024, 1)
			}
		})
		require.Equal(t, stripeio.MinLastCopyHedge, time.Since(startTime), "simulated time")
		require.Len(t, requests[protocol.MethodAppendTails], 10*3+1)
		extenttest.AwaitStagedIdleClose()
		require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
		c.RequireBodies(c.Reader)
	})
}

func TestJournalThatIsSteadilySlowIsReplaced(t *testing.T) {
	extenttest.RunStagedCluster(t, 12, 4, func(t *testing.T, c *extenttest.Cluster) {
		const fast, slow = 4 * time.Millisecond, 9 * time.Millisecond // A spare cannot overtake the slow one.
		c.PackBodies(1, 1024, 1)
		for member, ssd := range c.Ssds {
			delay := fast
			if member == 2 || member == 6 { // a journal, and the next spare
				delay = slow
			}
			ssd.SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationSync {
					time.Sleep(delay)
				}
				return nil
			})
		}
		for range 3 * stripeio.MaxSlowScore {
			c.PackBodies(1, 1024, 1)
		}
		startTime := time.Now()
		c.PackBodies(1, 1024, 1)
		require.Equal(t, fast, time.Since(startTime), "simulated time")
	})
}
