package objects_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	modelSeedCount = 3
	modelStepCount = 400
	// fuzzStepCount keeps one input far below the 10 seconds after which Go's fuzzer reports a hang.
	fuzzStepCount = 60
	// settleDuration is simulated time in which a scan or all queued tiering tasks finish.
	settleDuration = 3 * time.Second
)

var coldTags = []clustermap.Pair{{Name: "class", Value: "cold"}}

// TestAnswersDoNotDependOnMoves runs each seed's operations with and without random
// handoffs, runs and stops. In both, every read must give the answer of the model.
func TestAnswersDoNotDependOnMoves(t *testing.T) {
	for seed := range uint64(modelSeedCount) {
		for _, hasMoves := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed=%d/moves=%t", seed, hasMoves), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { runModel(t, seed, modelStepCount, hasMoves) })
			})
		}
	}
}

func FuzzAnswersDoNotDependOnMoves(f *testing.F) {
	f.Fuzz(func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) { runModel(t, seed, fuzzStepCount, true) })
	})
}

func runModel(t *testing.T, seed uint64, stepCount int, hasMoves bool) {
	m := &model{testCluster: newTestCluster(t), random: rand.New(rand.NewPCG(seed, 1)), histories: map[string][]*modelVersion{}}
	transitions := []clustermap.LifecycleAction{{Tier: tierName}}
	m.rules = []clustermap.LifecycleRule{{Enabled: true, Tags: coldTags, Transitions: transitions, NoncurrentTransitions: transitions}}
	operations := []func(){
		m.putVersion, m.putVersion, m.putVersion, m.putVersion, m.copyVersion, m.addMarker, m.deleteVersion, m.deleteVersion, m.deleteLatest,
		m.replaceTags, m.toggleVersioning, m.createUpload, m.putPart, m.putPart, m.endUpload, m.transitionOrRestore,
	}
	moveRandom := rand.New(rand.NewPCG(seed, 2))
	for range stepCount {
		if hasMoves {
			m.moveRandomly(moveRandom)
		}
		selectItem(m.random, operations)()
		m.checkVersion()
		m.checkListing()
		m.checkParts()
	}
	m.checkRemoteObjectCount()
	for len(m.histories) > 0 {
		m.deleteVersion()
	}
	m.checkRemoteObjectCount()
	isEmpty, err := m.IsBucketEmpty(t.Context(), bucketID)
	require.NoError(t, err)
	require.True(t, isEmpty)
}

type modelVersion struct {
	key                                    string
	sequence                               record.Sequence
	body                                   []byte
	tags                                   []clustermap.Pair
	isNull, isMarker, isTiered, isRestored bool
}

type modelUpload struct {
	key      string
	sequence record.Sequence
	parts    map[uint16][]byte
}

type model struct {
	*testCluster
	random    *rand.Rand
	rules     []clustermap.LifecycleRule
	histories map[string][]*modelVersion // newest first, never empty
	uploads   []*modelUpload             // oldest first
	lastRun   clustermap.RunID
}

func selectItem[T any](random *rand.Rand, items []T) (item T) {
	if len(items) == 0 {
		return item
	}
	return items[random.IntN(len(items))]
}

func (m *model) moveRandomly(random *rand.Rand) {
	switch random.IntN(40) {
	case 0, 1:
		a, b := clustermap.Slot(random.IntN(clustermap.SlotCount)), clustermap.Slot(random.IntN(clustermap.SlotCount))
		m.HandOff(clustermap.SlotRange{First: min(a, b), Last: max(a, b)}, clustermap.SetID(1+random.IntN(setCount)))
	case 2:
		m.lastRun++
		m.SetRun(m.lastRun)
	case 3, 4, 5, 6, 7, 8:
		m.SetRun(0)
	}
}

// generateName draws from few symbols, so keys repeat and are prefixes of each other.
func (m *model) generateName(minLength, maxLength int) (name string) {
	for range minLength + m.random.IntN(maxLength-minLength+1) {
		name += selectItem(m.random, []string{"a", "a", "b", "/", "/", "\x00", "é"})
	}
	return name
}

func (m *model) generateBody() []byte {
	return generateBody(m.random.Int(), selectItem(m.random, []int{0, 1, 10, 100, smallBytes, smallBytes, smallBytes, mediumBytes}))
}

func (m *model) selectVersion() *modelVersion {
	return selectItem(m.random, m.histories[selectItem(m.random, slices.Sorted(maps.Keys(m.histories)))])
}

func (m *model) listVersions() (versions []*modelVersion) {
	for _, key := range slices.Sorted(maps.Keys(m.histories)) {
		versions = append(versions, m.histories[key]...)
	}
	return versions
}

func (m *model) addVersion(version *modelVersion, result catalog.WriteResult, err error) {
	require.NoError(m.t, err)
	version.sequence, version.isNull = result.Sequence, m.bucket.Versioning != clustermap.VersioningEnabled
	older := slices.DeleteFunc(m.histories[version.key], func(other *modelVersion) bool { return other.isNull && version.isNull })
	m.histories[version.key] = slices.Insert(older, 0, version)
}

func (m *model) putVersion() {
	version := &modelVersion{key: m.generateName(1, 3), body: m.generateBody(), tags: selectItem(m.random, [][]clustermap.Pair{nil, coldTags})}
	request := newPutRequest(version.key, version.body)
	request.Mutable.Tags = version.tags
	result, err := m.Put(m.t.Context(), request)
	m.addVersion(version, result.WriteResult, err)
}

func (m *model) copyVersion() {
	if source := m.selectVersion(); source != nil && !source.isMarker {
		offset := m.random.IntN(len(source.body) + 1)
		version := &modelVersion{key: m.generateName(1, 3), body: source.body[offset:]}
		result, err := m.Copy(m.t.Context(), &objects.CopyRequest{
			PutRequest: *newPutRequest(version.key, version.body), Offset: int64(offset),
			Source: m.getVersion(source.key, catalog.Selector{Sequence: source.sequence}),
		})
		m.addVersion(version, result.WriteResult, err)
	}
}

func (m *model) addMarker() {
	marker := &modelVersion{key: m.generateName(1, 3), isMarker: true}
	result, err := m.DeleteVersion(m.t.Context(), &catalog.DeleteRequest{Target: newTarget(marker.key)})
	m.addVersion(marker, result, err)
}

func (m *model) deleteVersion() {
	if version := m.selectVersion(); version != nil {
		m.removeVersion(version)
	}
}

func (m *model) deleteLatest() {
	if version := m.selectVersion(); version != nil {
		m.removeVersion(m.histories[version.key][0])
	}
}

func (v *modelVersion) getSelector() catalog.Selector {
	return catalog.Selector{Null: v.isNull, Sequence: v.sequence}
}

func (m *model) removeVersion(version *modelVersion) {
	results := m.DeleteVersions(m.t.Context(), []catalog.DeleteRequest{{Target: newTarget(version.key), Version: version.getSelector()}})
	require.NoError(m.t, results[0].Err)
	require.Equal(m.t, version.sequence, results[0].Sequence)
	m.histories[version.key] = slices.DeleteFunc(m.histories[version.key], func(other *modelVersion) bool { return other == version })
	if len(m.histories[version.key]) == 0 {
		delete(m.histories, version.key)
	}
}

func (m *model) replaceTags() {
	if version := m.selectVersion(); version != nil && !version.isMarker {
		version.tags = []clustermap.Pair{{Name: "take", Value: m.generateName(1, 3)}, coldTags[0]}
		_, err := m.UpdateVersion(m.t.Context(), &catalog.UpdateRequest{Target: newTarget(version.key), Version: version.getSelector(), Tags: &version.tags})
		require.NoError(m.t, err)
	}
}

func (m *model) toggleVersioning() {
	m.bucket.Versioning = selectItem(m.random, []clustermap.Versioning{clustermap.VersioningEnabled, clustermap.VersioningEnabled, clustermap.VersioningSuspended})
	m.PutBucket(m.bucket)
}

func (m *model) createUpload() {
	upload := &modelUpload{key: m.generateName(1, 2), parts: map[uint16][]byte{}}
	var err error
	upload.sequence, err = m.CreateUpload(m.t.Context(), newTarget(upload.key), catalog.Attributes{}, record.Checksum{Algorithm: record.ChecksumCRC32})
	require.NoError(m.t, err)
	m.uploads = append(m.uploads, upload)
}

func (m *model) putPart() {
	if upload := selectItem(m.random, m.uploads); upload != nil {
		body := m.generateBody()
		request := newPutRequest(upload.key, body)
		request.Upload, request.PartNumber = upload.sequence, uint16(1+m.random.IntN(3))
		_, err := m.Put(m.t.Context(), request)
		require.NoError(m.t, err)
		upload.parts[request.PartNumber] = body
	}
}

// endUpload completes an upload with one of its parts, or aborts one that has none.
func (m *model) endUpload() {
	upload := selectItem(m.random, m.uploads)
	if len(m.uploads) < 5 {
		return
	}
	m.uploads = slices.DeleteFunc(m.uploads, func(other *modelUpload) bool { return other == upload })
	number := selectItem(m.random, slices.Sorted(maps.Keys(upload.parts)))
	if number == 0 {
		require.NoError(m.t, m.AbortUpload(m.t.Context(), newTarget(upload.key), upload.sequence))
		return
	}
	request := &catalog.CompleteRequest{Target: newTarget(upload.key), Upload: upload.sequence}
	request.Parts = []catalog.CompletedPart{{Number: number, ETag: computeETag(upload.parts[number])}}
	result, err := m.CompleteUpload(m.t.Context(), request)
	m.addVersion(&modelVersion{key: upload.key, body: upload.parts[number]}, result.WriteResult, err)
	repeated, err := m.CompleteUpload(m.t.Context(), request)
	require.NoError(m.t, err)
	require.Equal(m.t, result, repeated)
}

func (m *model) transitionOrRestore() {
	tiered := slices.DeleteFunc(m.listVersions(), func(version *modelVersion) bool { return !version.isTiered })
	if version := selectItem(m.random, tiered); version != nil && m.random.IntN(2) == 0 {
		isStarted, err := m.Restore(m.t.Context(), &catalog.RestoreRequest{Target: newTarget(version.key), Version: version.getSelector(), Days: 1})
		require.NoError(m.t, err)
		require.Equal(m.t, !version.isRestored, isStarted)
		version.isRestored = true
		time.Sleep(settleDuration)
		return
	}
	withRules := m.bucket
	withRules.Lifecycle = m.rules
	m.PutBucket(withRules)
	time.Sleep(settleDuration)
	m.PutBucket(m.bucket)
	for _, version := range m.listVersions() {
		version.isTiered = version.isTiered || slices.Contains(version.tags, coldTags[0])
	}
}

func (m *model) checkRemoteObjectCount() {
	time.Sleep(settleDuration)
	tiered := slices.DeleteFunc(m.listVersions(), func(version *modelVersion) bool { return !version.isTiered })
	require.Len(m.t, m.remote.ListKeys(), len(tiered))
}
