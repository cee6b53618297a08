package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

const (
	keysPerPrefix = 8
	// A key takes no more writes after this many unknown outcomes, each of which can double the linearizability search.
	maxUnknownWrites = 8
	errorBackoff     = 200 * time.Millisecond
	lockedBucket     = "locked"
	stageCount       = 3
)

// buckets gives each bucket's versioning state in the two preload stages and under load.
var buckets = []struct {
	name       string
	versioning [stageCount]string
}{
	{"versioned", [...]string{versioningOff, versioningEnabled, versioningEnabled}},
	{"resumed", [...]string{versioningEnabled, versioningSuspended, versioningEnabled}},
	{"suspended", [...]string{versioningOff, versioningEnabled, versioningSuspended}},
	{"unversioned", [...]string{versioningOff, versioningOff, versioningOff}},
	{lockedBucket, [...]string{versioningEnabled, versioningEnabled, versioningEnabled}},
}

// listBucketNames returns every bucket that the audit reads.
func listBucketNames() []string { return append([]string{expiringBucket}, listWorkloadBuckets()...) }

func listWorkloadBuckets() (names []string) {
	for _, bucket := range buckets {
		names = append(names, bucket.name)
	}
	return names
}

// operationMix gives the percentage of each kind of operation.
var operationMix = map[string]int{
	kindPut: 32, kindDelete: 8, kindDeleteVersion: 10, kindPutTag: 7,
	kindGetTag: 6, kindGet: 25, kindHead: 7, kindListVersions: 3, kindListLatest: 2,
}

// keyState is what the workload remembers of a key in order to choose requests. The checks do not use it.
type keyState struct {
	bucketIndex  int
	prefix, name string

	mutex        sync.Mutex
	versions     []version // acknowledged, including those deleted since
	unknownCount int
}

type workload struct {
	client      *client
	keys        []*keyState
	stage       int
	lastWriteID atomic.Uint64
	// multipartDelay precedes each multipart upload. Those are most of the bytes.
	multipartDelay time.Duration
}

func newWorkload(c *client, prefixCount int) *workload {
	w := &workload{client: c}
	for prefixIndex := range prefixCount {
		for bucketIndex, bucket := range buckets {
			prefix := fmt.Sprintf("%s/%05d/", bucket.name, prefixIndex)
			for keyIndex := range keysPerPrefix {
				w.keys = append(w.keys, &keyState{bucketIndex: bucketIndex, prefix: prefix, name: fmt.Sprint(prefix, keyIndex)})
			}
		}
	}
	return w
}

// chooseKey prefers low indexes, so that some keys get long histories.
func (w *workload) chooseKey() *keyState {
	return w.keys[int(rand.Float64()*rand.Float64()*float64(len(w.keys)))]
}

// chooseSize returns a body size. weight multiplies the share of medium and large bodies.
func chooseSize(weight int) int64 {
	switch draw := rand.IntN(10000); {
	case draw < 4*weight:
		return 8<<20 + rand.Int64N(12<<20)
	case draw < 14*weight:
		return 1<<20 + rand.Int64N(3<<20)
	case draw < 200*weight:
		return 64<<10 + rand.Int64N(256<<10)
	case draw >= 9900:
		return []int64{0, 1, 4096, 64 << 10, 64<<10 + 1}[draw%5]
	default:
		return 16 + rand.Int64N(4<<10)
	}
}

// preload creates the buckets and sends writeCount writes while it takes them through their versioning states.
func (w *workload) preload(writeCount int) error {
	if err := errors.Join(w.client.createLockedBucket(lockedBucket), w.client.createLockedBucket(expiringBucket)); err != nil {
		return err
	}
	for w.stage = 0; ; w.stage++ {
		for _, bucket := range buckets {
			if err := w.client.configureBucket(bucket.name, bucket.versioning[w.stage]); err != nil {
				return err
			}
		}
		if w.stage == stageCount-1 {
			return nil
		}
		var group errgroup.Group
		group.SetLimit(128)
		for index := range writeCount / (stageCount - 1) {
			group.Go(func() error {
				key, kind := w.chooseKey(), kindPut
				if index%6 == 0 {
					kind = kindDelete
				}
				o := w.buildOperation(key, kind, w.client.chooseEndpoint())
				if o.Kind == kindPut {
					o.Sent.Size = chooseSize(3)
				}
				if w.executeOperation(key, o); o.isUnknown() {
					return fmt.Errorf("preload %s: status %d: %s %s", o.Key, o.Status, o.Error, o.Message)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
}

// runLoad sends operations until ctx ends. Each node has workers of its own, so a stalled node does not stop the others' load.
func (w *workload) runLoad(ctx context.Context, operationsPerSecond int) {
	const workersPerNode, burstWorkerCount, burstWidth, burstLength, multipartWorkerCount, lifecycleWorkerCount = 8, 8, 4, 4, 4, 4
	const deleteWorkerCount, listingWorkerCount = 8, 3
	limiter := rate.NewLimiter(rate.Limit(operationsPerSecond), burstWidth*burstLength)
	var workers sync.WaitGroup
	startWorkers := func(workerCount, operationCount int, step func()) {
		for range workerCount {
			workers.Go(func() {
				for limiter.WaitN(ctx, operationCount) == nil {
					step()
				}
			})
		}
	}
	for index := range *w.client.endpoints.Load() {
		startWorkers(workersPerNode, 2, func() {
			key, endpoint := w.chooseKey(), w.client.getEndpoint(index)
			switch draw := rand.IntN(200); {
			case draw == 0:
				w.deleteBatch(key, endpoint)
			case draw <= 8:
				w.copyVersion(w.chooseKey(), key, endpoint)
			}
			w.executeSequence(key, endpoint, 2)
		})
	}
	startWorkers(burstWorkerCount, burstWidth*burstLength, func() { // contention: one key through several nodes at once
		var burst sync.WaitGroup
		key := w.chooseKey()
		for range burstWidth {
			burst.Go(func() { w.executeSequence(key, w.client.chooseEndpoint(), burstLength) })
		}
		burst.Wait()
	})
	startWorkers(multipartWorkerCount, 1, func() {
		time.Sleep(w.multipartDelay)
		key := w.chooseKey()
		w.executeOperation(key, w.buildOperation(key, kindMultipart, w.client.chooseEndpoint()))
	})
	startWorkers(deleteWorkerCount, 2, func() { w.raceDeletes(w.chooseKey()) })
	startWorkers(listingWorkerCount, 1, func() { w.listNeighbours(w.chooseKey()) })
	workers.Go(func() { w.uploadInParallel(ctx) })
	for index := range lifecycleWorkerCount {
		workers.Go(func() { w.writeExpiringKeys(ctx, index) })
		workers.Go(func() { w.restoreVersions(ctx) })
	}
	workers.Wait()
}

// executeSequence sends up to operationCount random operations on key, and stops at an unknown outcome.
func (w *workload) executeSequence(key *keyState, endpoint string, operationCount int) {
	for range operationCount {
		o := w.buildOperation(key, chooseKind(), endpoint)
		if w.executeOperation(key, o); o.isUnknown() {
			time.Sleep(errorBackoff)
			return
		}
	}
}

// raceDeletes deletes one version of key by its ID through two nodes at once. It prefers a marker, which only one reply may report.
func (w *workload) raceDeletes(key *keyState) {
	o := w.buildOperation(key, kindDeleteVersion, w.client.chooseEndpoint())
	key.mutex.Lock()
	for range min(len(key.versions), 3) {
		if v := chooseOne(key.versions...); v.IsMarker {
			o.VersionID = v.ID
		}
	}
	key.mutex.Unlock()
	duplicate := *o
	duplicate.Endpoint = w.client.chooseEndpoint()
	var group sync.WaitGroup
	group.Go(func() { w.executeOperation(key, o) })
	group.Go(func() { w.executeOperation(key, &duplicate) })
	group.Wait()
}

// listNeighbours lists the ten prefixes around key, so that each page merges many keys of every set.
func (w *workload) listNeighbours(key *keyState) {
	o := &operation{Kind: chooseOne(kindListVersions, kindListLatest), Endpoint: w.client.chooseEndpoint(), Key: key.prefix[:len(key.prefix)-len("0/")]}
	w.client.executeListing(o, chooseOne(20, 100, 1000))
}

// uploadInParallel sends multipart uploads whose equal parts are in flight together, and reads each while it is still staged.
func (w *workload) uploadInParallel(ctx context.Context) {
	const partCount, interval = 4, 2 * time.Second
	for limiter := rate.NewLimiter(rate.Every(interval+w.multipartDelay), 1); limiter.Wait(ctx) == nil; {
		key := w.chooseKey()
		o := w.buildOperation(key, kindMultipart, w.client.chooseEndpoint())
		if o.Kind != kindMultipart {
			continue
		}
		o.Sent.Size = (partCount-1)*partSize + 1 + rand.Int64N(partSize)
		w.client.executeMultipart(o, partCount, 0)
		if key.recordOutcome(o); o.isSuccess() {
			w.client.executeOperation(&operation{Kind: kindGet, Endpoint: w.client.chooseEndpoint(), Key: key.name, VersionID: o.Received.ID})
		}
	}
}

func chooseKind() string {
	draw := rand.IntN(100)
	for kind, percentage := range operationMix {
		if draw -= percentage; draw < 0 {
			return kind
		}
	}
	panic("operationMix sums to less than 100")
}

func (w *workload) buildOperation(key *keyState, kind, endpoint string) *operation {
	key.mutex.Lock()
	defer key.mutex.Unlock()
	o := &operation{Kind: kind, Endpoint: endpoint, Key: key.name, Versioning: buckets[key.bucketIndex].versioning[w.stage]}
	isLockable := buckets[key.bucketIndex].name == lockedBucket
	if isLockable && kind == kindPutTag {
		o.Kind = chooseOne(kindPutTag, kindPutHold, kindPutHold, kindPutRetention)
	}
	if o.isWrite() && key.unknownCount >= maxUnknownWrites {
		o.Kind = kindGet
	}
	target, newest := version{ID: nullID}, version{}
	if count := len(key.versions); count > 0 {
		target, newest = key.versions[min(rand.IntN(count+count/2), count-1)], key.versions[count-1]
	}
	switch o.Kind {
	case kindPut, kindMultipart:
		o.Sent = version{WriteID: w.lastWriteID.Add(1), Size: chooseSize(1)}
		o.Sent.HasHold, o.Sent.HasRetention = isLockable && rand.IntN(4) == 0, isLockable && rand.IntN(8) == 0
		if o.Kind == kindMultipart {
			o.Sent.Size += partSize + 1
		}
		if rand.IntN(4) == 0 {
			o.Sent.Tag = fmt.Sprint(o.Sent.WriteID)
		}
		if draw := rand.IntN(10); draw == 0 {
			o.IfNoneMatch = true
		} else if draw <= 2 {
			o.IfMatch = newest.ETag
		}
	case kindDeleteVersion, kindPutRetention, kindRestore:
		o.VersionID = target.ID
	case kindPutHold:
		o.VersionID, o.Sent.HasHold = target.ID, rand.IntN(2) == 0
	case kindGet, kindHead, kindGetTag, kindPutTag:
		if rand.IntN(2) == 0 {
			o.VersionID = target.ID
			if o.Kind == kindGet && target.ID != nullID && target.Size > 0 && rand.IntN(3) == 0 {
				o.Offset = rand.Int64N(target.Size)
			}
		}
		if o.Kind == kindPutTag {
			o.Sent.Tag = fmt.Sprint(w.lastWriteID.Add(1))
		}
	case kindListVersions, kindListLatest:
		if rand.IntN(3) == 0 {
			o.Key = key.prefix
		}
	}
	return o
}

func (w *workload) executeOperation(key *keyState, o *operation) {
	switch {
	case o.isListing():
		w.client.executeListing(o, []int{3, 20, 1000}[rand.IntN(3)])
	case o.Kind == kindMultipart:
		w.client.executeMultipart(o, 2, rand.N(6*time.Second))
	default:
		w.client.executeOperation(o)
	}
	key.recordOutcome(o)
}

func (key *keyState) recordOutcome(o *operation) {
	key.mutex.Lock()
	defer key.mutex.Unlock()
	if created, ok := o.getCreatedVersion(); ok && o.isSuccess() {
		key.versions = append(key.versions, created)
	} else if o.mayHaveApplied() && o.isUnknown() {
		key.unknownCount++
	}
}
