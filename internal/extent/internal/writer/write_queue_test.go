package writer_test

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
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/writer"
)

// writeQueued stores data as a stream of a move does.
func writeQueued(c *extenttest.Cluster, data []byte) error {
	writer := c.Writer.NewWriter(admission.WithClass(c.Test.Context(), admission.ClassMove), extenttest.SetID, extenttest.AllSlots,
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
		actual, err := c.Reader.ReadBody(c.Test.Context(), extenttest.SetID, location)
		require.NoError(c.Test, err)
		require.True(c.Test, string(data) == string(actual))
	}
	return err
}

func TestQueueJoinsTheWritesOfEachStreamWithinItsLimit(t *testing.T) {
	extenttest.RunCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		const streamCount, limitBytes = 3, 64 << 20
		c.DriveCount = 12 // Each has a whole queue.
		for member, disk := range c.Drives {
			c.RestartMember(member, disk)
		}
		var writeCount, seekCount, maxQueuedBytes int
		var lastName string
		c.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationWrite && strings.HasPrefix(name, format.ShardsDirectory) {
				if writeCount++; name != lastName {
					lastName, seekCount = name, seekCount+1
				}
				time.Sleep(time.Millisecond)
				maxQueuedBytes = max(maxQueuedBytes, c.Servers[0].GetWriteQueueState(extenttest.SetID).AcknowledgedBytes)
			}
			return nil
		})
		var streams sync.WaitGroup
		for range streamCount {
			data := c.GenerateData(limitBytes)
			streams.Go(func() { require.NoError(t, writeQueued(c, data)) })
		}
		streams.Wait()
		require.Less(t, seekCount, writeCount/4)
		require.InDelta(t, limitBytes, maxQueuedBytes, format.LargeCellFrames*format.FrameBytes)
		require.Zero(t, c.Servers[0].GetWriteQueueState(extenttest.SetID))
	})
}

func TestFailureOfAnAcknowledgedWriteFailsItsStream(t *testing.T) {
	for _, injected := range []error{syscall.ENOSPC, syscall.EMFILE, syscall.EIO} {
		t.Run(injected.Error(), func(t *testing.T) {
			extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
				var writeCount atomic.Int64
				c.Drives[0].SetFaultHook(func(operation drivetest.Operation, name string) error {
					if operation != drivetest.OperationWrite || !strings.HasPrefix(name, format.ShardsDirectory) {
						return nil
					}
					if time.Sleep(time.Millisecond); writeCount.Add(1) == 3 {
						return injected
					}
					return nil
				})
				err := writeQueued(c, c.GenerateData(24<<20))
				require.Error(t, err)
				require.NotErrorIs(t, err, base.ErrVerificationFailed)
				require.NoError(t, writeQueued(c, c.GenerateData(24<<20)))
			})
		})
	}
}

// Each restart ends the shard's appends. A drive that acknowledged the next write from memory would never store it.
func TestLargeUploadSurvivesARollingRestart(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 3, 2, func(t *testing.T, c *extenttest.Cluster) {
		_, err := c.StreamBody(writer.MinOwnedBytes+1, func() {
			for member := range c.Drives {
				time.Sleep(time.Second)
				c.RestartMember(member, c.Drives[member])
			}
			extenttest.AwaitReconnection()
		})
		require.NoError(t, err)
		c.RequireBodiesWithout(0, 1)
	})
}

func TestLargeUploadSurvivesMoreThanMaxFailoversBetweenTwoSyncs(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		data := c.GenerateData(writer.MinOwnedBytes + 1)
		writer := c.Writer.NewWriter(t.Context(), extenttest.SetID, clustermap.SlotRange{}, int64(len(data)))
		defer writer.Close()
		for part := range slices.Chunk(data, len(data)/(2*members.MaxFailovers)) {
			_, err := writer.Write(part)
			require.NoError(t, err)
			time.Sleep(time.Second)
			c.RestartMember(0, c.Drives[0])
			extenttest.AwaitReconnection()
		}
		location, err := writer.Finish()
		require.NoError(t, err)
		c.CommitBody(data, location)
		c.RequireBodiesWithout(1)
	})
}
