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
	// siteGate is locked while clients change. There is one for each site that takes writes.
	siteGate sync.RWMutex
	clients  []*client

	mutex      sync.Mutex
	versionIDs map[string][]string // by key: acknowledged, and no delete was sent
}

func newLongHistories(w *workload) *longHistories {
	return &longHistories{lastWriteID: &w.lastWriteID, clients: []*client{w.client}, versionIDs: map[string][]string{}}
}

func (l *longHistories) setClients(clients ...*client) {
	l.siteGate.Lock()
	defer l.siteGate.Unlock()
	l.clients = clients
}

func (l *longHistories) preload(historyLength, bulkKeyCount int) error {
	if err := l.clients[0].configureBucket(historiesBucket, versioningEnabled); err != nil {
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
	c := chooseOne(l.clients...)
	o := &operation{Kind: kindDelete, Endpoint: c.chooseEndpoint(), Key: key, Versioning: versioningEnabled}
	if rand.IntN(10) > 0 {
		o.Kind, o.Sent = kindPut, version{WriteID: l.lastWriteID.Add(1), Size: 16 + rand.Int64N(500)}
	}
	if c.executeOperation(o); o.isSuccess() {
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
	c := chooseOne(l.clients...)
	c.executeListing(&operation{Kind: kindListVersions, Endpoint: c.chooseEndpoint(), Key: hotPrefix}, 1000)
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
	c := chooseOne(l.clients...)
	o := &operation{Kind: kindGet, Endpoint: c.chooseEndpoint(), Key: hotPrefix + name, Versioning: versioningEnabled}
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
		c.executeListing(o, 1000)
		return o
	}
	c.executeOperation(o)
	return o
}
