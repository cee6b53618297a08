package settings

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func commitChange(t require.TestingT, base *Settings, format clustermap.FormatVersion, update func(*Change)) *Settings {
	change := base.BeginChange(format)
	update(change)
	next, err := change.Commit()
	require.NoError(t, err)
	return next
}

func putBucket(t require.TestingT, base *Settings, id clustermap.BucketID, tagBytes int) *Settings {
	return commitChange(t, base, clustermap.FormatVersion5, func(c *Change) { c.PutBucket(newBucket(id, tagBytes)) })
}

func newBucket(id clustermap.BucketID, tagBytes int) clustermap.Bucket {
	return clustermap.Bucket{ID: id, Name: fmt.Sprintf("bucket-%05d", id), Tags: []clustermap.Pair{{Value: strings.Repeat("x", tagBytes)}}}
}

// sendDelta applies the encoding of d.
func sendDelta(t require.TestingT, receiver *Settings, d *Delta) *Settings {
	next, err := receiver.ApplyEncoded(d.Encode())
	require.NoError(t, err)
	return next
}

// describeEntries reads the entries without any code of deltas.
func describeEntries(s *Settings, onlyOfSets bool) map[entryKey]string {
	described := map[entryKey]string{}
	for _, recordKey := range s.ListRecordKeys()[1:] {
		key := entryKey{recordKey[0], string(recordKey[1:])}
		if stored := s.getEntry(key); !onlyOfSets || kinds[key.Kind].IsSentToSets {
			value, _ := json.Marshal(stored.value)
			described[key] = fmt.Sprint(stored.revision, " ", string(value))
		}
	}
	return described
}

func requireSameSettings(t require.TestingT, expected, actual *Settings) {
	require.Equal(t, expected.GetPosition(), actual.GetPosition())
	require.Equal(t, describeEntries(expected, false), describeEntries(actual, false))
	require.Equal(t, []any{expected.byteCount, expected.setByteCount, expected.entryCounts}, []any{actual.byteCount, actual.setByteCount, actual.entryCounts})
}

func drawChange(t *rapid.T) func(*Change) {
	return func(c *Change) {
		for range rapid.IntRange(0, 4).Draw(t, "entry count") {
			bucket := newBucket(clustermap.BucketID(rapid.IntRange(1, 12).Draw(t, "bucket")), rapid.IntRange(0, 700).Draw(t, "tag bytes"))
			switch rapid.IntRange(0, 5).Draw(t, "action") {
			case 0:
				Buckets.Delete(c, bucket.Name)
			case 1:
				Keys.Delete(c, bucket.Name)
			case 2:
				c.PutKey(clustermap.AccessKey{ID: bucket.Name, Secret: bucket.Tags[0].Value})
			case 3:
				bucket.Lifecycle = []clustermap.LifecycleRule{{Transitions: []clustermap.LifecycleAction{{Tier: "COLD"}}}}
				fallthrough
			default:
				c.PutBucket(bucket)
			}
		}
	}
}

// Any revision may get successors, so revisions repeat with other content. Each page comes from any sender, and old deltas arrive again.
func TestReceiverOfAnyDeltasHasTheContentOfItsVersion(t *testing.T) {
	defer func(byteCount int) { pageBytes = byteCount }(pageBytes)
	pageBytes = 1000
	rapid.Check(t, func(t *rapid.T) {
		document := commitChange(t, &Settings{}, clustermap.FormatVersion4, drawChange(t))
		revisions := []*Settings{commitChange(t, document, clustermap.FormatVersion5, drawChange(t))}
		byVersion := map[Version]*Settings{revisions[0].Version: revisions[0]}
		complete, incoming, set, records := document, (*Settings)(nil), &Settings{}, map[string][]byte{}
		var sent []*Delta
		drawRevision := func(t *rapid.T) *Settings {
			return revisions[len(revisions)-1-rapid.IntRange(0, len(revisions)-1).Draw(t, "age")]
		}
		receiveDelta := func(t *rapid.T, d *Delta) error {
			base := complete
			if !d.Base.IsComplete() {
				base = incoming
			}
			next, err := base.ApplyEncoded(d.Encode())
			if err == nil {
				if incoming = next; next.GetPosition().IsComplete() {
					complete, incoming = next, nil
					requireSameSettings(t, byVersion[next.Version], next)
				}
			}
			return err
		}
		sendPage := func(t *rapid.T, sender *Settings) {
			sent = append(sent, sender.BuildDelta(incoming.GetPosition(), complete.GetPosition()))
			require.NoError(t, receiveDelta(t, sent[len(sent)-1]))
		}
		t.Repeat(map[string]func(*rapid.T){
			"change": func(t *rapid.T) {
				base := drawRevision(t)
				next := base.SkipRevisions(3)
				if rapid.IntRange(0, 9).Draw(t, "kind of change") < 9 {
					next = commitChange(t, base, clustermap.FormatVersion5, drawChange(t))
				}
				requireSameSettings(t, next, sendDelta(t, base, next.BuildLastDelta()))
				if same := byVersion[next.Version]; same != nil {
					requireSameSettings(t, same, next)
				}
				revisions, byVersion[next.Version] = append(revisions, next), next
			},
			"link two revisions": func(t *rapid.T) {
				previous, next := drawRevision(t), drawRevision(t)
				linked := next.LinkHistory(previous)
				require.True(t, linked.DescendsFrom(previous.Version) || previous.Revision >= next.Revision)
				received := previous
				for d := range linked.ListDeltas(previous.GetPosition()) {
					received = sendDelta(t, received, d)
				}
				requireSameSettings(t, next, received)
				revisions = append(revisions, linked, received) // Both send later pages.
			},
			"send a page": func(t *rapid.T) { sendPage(t, drawRevision(t)) },
			"repeat a delta": func(t *rapid.T) {
				if len(sent) > 0 {
					if err := receiveDelta(t, rapid.SampledFrom(sent).Draw(t, "delta")); err != nil {
						require.ErrorIs(t, err, ErrOtherBase)
					}
				}
			},
			"update the set": func(t *rapid.T) {
				sender := drawRevision(t)
				d := sender.BuildSetDelta(set.Version)
				require.NoError(t, d.CheckSetDelta())
				if d.ReplacesAll() {
					for _, key := range set.ListRecordKeys() {
						delete(records, string(key))
					}
				}
				for key, value := range d.ListRecords() {
					if records[string(key)] = value; value == nil {
						delete(records, string(key))
					}
				}
				set = sendDelta(t, set, d)
				require.Equal(t, describeEntries(sender, true), describeEntries(set, false))
				loaded, err := LoadRecords(func(yield func(key, value []byte) bool) {
					for key, value := range maps.All(records) {
						yield([]byte(key), value)
					}
				})
				require.NoError(t, err)
				requireSameSettings(t, set, loaded)
			},
		})
		for last, pageCount := drawRevision(t), 0; complete.Version != last.Version; pageCount++ {
			require.Less(t, pageCount, 50, "the transfer does not end")
			sendPage(t, last)
		}
	})
}

func TestDeltaIsNotAppliedToTheSameRevisionOfAnotherHistory(t *testing.T) {
	common := putBucket(t, &Settings{}, 1, 0)
	lost, kept := putBucket(t, common, 2, 0), putBucket(t, common, 3, 0)
	next := putBucket(t, kept, 4, 0)
	_, err := lost.ApplyDelta(next.BuildLastDelta())
	require.ErrorIs(t, err, ErrOtherBase)
	require.True(t, next.IsOtherHistory(lost.Version))
	require.False(t, next.IsOtherHistory(kept.Version))
	require.True(t, next.BuildSetDelta(lost.Version).ReplacesAll())
	requireSameSettings(t, next, sendDelta(t, lost, next.BuildDelta(lost.GetPosition())))
}

func TestDocumentIsNoBaseOfADeltaOutsideItsLog(t *testing.T) {
	buildDocument := func(id clustermap.BucketID) *Settings {
		return commitChange(t, &Settings{}, clustermap.FormatVersion4, func(c *Change) { c.PutBucket(newBucket(id, 0)) })
	}
	document := buildDocument(1)
	next := putBucket(t, document, 3, 0)
	require.NotEqual(t, next.Version, putBucket(t, buildDocument(2), 3, 0).Version)
	require.True(t, next.BuildDelta(document.GetPosition()).ReplacesAll())
	require.True(t, next.BuildSetDelta(document.Version).ReplacesAll())
	require.Len(t, next.BuildLastDelta().entries, 2)
	require.Equal(t, []uint64{0, 2}, []uint64{Buckets.GetRevision(next, "bucket-00001"), Buckets.GetRevision(next, "bucket-00003")})
}

func TestHistoryIsBounded(t *testing.T) {
	revisions := []*Settings{putBucket(t, &Settings{}, 1, 0)}
	for range minHistoryWeight {
		last := revisions[len(revisions)-1]
		revisions = append(revisions, putBucket(t, last, 1, 0))
		require.LessOrEqual(t, last.history.weight, 2*minHistoryWeight+3)
		if last.history.weight < minHistoryWeight+10 && len(revisions) > minHistoryWeight/2 { // just truncated
			require.True(t, last.DescendsFrom(revisions[len(revisions)-minHistoryWeight/3].Version))
		}
	}
	require.True(t, revisions[len(revisions)-1].BuildDelta(revisions[0].GetPosition()).ReplacesAll())
}

func TestChangeCostsTheSameWithTenThousandBuckets(t *testing.T) {
	const tagBytes, changeCount = 2000, 100
	measureChange := func(bucketCount int) (deltaBytes, setDeltaBytes int, allocatedBytes uint64) {
		leader := &Settings{}
		for batch := range 10 { // Both have the same revision.
			leader = commitChange(t, leader, clustermap.FormatVersion5, func(c *Change) {
				for id := 1 + batch; id <= bucketCount; id += 10 {
					c.PutBucket(newBucket(clustermap.BucketID(id), tagBytes))
				}
			})
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for receiver, index := leader, 0; index < changeCount; index++ {
			leader = putBucket(t, leader, 1, tagBytes)
			d := leader.BuildDelta(receiver.GetPosition())
			deltaBytes, setDeltaBytes = len(d.appendBody(nil)), len(leader.BuildSetDelta(receiver.Version).appendBody(nil))
			receiver = sendDelta(t, receiver, d)
		}
		runtime.ReadMemStats(&after)
		return deltaBytes, setDeltaBytes, (after.TotalAlloc - before.TotalAlloc) / changeCount
	}
	deltaBytes, setDeltaBytes, allocatedBytes := measureChange(1)
	largeDeltaBytes, largeSetDeltaBytes, largeAllocatedBytes := measureChange(MaxBuckets)
	t.Logf("delta: %d bytes, for a set: %d, allocated: %d and %d", deltaBytes, setDeltaBytes, allocatedBytes, largeAllocatedBytes)
	require.Equal(t, []int{deltaBytes, setDeltaBytes}, []int{largeDeltaBytes, largeSetDeltaBytes})
	require.Less(t, deltaBytes, tagBytes+600)
	require.Less(t, setDeltaBytes, 200)
	require.Less(t, largeAllocatedBytes, 2*allocatedBytes)
}

func TestLargestChangeIsOneDelta(t *testing.T) {
	first := putBucket(t, &Settings{}, 1, 0)
	largest := putBucket(t, first, 2, MaxChangeBytes-1000)
	requireSameSettings(t, largest, sendDelta(t, first, largest.BuildLastDelta()))
	change := first.BeginChange(clustermap.FormatVersion5)
	change.PutBucket(newBucket(2, MaxChangeBytes))
	_, err := change.Commit()
	require.ErrorIs(t, err, ErrTooLarge)
}

func TestTransferRestartsIfItsPagesChangeByMoreThanOneDelta(t *testing.T) {
	sender := putBucket(t, putBucket(t, putBucket(t, &Settings{}, 1, 0), 2, 0), 3, pageBytes)
	receiver := sendDelta(t, nil, sender.BuildDelta())
	require.Equal(t, "bucket-00002", receiver.transfer.Cursor.Name)
	sender = putBucket(t, putBucket(t, sender, 1, maxDeltaBytes/2), 2, maxDeltaBytes/2)
	require.True(t, sender.BuildDelta(receiver.GetPosition()).ReplacesAll())
	for d := range sender.ListDeltas(receiver.GetPosition()) {
		receiver = sendDelta(t, receiver, d)
	}
	requireSameSettings(t, sender, receiver)
}

func TestBucketSummaryHasBoundedSize(t *testing.T) {
	s := commitChange(t, &Settings{}, clustermap.FormatVersion5, func(c *Change) {
		c.PutBucket(clustermap.Bucket{ID: math.MaxUint32, ObjectLock: clustermap.ObjectLock{DefaultDays: math.MinInt, DefaultYears: math.MinInt},
			Import: &clustermap.Import{State: clustermap.ImportActive, Pass: math.MaxUint32, SequenceBase: math.MaxUint64}})
	})
	require.LessOrEqual(t, s.CountSetBytes()+len(fmt.Sprint(`,"AccessRevision":`, uint64(math.MaxUint64))), maxBucketSummaryBytes)
}

func TestListChangedOmitsOnlyUnchangedEntries(t *testing.T) {
	first := putBucket(t, putBucket(t, &Settings{}, 1, 0), 2, 0)
	next := commitChange(t, putBucket(t, first, 3, 0), clustermap.FormatVersion5, func(c *Change) { Buckets.Delete(c, "bucket-00002") })
	require.Equal(t, map[string]*clustermap.Bucket{"bucket-00003": next.GetBucket("bucket-00003")}, maps.Collect(Buckets.ListChanged(next, first)))
	for _, unrelated := range []*Settings{nil, putBucket(t, first, 4, 0)} {
		require.Len(t, maps.Collect(Buckets.ListChanged(next, unrelated)), 2)
	}
}
