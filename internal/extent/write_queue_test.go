package extent

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
)

// writeQueued stores data as a stream of a move does.
func writeQueued(c *testCluster, data []byte) error {
	writer := c.writer.NewWriter(admission.WithClass(c.test.Context(), admission.ClassMove), testSet, allSlots,
		int64(len(data)))
	defer writer.Close()
	writer.UseLargeIO()
	if _, err := writer.Write(data); err != nil {
		return err
	}
	location, err := writer.Finish()
	if err == nil {
		err = writer.Verify()
	}
	if err == nil {
		actual, err := c.reader.ReadBody(c.test.Context(), testSet, location)
		require.NoError(c.test, err)
		require.True(c.test, string(data) == string(actual))
	}
	return err
}

func TestQueueJoinsTheWritesOfEachStreamWithinItsLimit(t *testing.T) {
	runCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		const streamCount, limitBytes = 3, 64 << 20
		c.driveCount = 12 // Each has a whole queue.
		for member, disk := range c.drives {
			c.restartMember(member, disk)
		}
		var writeCount, seekCount, maxQueuedBytes int
		var lastName string
		c.drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.HasPrefix(name, format.ShardsDirectory) {
				if writeCount++; name != lastName {
					lastName, seekCount = name, seekCount+1
				}
				time.Sleep(time.Millisecond)
				maxQueuedBytes = max(maxQueuedBytes, c.servers[0].GetWriteQueueState(testSet).AcknowledgedBytes)
			}
			return nil
		})
		var streams sync.WaitGroup
		for range streamCount {
			data := c.generateData(limitBytes)
			streams.Go(func() { require.NoError(t, writeQueued(c, data)) })
		}
		streams.Wait()
		require.Less(t, seekCount, writeCount/4)
		require.InDelta(t, limitBytes, maxQueuedBytes, format.LargeCellFrames*format.FrameBytes)
		require.Zero(t, c.servers[0].GetWriteQueueState(testSet))
	})
}

func TestFailureOfAnAcknowledgedWriteFailsItsStream(t *testing.T) {
	for _, injected := range []error{syscall.ENOSPC, syscall.EMFILE, syscall.EIO} {
		t.Run(injected.Error(), func(t *testing.T) {
			runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
				var writeCount atomic.Int64
				c.drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
					if operation != drivetest.OperationWrite || !strings.HasPrefix(name, format.ShardsDirectory) {
						return nil
					}
					if time.Sleep(time.Millisecond); writeCount.Add(1) == 3 {
						return injected
					}
					return nil
				})
				err := writeQueued(c, c.generateData(24<<20))
				require.Error(t, err)
				require.NotErrorIs(t, err, ErrVerificationFailed)
				require.NoError(t, writeQueued(c, c.generateData(24<<20)))
			})
		})
	}
}

// Each restart ends the shard's appends. A drive that acknowledged the next write from memory would never store it.
func TestLargeUploadSurvivesARollingRestart(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 3, 2, func(t *testing.T, c *testCluster) {
		_, err := c.streamBody(MinOwnedBytes+1, func() {
			for member := range c.drives {
				time.Sleep(time.Second)
				c.restartMember(member, c.drives[member])
			}
			awaitReconnection()
		})
		require.NoError(t, err)
		c.requireBodiesWithout(0, 1)
	})
}

func TestLargeUploadSurvivesMoreThanMaxFailoversBetweenTwoSyncs(t *testing.T) {
	skipIfShort(t)
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		data := c.generateData(MinOwnedBytes + 1)
		writer := c.writer.NewWriter(t.Context(), testSet, clustermap.SlotRange{}, int64(len(data)))
		defer writer.Close()
		for part := range slices.Chunk(data, len(data)/(2*maxFailovers)) {
			_, err := writer.Write(part)
			require.NoError(t, err)
			time.Sleep(time.Second)
			c.restartMember(0, c.drives[0])
			awaitReconnection()
		}
		location, err := writer.Finish()
		require.NoError(t, err)
		c.commitBody(data, location)
		c.requireBodiesWithout(1)
	})
}
