package migration

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	denseVersionCount = 200
	denseBodyBytes    = 3000
	denseTotalBytes   = denseVersionCount * denseBodyBytes
)

// putDenseRange stores a range whose bodies are copied ahead in several read ranges.
func (f *fixture) putDenseRange() []storedVersion {
	f.reduceLimits()
	return f.putExtents(f.listRangeKeys(denseVersionCount), denseVersionCount/4, denseBodyBytes)
}

func (f *fixture) listSavedCopies(version storedVersion) []catalog.SavedCopy {
	fence, _ := f.readEntries(1, version)
	fence.Slots = record.GetPartition(0).Slots()
	copies, err := f.client.ListCopies(f.t.Context(), fence)
	require.NoError(f.t, err)
	return copies
}

// holdBatches makes each batch wait until release is called. isHeld is closed when the first has arrived.
func (f *fixture) holdBatches() (isHeld <-chan struct{}, release func()) {
	arrived, released := make(chan struct{}), make(chan struct{})
	onArrived := sync.OnceFunc(func() { close(arrived) })
	for id, service := range f.services {
		f.Nodes[id].Transport.Handle(methodMoveBatch, func(ctx context.Context, from clustermap.NodeID, request []byte) ([]byte, error) {
			onArrived()
			select {
			case <-released:
				return service.handleMoveBatch(ctx, from, request)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		})
	}
	return arrived, sync.OnceFunc(func() { close(released) })
}

// copyAheadOnly runs a walk of set 1 until its first batch is sent.
func (f *fixture) copyAheadOnly() {
	isHeld, release := f.holdBatches()
	stopWalk := f.startWalk(1)
	<-isHeld
	stopWalk()
	time.Sleep(time.Second)
	release()
}

// isOfFirstStage reports whether the request of methodCopyAhead from leader is part of the first stage of its flow.
func (f *fixture) isOfFirstStage(leader clustermap.NodeID, encoded []byte) bool {
	request, err := decodeCopyAhead(encoded)
	assert.NoError(f.t, err)
	found, isRunning := f.services[leader].attempts.Load(request.attempt)
	return isRunning && found.(*attempt).task.schedule.recordCount == f.services[leader].limits.StageRecords
}

func TestDenseRangeCopiesEachLiveBodyOnceAndAheadOfItsRecord(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var live []storedVersion
		for index, version := range f.putDenseRange() {
			if index%7 == 0 {
				f.deleteVersion(version)
			} else {
				live = append(live, version)
			}
		}
		time.Sleep(3 * time.Second) // With clients, the range would have a first batch.
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		f.copyAheadOnly()
		require.EqualValues(t, len(live)*denseBodyBytes, f.sumCopiedBytes())
		require.Greater(t, len(f.listSavedCopies(live[0])), 1)
		f.requireReferencedBytes(2, int64(len(live)*denseBodyBytes))
		f.requireStoredIn(1, live...)

		f.deleteVersion(live[0])
		require.EqualValues(t, len(live)-1, f.finishWalk(1).Moved.Versions)
		require.EqualValues(t, len(live)*denseBodyBytes, f.sumCopiedBytes(), "the second walk has used the saved copies")
		f.requireDeleted(live[0])
		f.requireStoredIn(2, live[1:]...)
		f.requireReferencedBytes(2, int64((len(live)-1)*denseBodyBytes))
	})
}

func TestLogsDoNotWaitForTheFirstCopiesWhileThereAreClients(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions := f.putDenseRange()
		f.HandOff(record.GetPartition(0).Slots(), 2)
		defer f.startClients()()
		isReleased := make(chan struct{})
		for id, service := range f.services {
			f.Nodes[id].Transport.Handle(methodCopyAhead, func(ctx context.Context, from clustermap.NodeID, request []byte) ([]byte, error) {
				<-isReleased
				return service.handleCopyAhead(ctx, from, request)
			})
		}
		f.startRun()
		defer f.startWalk(1)()
		time.Sleep(10 * time.Second)
		movedCount := f.getSummary(1).Walk.Moved.Versions
		close(isReleased)
		require.EqualValues(t, denseVersionCount/recordsPerFirstBatchRecord, movedCount)
		time.Sleep(10 * time.Second)
		require.True(t, f.getSummary(1).Walk.Finished)
		require.EqualValues(t, denseTotalBytes, f.sumCopiedBytes())
		f.requireStoredIn(2, versions...)
	})
}

func TestRecordsOfAStageMoveWhileTheNextIsCopied(t *testing.T) {
	const stageRecords = denseVersionCount / 5
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions := f.putDenseRange()
		f.HandOff(record.GetPartition(0).Slots(), 2)
		defer f.startClients()()
		var mayCopyLaterStages atomic.Bool
		for id, service := range f.services {
			service.limits.StageRecords, service.limits.ScanBytes = stageRecords, maxScanBytes
			f.Nodes[id].Transport.Handle(methodCopyAhead, func(ctx context.Context, from clustermap.NodeID, request []byte) ([]byte, error) {
				for isLater := !f.isOfFirstStage(from, request); isLater && !mayCopyLaterStages.Load(); {
					time.Sleep(time.Second)
				}
				return service.handleCopyAhead(ctx, from, request)
			})
		}
		f.startRun()
		defer f.startWalk(1)()
		time.Sleep(10 * time.Second)
		movedCount := f.getSummary(1).Walk.Moved.Versions
		mayCopyLaterStages.Store(true)
		require.EqualValues(t, denseVersionCount/recordsPerFirstBatchRecord+stageRecords, movedCount)
		time.Sleep(10 * time.Second)
		require.True(t, f.getSummary(1).Walk.Finished)
		require.EqualValues(t, denseTotalBytes, f.sumCopiedBytes())
		f.requireStoredIn(2, versions...)
		f.requireReferencedBytes(2, denseTotalBytes)
	})
}

func TestLaterStagesAreCopiedBesideTheFirstOnlyWithFewCopies(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions := f.putDenseRange()
		f.HandOff(record.GetPartition(0).Slots(), 2)
		defer f.startClients()()
		var firstCount, laterCount atomic.Int64
		isFirstReleased, areLaterReleased := make(chan struct{}), make(chan struct{})
		for id, service := range f.services {
			// The first stage has three read ranges of five bodies, and the second has six.
			service.limits.StageRecords, service.limits.ScanBytes, service.limits.BatchShardBytes = 15, maxScanBytes, 5*denseBodyBytes/2
			f.Nodes[id].Transport.Handle(methodCopyAhead, func(ctx context.Context, from clustermap.NodeID, request []byte) ([]byte, error) {
				if f.isOfFirstStage(from, request) {
					firstCount.Add(1)
					<-isFirstReleased
				} else {
					laterCount.Add(1)
					<-areLaterReleased
				}
				return service.handleCopyAhead(ctx, from, request)
			})
		}
		f.startRun()
		defer f.startWalk(1)()
		time.Sleep(10 * time.Second)
		countsBeside := []int64{firstCount.Load(), laterCount.Load()}
		close(isFirstReleased)
		time.Sleep(10 * time.Second)
		countAfterwards := laterCount.Load()
		close(areLaterReleased)
		require.Equal(t, []int64{3, copiesPerStage - 3}, countsBeside)
		require.EqualValues(t, 6, countAfterwards, "the earliest stage has no such limit")
		time.Sleep(20 * time.Second)
		require.True(t, f.getSummary(1).Walk.Finished)
		require.EqualValues(t, denseTotalBytes, f.sumCopiedBytes())
		f.requireStoredIn(2, versions...)
	})
}

func TestStagesGrowWithTheirFlow(t *testing.T) {
	for plan, expected := range map[stagePlan][]int64{
		{remainingCount: 149, minCount: 100}:                      {149},
		{remainingCount: 900, minCount: 100}:                      {100, 200, 600},
		{remainingCount: 900, precedingCount: 150, minCount: 100}: {300, 600},
		{remainingCount: 900, precedingCount: 350, minCount: 100}: {900},
	} {
		var counts []int64
		for count, isLast := int64(0), false; !isLast; counts = append(counts, count) {
			count, isLast = plan.takeStage()
		}
		require.Equal(t, expected, counts)
	}
}

func TestSavedCopiesCountAsProgress(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.putDenseRange()
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		for range 2 { // The second walk finds them on the target.
			isHeld, _ := f.holdBatches()
			stopWalk := f.startWalk(1)
			<-isHeld
			time.Sleep(time.Second)
			require.EqualValues(t, denseTotalBytes, f.getSummary(1).WalkActivity.CopiedBytes)
			stopWalk()
		}
	})
}

func TestSavedCopiesAreDroppedWhenNothingWillUseThem(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"stop":     func(f *fixture) { f.SetRun(0) },
		"reversal": func(f *fixture) { f.HandOff(catalogtest.GetAllSlots(), 1) },
		"handoff":  func(f *fixture) { f.HandOff(catalogtest.GetAllSlots(), 3) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				versions := f.putDenseRange()
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.startRun()
				f.copyAheadOnly()
				f.requireReferencedBytes(2, denseTotalBytes)
				fence, _ := f.readEntries(1, versions[0])
				fence.Slots = record.GetPartition(0).Slots()
				saved := f.listSavedCopies(versions[0])[0]
				change(f)
				require.ErrorIs(t, f.client.SaveCopy(t.Context(), fence, &saved), catalog.ErrFenced, "a late request")
				f.requireReferencedBytes(2, 0)
				f.requireStoredIn(1, versions...)
			})
		})
	}
}

func TestSavedCopyIsCountedOnceAndNeedsItsExtents(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions := f.putDenseRange()
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		f.copyAheadOnly()
		fence, _ := f.readEntries(1, versions[0])
		fence.Slots = record.GetPartition(0).Slots()
		saved := f.listSavedCopies(versions[0])[0]
		require.NoError(t, f.client.SaveCopy(t.Context(), fence, &saved))
		saved.Location[0].Extent += 100
		require.ErrorIs(t, f.client.SaveCopy(t.Context(), fence, &saved), catalog.ErrInvalidLocation)
		fence.Run--
		require.NoError(t, f.client.DropCopies(t.Context(), fence))
		f.requireReferencedBytes(2, denseTotalBytes)
	})
}

func TestWalkCopiesAgainAfterTheTargetHasDroppedItsCopies(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		versions := f.putDenseRange()
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		isHeld, release := f.holdBatches()
		defer f.startWalk(1)()
		<-isHeld
		time.Sleep(5 * time.Second) // The extents are closed.
		fence, _ := f.readEntries(1, versions[0])
		fence.Slots = record.GetPartition(0).Slots()
		require.NoError(t, f.client.DropCopies(t.Context(), fence))
		dropped, err := f.WaitForLeader(2).Set.DropExtents(t.Context(), []record.ExtentID{1, 2, 3, 4, 5, 6, 7, 8})
		require.NoError(t, err)
		require.NotEmpty(t, dropped)
		release()
		time.Sleep(10 * time.Second)
		require.True(t, f.getSummary(1).Walk.Finished)
		f.requireStoredIn(2, versions...)
	})
}

func (f *fixture) readEntry(version storedVersion) catalog.WalkEntry {
	_, entries := f.readEntries(1, version)
	return entries[slices.IndexFunc(entries, func(entry catalog.WalkEntry) bool { return entry.Key.ObjectKey() == version.target.Key })]
}

// relocateBodies does what a compaction does: it copies the bodies of versions to a new extent, and drops the emptied ones.
func (f *fixture) relocateBodies(versions []storedVersion) {
	ctx, source := f.t.Context(), f.WaitForLeader(1).Set
	writer := f.Gateway.Extents.NewWriter(ctx, 1, record.GetPartition(0).Slots(), 0)
	defer writer.Close()
	for _, version := range versions {
		_, err := writer.Write([]byte(version.body))
		require.NoError(f.t, err)
	}
	written, err := writer.Finish()
	require.NoError(f.t, err)
	var relocations []catalog.Relocation
	for index, version := range versions {
		entry := f.readEntry(version)
		relocations = append(relocations, catalog.Relocation{
			Key: entry.Key, Old: entry.Value.Location(), New: written.Slice(int64(index*denseBodyBytes), denseBodyBytes),
		})
	}
	applied, err := source.Relocate(ctx, relocations)
	require.NoError(f.t, err)
	require.NotContains(f.t, applied, false)
	_, err = source.DropExtents(ctx, []record.ExtentID{1, 2, 3, 4})
	require.NoError(f.t, err)
}

func TestRelocatedBodyIsCopiedFromItsNewLocation(t *testing.T) {
	for name, method := range map[string]rpc.Method{"before the copy": methodCopyAhead, "after the copy": methodMoveBatch} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				versions := f.putDenseRange()
				f.HandOff(catalogtest.GetAllSlots(), 2)
				f.startRun()
				isRelocated := make(chan struct{})
				relocate := sync.OnceFunc(func() {
					go func() {
						defer close(isRelocated)
						f.relocateBodies(versions[:denseVersionCount/4+10]) // one extent, and a part of the next
						for _, member := range f.View.GetMap().GetSet(1).Members {
							require.NoError(t, f.Nodes[member.Node].FS.Remove(format.GetShardPath(1)))
						}
					}()
				})
				for id, service := range f.services {
					handle := map[rpc.Method]rpc.Handler{methodCopyAhead: service.handleCopyAhead, methodMoveBatch: service.handleMoveBatch}[method]
					f.Nodes[id].Transport.Handle(method, func(ctx context.Context, from clustermap.NodeID, request []byte) ([]byte, error) {
						relocate()
						<-isRelocated
						return handle(ctx, from, request)
					})
				}
				require.EqualValues(t, denseVersionCount, f.finishWalk(1).Moved.Versions)
				f.requireStoredIn(2, versions...)
				f.requireReferencedBytes(2, denseTotalBytes)
			})
		})
	}
}

func TestVerdictOnABodyThatIsCopiedAhead(t *testing.T) {
	t.Run("wrong CRC", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.reduceLimits()
			keys := f.listRangeKeys(100)
			versions := f.putExtent(packedExtent{keys: keys, bodyBytes: 100, damagedKey: keys[40]})
			time.Sleep(3 * time.Second) // With clients, the range would have a first batch.
			f.HandOff(catalogtest.GetAllSlots(), 2)
			f.startRun()
			require.EqualValues(t, 1, f.finishWalk(1).UnreadableVersions)
			require.Equal(t, keys[40:41], f.listFailedKeys(1))
			f.requireStoredIn(2, slices.Delete(versions, 40, 41)...)
			require.EqualValues(t, 101*100, f.sumCopiedBytes(), "only the damaged body is copied again")
			f.requireReferencedBytes(2, 99*100)
		})
	})
	t.Run("unreadable source", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			versions := f.putDenseRange()
			f.HandOff(catalogtest.GetAllSlots(), 2)
			f.corruptReads(1)
			f.startRun()
			report := f.finishWalk(1)
			require.True(t, report.UnreadableVersions > 0 && report.UnreadableVersions < 40, "%d versions are unreadable", report.UnreadableVersions)
			failedKeys := f.listFailedKeys(1)
			require.Len(t, failedKeys, int(report.UnreadableVersions))
			f.requireStoredIn(2, slices.DeleteFunc(versions, func(v storedVersion) bool { return slices.Contains(failedKeys, v.target.Key) })...)
		})
	})
	t.Run("differing target", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			versions := f.putDenseRange()
			f.HandOff(catalogtest.GetAllSlots(), 2)
			f.corruptReads(2)
			f.startRun()
			require.EqualValues(t, denseVersionCount, f.finishWalk(1).FailedVersions)
			require.Equal(t, clustermap.FailureUnverified, f.listFailures(1)[0].Kind)
			require.EqualValues(t, denseTotalBytes, f.sumCopiedBytes(), "a second copy must not hide the first one's verdict")
			f.requireStoredIn(1, versions...)
			f.requireReferencedBytes(2, 0)
		})
	})
}

// moveLocation makes the record of version name the bytes at shift from its own, as a damaged offset would.
func (f *fixture) moveLocation(version storedVersion, shift int64) {
	entry := f.readEntry(version)
	shifted := entry.Value.Location()
	shifted[0].Offset += shift
	applied, err := f.WaitForLeader(1).Set.Relocate(f.t.Context(), []catalog.Relocation{{Key: entry.Key, Old: entry.Value.Location(), New: shifted}})
	require.NoError(f.t, err)
	require.True(f.t, applied[0])
}

func TestVerdictOnARecordThatNamesTheBytesOfItsNeighbour(t *testing.T) {
	for _, shift := range []int64{-denseBodyBytes, -1, 100, denseBodyBytes} {
		for _, isCopiedFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("shift %d, isCopiedFirst %t", shift, isCopiedFirst), func(t *testing.T) {
				runWithFixture(t, func(t *testing.T, f *fixture) {
					versions := f.putDenseRange()
					f.HandOff(catalogtest.GetAllSlots(), 2)
					if f.startRun(); isCopiedFirst {
						f.copyAheadOnly()
					}
					f.moveLocation(versions[10], shift)
					require.EqualValues(t, 1, f.finishWalk(1).UnreadableVersions)
					require.Equal(t, []string{versions[10].target.Key}, f.listFailedKeys(1))
					f.requireStoredIn(2, slices.Delete(versions, 10, 11)...)
				})
			})
		}
	}
}

// encodeBodies gives each of ranges its offset as its CRC.
func encodeBodies(ranges record.Location) catalog.SavedCopy {
	saved, last := catalog.SavedCopy{Location: record.Location{{Extent: 9, Length: ranges.Size()}}}, record.Range{}
	for _, span := range ranges {
		saved.Bodies, last = catalog.AppendCopiedBody(saved.Bodies, last, catalog.NewCopiedBody(span, uint64(span.Offset))), span
	}
	return saved
}

func TestCopyIndexTranslatesOnlyTheBodiesThatItLists(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var index copyIndex
	expected := map[record.Range]int64{}
	for copyNumber := range int64(3) {
		var ranges record.Location
		for id := record.ExtentID(2); id < 8; id += 2 {
			for offset := copyNumber * 1000; offset < copyNumber*1000+997; offset += random.Int64N(3) / 2 {
				span := record.Range{Extent: id, Offset: offset, Length: 1 + random.Int64N(3)}
				expected[span], offset = ranges.Size(), span.End()
				ranges = append(ranges, span)
			}
		}
		saved := encodeBodies(ranges)
		r := codec.NewReader(saved.AppendTo(nil))
		index.addCopy(catalog.ReadSavedCopy(r), moveFailure{})
		require.NoError(t, r.Finish())
	}
	for id := range record.ExtentID(9) {
		for offset := range int64(3010) {
			for length := int64(1); length < 5; length++ {
				span := record.Range{Extent: id, Offset: offset, Length: length}
				expectedOffset, isCopied := expected[span]
				found, actualOffset := index.findCopy(span, uint64(offset))
				require.True(t, isCopied == (found != nil) && expectedOffset == actualOffset, "range %+v", span)
				found, _ = index.findCopy(span, uint64(offset+1))
				require.Nil(t, found)
			}
		}
	}
}

func FuzzDecodeCopyAhead(f *testing.F) {
	key := (&record.Identity{Kind: record.KindVersion, Key: "key"}).AppendKey(nil)
	header := append(catalog.Fence{}.AppendTo(codec.AppendUint64([]byte{copyAheadVersion}, 1)), 0, 0, 1, 1)
	f.Add(codec.AppendBytes(codec.AppendUint64(append(header, 1, 0, 1), 0), key))
	f.Fuzz(func(_ *testing.T, request []byte) { _, _ = decodeCopyAhead(request) }) // It must not panic.
}

func FuzzDecodeSaveCopy(f *testing.F) {
	saved := encodeBodies(record.Location{{Extent: 1, Offset: 5, Length: 3}, {Extent: 1, Offset: 8, Length: 1}, {Extent: 4, Length: 2}})
	f.Add(saved.AppendTo(catalog.Fence{}.AppendTo(nil)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		_, saved, err := catalog.DecodeSaveCopy(payload)
		if err != nil {
			return
		}
		var index copyIndex
		index.addCopy(saved, moveFailure{})
		var size int64
		for data, last := saved.Bodies, (record.Range{}); len(data) > 0; size += last.Length {
			body, encodedSize := catalog.DecodeCopiedBody(data, last)
			data, last = data[encodedSize:], body.Range
			found, offset := index.findCopy(body.Range, uint64(body.Fingerprint))
			require.True(t, found != nil && offset == size)
		}
		require.Equal(t, saved.Location.Size(), size)
	})
}
