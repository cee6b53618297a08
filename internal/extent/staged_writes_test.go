package extent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
)

func TestStripeAfterAShortFragmentIsRestagedAtTheCodeRate(t *testing.T) {
	runStagedCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		skipIfShort(t)
		set := c.getWriterSet()
		extent, err := set.openExtent(t.Context(), allSlots, extentOptions{maxCellFrames: format.LargeCellFrames})
		require.NoError(t, err)
		stripe := staging.Fragment{Offset: extent.GetStripeBytes(), Data: c.generateData(int(extent.GetStripeBytes()))}
		short, err := stageFragments(t.Context(), set, extent.id, staging.Fragments{{Offset: stripe.Offset - 1000, Data: c.generateData(1000)}})
		require.NoError(t, err)
		_, _, err = stageStripe(t.Context(), extent, staging.Fragments{stripe})
		require.NoError(t, err)
		c.Crash(getAddress(short[0].journals.ListMembers()[0]))

		loadTail := func() (*window, int) {
			loaded := newWindow(extent, windowSpan{start: stripe.Offset - 1, end: stripe.GetEnd()})
			require.Error(t, loaded.load(t.Context(), set.listMembers(), func() bool { return false }))
			return loaded, len(loaded.staged.ListUnderprotected())
		}
		loaded, count := loadTail()
		require.Equal(t, 2, count)
		storedBytes := sumFileBytes(t, c.ssds, stagingName)
		require.NoError(t, loaded.restageFragments(t.Context()))
		require.Less(t, sumFileBytes(t, c.ssds, stagingName)-storedBytes, int64(len(stripe.Data))*3/2)
		_, count = loadTail()
		require.Zero(t, count)
	})
}

func TestBatchBypassesItsLastJournalSoonAndThenAvoidsIt(t *testing.T) {
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		const delay = minJournalHedge - time.Millisecond
		c.packBodies(1, 1024, 1)
		c.ssds[2].SetFaultHook(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationSync {
				time.Sleep(delay)
			}
			return nil
		})
		startTime := time.Now()
		requests := c.recordRequests(func() {
			for range 10 {
				c.packBodies(1, 1024, 1)
			}
		})
		require.Equal(t, minLastCopyHedge, time.Since(startTime), "simulated time")
		require.Len(t, requests[protocol.MethodAppendTails], 10*3+1)
		awaitStagedIdleClose()
		require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
		c.requireBodies(c.reader)
	})
}

func TestJournalThatIsSteadilySlowIsReplaced(t *testing.T) {
	runStagedCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		const fast, slow = 4 * time.Millisecond, 9 * time.Millisecond // A spare cannot overtake the slow one.
		c.packBodies(1, 1024, 1)
		for member, ssd := range c.ssds {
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
		for range 3 * maxSlowScore {
			c.packBodies(1, 1024, 1)
		}
		startTime := time.Now()
		c.packBodies(1, 1024, 1)
		require.Equal(t, fast, time.Since(startTime), "simulated time")
	})
}
