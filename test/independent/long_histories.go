package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
)

const (
	historiesBucket = "histories"
	hotPrefix       = historiesBucket + "/hot/"
	bulkPrefix      = historiesBucket + "/bulk/"
)

// deletionOrders names the hot keys. Each returns the index of the next version to delete, where 0 is the oldest.
// Deleting the newest makes a read of a moving key skip ever more tombstones.
var deletionOrders = map[string]func(count int) int{
	"newest": func(count int) int { return count - 1 },
	"oldest": func(int) int { return 0 },
	"random": rand.IntN,
}

func hasLongHistory(key string) bool { return strings.HasPrefix(key, historiesBucket+"/") }

// longHistories sends many concurrent requests to a few keys with very many versions, and holds many small keys.
type longHistories struct {
	lastWriteID *atomic.Uint64
	// siteGate is locked while client, which is that of the primary site, changes.
	siteGate sync.RWMutex
	client   *client

	mutex      sync.Mutex
	versionIDs map[string][]string // by key: acknowledged, and no delete was sent
}

func newLongHistories(w *workload) *longHistories {
	return &longHistories{lastWriteID: &w.lastWriteID, client: w.client, versionIDs: map[string][]string{}}
}

func (l *longHistories) preload(historyLength, bulkKeyCount int) error {
	if err := l.client.configureBucket(historiesBucket, versioningEnabled); err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(192)
	for index := range max(historyLength, bulkKeyCount) {
		for name := range deletionOrders {
			if index < historyLength {
				group.Go(func() error { l.addVersion(hotPrefix + name); return nil })
			}
		}
		if index < bulkKeyCount {
			group.Go(func() error { l.addVersion(fmt.Sprintf("%s%07d", bulkPrefix, index)); return nil })
		}
	}
	l.listHotKeys()
	return group.Wait()
}

// addVersion writes a small version or, one time in ten, a marker.
func (l *longHistories) addVersion(key string) *operation {
	o := &operation{Kind: kindDelete, Endpoint: l.client.chooseEndpoint(), Key: key, Versioning: versioningEnabled}
	if rand.IntN(10) > 0 {
		o.Kind, o.Sent = kindPut, version{WriteID: l.lastWriteID.Add(1), Size: 16 + rand.Int64N(500)}
	}
	if l.client.executeOperation(o); o.isSuccess() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.versionIDs[key] = append(l.versionIDs[key], o.Received.ID)
	}
	return o
}

// chooseVersionID returns an empty ID if key has no version.
func (l *longHistories) chooseVersionID(key string, chooseIndex func(count int) int, shouldForget bool) string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ids := l.versionIDs[key]
	if len(ids) == 0 {
		return ""
	}
	index := chooseIndex(len(ids))
	id := ids[index]
	if shouldForget {
		l.versionIDs[key] = slices.Delete(ids, index, index+1)
	}
	return id
}

func (l *longHistories) listHotKeys() {
	l.siteGate.RLock()
	defer l.siteGate.RUnlock()
	l.client.executeListing(&operation{Kind: kindListVersions, Endpoint: l.client.chooseEndpoint(), Key: hotPrefix}, 1000)
}

func (l *longHistories) runLoad(ctx context.Context, operationsPerSecond int) {
	const workersPerKey, listingInterval = 24, 20 * time.Second
	var workers sync.WaitGroup
	limiter := rate.NewLimiter(rate.Limit(operationsPerSecond), workersPerKey)
	for name, chooseIndex := range deletionOrders {
		for range workersPerKey {
			workers.Go(func() {
				for limiter.Wait(ctx) == nil {
					if l.sendOperation(name, chooseIndex).isUnknown() {
						time.Sleep(errorBackoff)
					}
				}
			})
		}
	}
	for limiter := rate.NewLimiter(rate.Every(listingInterval), 1); limiter.Wait(ctx) == nil; {
		l.listHotKeys()
	}
	workers.Wait()
}

func (l *longHistories) sendOperation(name string, chooseIndex func(count int) int) *operation {
	l.siteGate.RLock()
	defer l.siteGate.RUnlock()
	o := &operation{Kind: kindGet, Endpoint: l.client.chooseEndpoint(), Key: hotPrefix + name, Versioning: versioningEnabled}
	// The key "newest" shrinks for ten seconds, and then grows for five.
	writePercentage := 30
	if name == "newest" {
		writePercentage = map[bool]int{true: 0, false: 45}[time.Now().Unix()%15 < 10]
	}
	switch draw := rand.IntN(100); {
	case draw < writePercentage:
		return l.addVersion(o.Key)
	case draw < 55:
		if o.VersionID = l.chooseVersionID(o.Key, chooseIndex, true); o.VersionID != "" {
			o.Kind = kindDeleteVersion
		}
	case draw < 70:
		o.VersionID = l.chooseVersionID(o.Key, chooseIndex, false)
	case draw < 73:
		o.Kind, o.Key = kindListLatest, hotPrefix
		l.client.executeListing(o, 1000)
		return o
	}
	l.client.executeOperation(o)
	return o
}
