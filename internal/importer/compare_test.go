package importer

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/importer/sourcetest"
)

// storeTransport answers in memory, so that tests can use simulated time.
type storeTransport struct{ *sourcetest.Store }

func (s storeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	s.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// newTestComparer compares store with an empty bucket.
func newTestComparer(t *testing.T, store *sourcetest.Store) *comparer {
	service := &Service{config: Config{SourceTransport: storeTransport{store}}}
	c, err := service.newComparer(nil, &clustermap.ImportOptions{Source: clustermap.ImportSource{
		URLs: []string{"http://source.invalid"}, Bucket: "b", AccessKey: "access", SecretKey: "secret",
	}}, true)
	require.NoError(t, err)
	return c
}

func TestStepsAndSplitsFindEveryVersion(t *testing.T) {
	for name, behavior := range map[string]sourcetest.Behavior{
		"AWS":           {MaxPageVersions: 7},
		"MinIO":         {MaxPageVersions: 20, HasOpaqueMarkers: true, HasInvalidMetadata: true},
		"cached":        {MaxPageVersions: 20, HasOpaqueMarkers: true, HasListingCaches: true},
		"markers last":  {MaxPageVersions: 7, GroupsMarkers: "last"},
		"markers first": {MaxPageVersions: 40, GroupsMarkers: "first"},
		"RGW":           {MaxPageVersions: 7, HasUnencodedMarkers: true},
		"SeaweedFS":     {MaxPageVersions: 40, FillsPagesByDirectory: true, Server: "SeaweedFS"},
	} {
		for seed := range uint64(8) {
			store, random := sourcetest.NewStore(behavior), rand.New(rand.NewPCG(seed, 1))
			store.PutRandomVersions(seed, 400)
			reader := newTestComparer(t, store).keyReader
			var expected, found []string
			for _, version := range store.ListVersions() {
				expected = append(expected, version.Key+" "+version.ID)
			}
			for ranges := []source.Range{{}}; len(ranges) > 0; {
				keys := ranges[0]
				if random.IntN(4) == 0 { // as after a change of the control leader
					keys.Cursor = nil
				}
				if random.IntN(4) == 0 {
					parts, err := splitRange(t.Context(), reader.source, keys, 4, true)
					require.NoError(t, err)
					ranges = slices.Concat(parts, ranges[1:])
					continue
				}
				page, err := reader.listJobs(t.Context(), keys)
				require.NoError(t, err)
				if count := len(page.jobs) / 2; count > 0 && random.IntN(4) == 0 { // as with large bodies
					page.jobs, page.end = page.jobs[:count], clustermap.KeyBound(page.jobs[count-1].Key)
				}
				for _, job := range page.jobs {
					for _, version := range job.Versions {
						found = append(found, job.Key+" "+version.ID)
					}
				}
				ranges = slices.Concat(page.listRemaining(keys), ranges[1:])
			}
			require.Equal(t, expected, found, "%s, seed %d", name, seed)
		}
	}
}

func TestParallelComparisonCountsEachVersionOnce(t *testing.T) {
	testParallelComparison(t, sourcetest.NewStore(sourcetest.Behavior{MaxPageVersions: 10, HasOpaqueMarkers: true}))
}

func TestParallelComparisonSharesListingCache(t *testing.T) {
	store := sourcetest.NewStore(sourcetest.Behavior{MaxPageVersions: 10, HasOpaqueMarkers: true, HasListingCaches: true})
	testParallelComparison(t, store)
	require.LessOrEqual(t, store.CountListingCaches(), 3)
}

func testParallelComparison(t *testing.T, store *sourcetest.Store) {
	synctest.Test(t, func(t *testing.T) {
		store.PutRandomVersions(1, 1000)
		store.SetInterceptor(func(http.ResponseWriter, *http.Request) bool {
			time.Sleep(comparisonInterval / 4)
			return false
		})
		var total Comparison
		maxRangeCount := 0
		for !total.IsComplete() {
			reply, err := newTestComparer(t, store).continueComparison(t.Context(), total)
			require.NoError(t, err)
			total.Advance(reply)
			maxRangeCount = max(maxRangeCount, len(total.Remaining))
		}
		require.Greater(t, maxRangeCount, 3)
		require.Equal(t, []int64{1000, 1000}, []int64{total.MissingVersions, total.CountDifferences()})
		require.Len(t, total.Differences, 1000)
	})
}

func TestRangesThatDoNotOverlapAreUnverified(t *testing.T) {
	store := sourcetest.NewStore(sourcetest.Behavior{})
	for _, key := range []string{"a", "b", "c"} {
		store.PutVersion(sourcetest.Version{Key: key})
	}
	for _, test := range []struct{ through, nextMarker, expectedKeys clustermap.KeyBound }{
		{"a", "a", "[]"}, {"a", "b", "[b]"}, {"d", "d", "[d]"},
	} {
		keys := source.Range{
			KeyRange: clustermap.KeyRange{Through: test.through}, EndCursor: &source.Cursor{KeyMarker: test.nextMarker},
		}
		c := newTestComparer(t, store)
		found, err := c.continueComparison(t.Context(),
			Comparison{Subject: c.subject, Remaining: []source.Range{keys}, ObjectListing: ObjectListing{HasEnded: true}})
		require.NoError(t, err)
		var unverifiedKeys []string
		for _, difference := range found.Differences {
			if difference.Kind == DifferenceUnverified {
				unverifiedKeys = append(unverifiedKeys, difference.Key)
			}
		}
		require.EqualValues(t, test.expectedKeys, fmt.Sprint(unverifiedKeys))
	}
}

func TestComparisonReadsTheObjectListingToItsEnd(t *testing.T) {
	comparison := Comparison{Subject: "subject", ObjectListing: ObjectListing{Token: "next", KeyCount: 1 << 30}}
	require.False(t, comparison.IsComplete())
}
