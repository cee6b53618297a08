package simulation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

const (
	deltaRoundCount, changerCount = 8, 3
	// The changers' large buckets together take two pages, and make the voters truncate their logs.
	largeBucketBytes, largeBucketCount = 800 << 10, 2
	holderCheckInterval                = 100 * time.Millisecond
)

// TestSettingsDeltas changes keys and buckets concurrently, during the faults and moves of TestSeeds.
// So nodes, voters and sets miss deltas, and restart from snapshots and from old or empty disks.
func TestSettingsDeltas(t *testing.T) { runSeeds(t, "simulation-deltas", runDeltasSeed) }

func runDeltasSeed(t *testing.T, seed uint64, logger *slog.Logger) {
	ctx, cancel := context.WithCancel(t.Context())
	o := &operator{cluster: newCluster(ctx, t, seed, logger)}
	defer o.shutDown(cancel)
	o.createCluster(seed)
	holders := &holderChecker{cluster: o.cluster, contents: map[holderVersion]string{}, checked: map[string]*settings.Settings{}}
	changeContext, stopChanges := context.WithCancel(ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopChanges()
	var changers []*settingsChanger
	for index := range changerCount {
		changer := &settingsChanger{cluster: o.cluster, random: rand.New(rand.NewPCG(seed, uint64(1+index))),
			name: fmt.Sprint("changer-", index), acknowledgedKeys: map[string]bool{}}
		changers = append(changers, changer)
		o.waitUntil("the changer's bucket exists", func() error {
			if err := o.getAgent().CreateBucket(ctx, clustermap.Bucket{Name: changer.name}); !errors.Is(err, control.ErrBucketExists) {
				return err
			}
			return nil
		})
		workers.Go(func() { changer.changeSettings(changeContext) })
	}
	workers.Go(func() {
		for ; changeContext.Err() == nil; time.Sleep(holderCheckInterval) {
			holders.checkHolders()
		}
	})
	o.injectFaults(deltaRoundCount)
	stopChanges()
	workers.Wait()
	o.inFlight.Wait()

	o.waitUntilRedundant()
	o.executeUntilApplied(control.Request{Kind: control.KindThrottle})
	o.waitUntil("every holder has the last revision", func() error {
		if revisions := holders.checkHolders(); len(revisions) > 1 {
			return fmt.Errorf("the holders have the versions %v", revisions)
		}
		return nil
	})
	final := o.getAgent().GetSettings()
	for _, changer := range changers {
		changer.requireAcknowledgedChanges(final)
	}
	o.waitForRun()
	o.scrubSets()           // A shard with a flipped bit is repaired before m more nodes may fail.
	time.Sleep(time.Second) // Followers verify their tables in the background.
	o.waitUntilRedundant()
	o.logf("passed with revision %d and %d bytes of settings: %s", final.Revision, final.CountBytes(), o.auditWithoutRedundancy())
}

// settingsChanger changes its own keys and its own bucket, one command at a time.
type settingsChanger struct {
	cluster *cluster
	random  *rand.Rand
	name    string
	// acknowledgedKeys says whether each key must exist. It lacks those whose last command has an unknown outcome.
	acknowledgedKeys map[string]bool
	validKeyIDs      []string
	// acknowledgedUpdate is a lower bound of the counter that each update of the bucket increments.
	acknowledgedUpdate int
}

func (c *settingsChanger) changeSettings(ctx context.Context) {
	for number := 0; ctx.Err() == nil; number++ {
		if c.random.IntN(3) == 0 { // The others follow at once, so that one delta spans several.
			time.Sleep(time.Duration(c.random.Int64N(int64(2 * time.Second))))
		}
		p := c.cluster.servers[c.random.IntN(len(c.cluster.servers))].process.Load()
		if p == nil || p.GetServices() == nil {
			time.Sleep(holderCheckInterval)
			continue
		}
		commandContext, cancel := context.WithTimeout(ctx, 3*time.Second)
		c.sendCommand(commandContext, p.GetAgent(), fmt.Sprint(c.name, "-", number))
		cancel()
	}
}

func (c *settingsChanger) sendCommand(ctx context.Context, agent *control.Agent, id string) {
	isApplied := func(request control.Request) bool {
		request.ID = id
		outcome, err := agent.Execute(ctx, request)
		return err == nil && outcome.State == control.OperationApplied
	}
	switch choice := c.random.IntN(3); {
	case choice == 0:
		c.updateBucket(ctx, agent)
	case choice == 1 && len(c.validKeyIDs) > 0:
		keyID := c.validKeyIDs[0]
		c.validKeyIDs = c.validKeyIDs[1:]
		delete(c.acknowledgedKeys, keyID)
		if isApplied(control.Request{Kind: control.KindKeyRevoke, Name: keyID}) {
			c.acknowledgedKeys[keyID] = false
		}
	case isApplied(control.Request{Kind: control.KindKeyCreate, Key: clustermap.AccessKey{ID: id, Secret: secretKey, Permission: clustermap.PermissionAppend}}):
		c.acknowledgedKeys[id], c.validKeyIDs = true, append(c.validKeyIDs, id)
	}
}

// updateBucket counts in a field that the sets hold. Each of the first updates also creates a large bucket.
func (c *settingsChanger) updateBucket(ctx context.Context, agent *control.Agent) {
	if c.acknowledgedUpdate < largeBucketCount {
		bucket := settingstest.NewLargeBucket(1, largeBucketBytes)
		bucket.Name = fmt.Sprint(c.name, "-large-", c.acknowledgedUpdate)
		_ = agent.CreateBucket(ctx, bucket) // The holders are compared whether or not it exists.
	}
	var number int
	if agent.UpdateBucket(ctx, c.name, func(bucket *clustermap.Bucket) error {
		bucket.ObjectLock.DefaultDays++
		number = bucket.ObjectLock.DefaultDays
		return nil
	}) == nil {
		if number <= c.acknowledgedUpdate {
			c.cluster.test.Errorf("update %d of bucket %s follows the acknowledged update %d", number, c.name, c.acknowledgedUpdate)
		}
		c.acknowledgedUpdate = number
	}
}

func (c *settingsChanger) requireAcknowledgedChanges(final *settings.Settings) {
	require.GreaterOrEqual(c.cluster.test, final.GetBucket(c.name).ObjectLock.DefaultDays, c.acknowledgedUpdate)
	for id, isValid := range c.acknowledgedKeys {
		require.Equal(c.cluster.test, isValid, final.HasKey(id), "the acknowledged command for key %s is lost", id)
	}
}

// holderChecker checks that all holders of one version have the same entries.
type holderChecker struct {
	cluster  *cluster
	contents map[holderVersion]string
	checked  map[string]*settings.Settings // by holder
}

type holderVersion struct {
	settings.Version
	isSetPart bool
}

// checkHolders returns the versions of the running members, and of their replicas of live sets.
func (h *holderChecker) checkHolders() (versions []settings.Version) {
	for _, s := range h.cluster.servers {
		p := s.process.Load()
		if p == nil || p.GetServices() == nil {
			continue
		}
		m := p.GetAgent().GetMap()
		if !m.IsMember(p.GetAgent().GetNodeID()) {
			continue
		}
		versions = append(versions, h.checkHolder(s.name, p.GetAgent().GetSettings(), false))
		for _, id := range m.ListLiveSets() {
			if set := p.GetServices().CatalogServer.GetSet(id); set != nil && slices.Contains(catalog.GetVoters(m, id), p.GetAgent().GetNodeID()) {
				versions = append(versions, h.checkHolder(fmt.Sprintf("set %d on %s", id, s.name), set.GetTestHooks().GetSettings(), true))
			}
		}
	}
	return slices.Compact(versions)
}

func (h *holderChecker) checkHolder(holder string, held *settings.Settings, isSet bool) settings.Version {
	if h.checked[holder] == held {
		return held.Version
	}
	h.checked[holder] = held
	setPart, err := json.Marshal(held.BuildSetDocument())
	require.NoError(h.cluster.test, err)
	h.compareContent(holder, holderVersion{held.Version, true}, string(setPart))
	if !isSet {
		var content strings.Builder
		for name := range held.ListBuckets() {
			fmt.Fprintln(&content, name, settings.Buckets.GetRevision(held, name))
		}
		h.compareContent(holder, holderVersion{held.Version, false}, fmt.Sprint(&content, settings.Keys.Count(held), held.CountBytes()))
	}
	return held.Version
}

func (h *holderChecker) compareContent(holder string, version holderVersion, content string) {
	expected, isKnown := h.contents[version]
	if !isKnown {
		h.contents[version] = content
	} else if expected != content && !h.cluster.test.Failed() {
		h.cluster.test.Errorf("%s has other settings at revision %d than another holder:\n%s\n%s", holder, version.Revision, content, expected)
	}
}
