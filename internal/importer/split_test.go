package importer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/importer/sourcetest"
)

func TestBranchesDivideKeysOfAnyShape(t *testing.T) {
	const keyCount, pageKeys, rangeCount = 100_000, 1000, 64
	random := rand.New(rand.NewPCG(1, 1))
	for name, generateKey := range map[string]func(int) string{
		"hashes":  func(int) string { return fmt.Sprintf("%016x", random.Uint64()) },
		"counter": func(index int) string { return fmt.Sprintf("archive/masters/reel-%09d.mxf", index) },
		"dates": func(index int) string {
			return fmt.Sprintf("%d/%02d/%02d/%d", 2000+index%7, index%12, index%29,
				index)
		},
		"not ASCII":   func(index int) string { return fmt.Sprintf("映像/%c/%d", '一'+rune(index%50), index) },
		"one is most": func(index int) string { return fmt.Sprintf("%c/%06d", 'a'+min(index, 20), index) },
	} {
		keys := make([]string, keyCount)
		for index := range keys {
			keys[index] = generateKey(index)
		}
		slices.Sort(keys)
		// The largest range is split, as the ranges that are left last are in a pass.
		ranges, probeCount := [][]string{keys}, 0
		for splitCount := 0; len(ranges) < rangeCount && splitCount < rangeCount; splitCount++ {
			slices.SortFunc(ranges, func(a, b []string) int { return len(b) - len(a) })
			largest := ranges[0]
			findNextKey := func(marker string) string {
				require.True(t, utf8.ValidString(marker), name)
				probeCount++
				if index := sort.SearchStrings(largest, marker); index < len(largest)-1 {
					return largest[index]
				}
				return ""
			}
			rest := largest
			for _, boundary := range findBranches(largest[pageKeys-1], maxSplitRanges-1, findNextKey) {
				length := sort.SearchStrings(rest, boundary) + 1
				ranges, rest = append(ranges, rest[:length]), rest[length:]
			}
			ranges[0] = rest
		}
		largest := slices.MaxFunc(ranges, func(a, b []string) int { return len(a) - len(b) })
		require.LessOrEqual(t, len(largest), keyCount/8, name)
		require.Less(t, probeCount, 3*rangeCount, name)
	}
}

func TestRangeCountIsBoundedByTheSteps(t *testing.T) {
	const stepLimit = 24
	queue, random := newRangeQueue([]clustermap.KeyRange{{}}), rand.New(rand.NewPCG(1, 1))
	var running []*rangeTask
	for range 1000 {
		for len(running) < stepLimit {
			task := queue.assignTask(1, stepLimit)
			if task == nil {
				break
			}
			running = append(running, task)
		}
		index := random.IntN(len(running))
		task := running[index]
		running = slices.Delete(running, index, index+1)
		if task.splitCount == 0 && len(queue.tasks) > 1 && random.IntN(4) == 0 {
			queue.replaceTask(task, nil)
		} else {
			queue.replaceTask(task, make([]source.Range, max(task.splitCount, 1)))
		}
		require.LessOrEqual(t, len(queue.tasks), stepLimit)
	}
	require.Greater(t, len(running), stepLimit/2)
}

func TestStepsOfSkewedBucketShareListingCache(t *testing.T) {
	const stepLimit = 12
	store := sourcetest.NewStore(sourcetest.Behavior{MaxPageVersions: 20, HasOpaqueMarkers: true, HasListingCaches: true})
	store.PutRandomVersions(1, 300)
	for index := range 900 {
		store.PutVersion(sourcetest.Version{Key: fmt.Sprintf("largest/branch/%04d", index)})
	}
	reader, queue := newTestComparer(t, store).keyReader, newRangeQueue([]clustermap.KeyRange{{}})
	versionCount, maxStepCount := 0, 0
	for len(queue.tasks) > 0 {
		for queue.countSteps()[1] < stepLimit && queue.assignTask(1, stepLimit) != nil {
			maxStepCount = max(maxStepCount, queue.countSteps()[1])
		}
		require.LessOrEqual(t, len(queue.tasks), stepLimit+tailSplitPages)
		// A split ends before the steps that copy.
		task := queue.tasks[max(0, slices.IndexFunc(queue.tasks, func(task *rangeTask) bool { return task.splitCount > 0 }))]
		if task.splitCount > 0 {
			ranges, err := splitRange(t.Context(), reader.source, task.keys, task.splitCount, true)
			require.NoError(t, err)
			queue.replaceTask(task, ranges)
			continue
		}
		page, err := reader.listJobs(t.Context(), task.keys)
		require.NoError(t, err)
		for _, job := range page.jobs {
			if versionCount += len(job.Versions); job.Key == "largest/branch/0500" {
				require.GreaterOrEqual(t, len(queue.tasks), stepLimit)
			}
		}
		queue.replaceTask(task, page.listRemaining(task.keys))
	}
	require.Equal(t, []int{1200, stepLimit}, []int{versionCount, maxStepCount})
	require.LessOrEqual(t, store.CountListingCaches(), 3)
}
