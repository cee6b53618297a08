package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/migration"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// maxRelocatedBodies of one partition go into each extent of a relocator.
const maxRelocatedBodies = 24

// TestMovesByPosition gives a few hundred versions the paths of a partition of millions: record lists, read ranges,
// split bodies and saved copies. Meanwhile bodies are relocated, as by a compaction that began before the run.
func TestMovesByPosition(t *testing.T) {
	runSeeds(t, "simulation-position", func(t *testing.T, seed uint64, logger *slog.Logger) {
		ctx, cancel := context.WithCancel(t.Context())
		o := &operator{cluster: newCluster(ctx, t, seed, logger)}
		defer o.shutDown(cancel)
		o.migrationLimits = drawMigrationLimits(o.random, seed)
		o.createCluster(seed)
		o.network.SetRequestObserver(o.requests.record)
		o.storeDenseRanges()

		relocatorContext, stopRelocators := context.WithCancel(ctx)
		var relocators sync.WaitGroup
		defer relocators.Wait()
		defer stopRelocators()
		for range 3 {
			random := newRandom(o.random.Uint64())
			relocators.Go(func() { o.runRelocator(relocatorContext, random) })
		}
		traffic := o.session.StartTraffic(ctx, bench.TrafficOptions{Rate: requestsPerSecond})
		defer traffic.Stop()
		o.stopRunWithSavedCopies()
		o.executeUntilApplied(control.Request{Kind: control.KindRebalanceStart})
		o.injectFaults(2)
		o.stopTraffic(traffic)
		o.inFlight.Wait()
		o.waitUntilRedundant()
		time.AfterFunc(30*time.Second, stopRelocators)
		o.waitForRun()
		stopRelocators()
		relocators.Wait()

		o.executeUntilApplied(control.Request{Kind: control.KindThrottle})
		o.scrubSets()
		time.Sleep(time.Second) // followers verify their tables in the background
		o.waitUntilRedundant()
		o.finishMoves(seed)
		o.sendLateRequests(finalLateRequests)
		o.checkCommands()
		o.waitUntil("no copy is saved", o.checkNoSavedCopies)
		for _, s := range o.servers { // A transition intent expires by the wall clock.
			s.clockOffset.Store(int64(maxClockOffset))
		}
		o.waitUntilNothingIsLeaked()
		o.auditWithoutRedundancy()
	})
}

// drawMigrationLimits makes every range dense or, for every third seed, one of large bodies.
func drawMigrationLimits(random *rand.Rand, seed uint64) migration.Limits {
	limits := migration.Limits{
		BatchShardBytes: 8 << 10 << random.IntN(4), PartBytes: 16 << 10, LargeBodyBytes: 1 << 30,
		ScanBytes: 2 << 10 << (3 * random.IntN(3)), DenseRecords: 1, StageRecords: 4 << (seed % 7),
	}
	if seed%3 == 2 {
		limits.LargeBodyBytes = 1
	}
	return limits
}

// storeDenseRanges adds about 25 versions to each of a few keys, and closes their extents, which completes the record lists.
func (o *operator) storeDenseRanges() {
	workload := o.workload
	workload.Mix, workload.KeyCount = bench.Mix{bench.Put: 9, bench.DeleteVersion: 1}, 8
	o.startBurst(100*time.Millisecond, workload)
	o.inFlight.Wait()
	o.waitUntil("all extents are closed and repaired", o.checkExtentsClosed)
	o.executeUntilApplied(control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 50_000}})
}

// stopRunWithSavedCopies stops a rebalance while a target has a saved copy, or after ten seconds.
func (o *operator) stopRunWithSavedCopies() {
	o.executeUntilApplied(control.Request{Kind: control.KindRebalanceStart})
	for start := time.Now(); o.checkNoSavedCopies() == nil && time.Since(start) < 10*time.Second; {
		time.Sleep(10 * time.Millisecond)
	}
	_ = o.execute(control.Request{Kind: control.KindRebalanceStop}) // It is refused if the run has ended.
	o.waitForRun()
	o.sendLateRequests(lateRequestsPerRound)
	o.waitUntil("no copy is saved", o.checkNoSavedCopies)
}

func (c *cluster) checkNoSavedCopies() error {
	current := c.getMap()
	for _, id := range current.ListLiveSets() {
		replicas, _ := c.listReplicas(current, id) // A server that is down is checked later.
		for _, replica := range replicas {
			if count, err := replica.GetTestHooks().CountSavedCopies(); err != nil || count > 0 {
				return fmt.Errorf("set %d keeps %d keys of saved copies: %w", id, count, err)
			}
		}
	}
	return nil
}

// runRelocator rewrites bodies of random sets until ctx ends.
func (c *cluster) runRelocator(ctx context.Context, random *rand.Rand) {
	for wait.Sleep(ctx, time.Duration(random.Int64N(int64(time.Second)))) == nil {
		p := c.servers[random.IntN(len(c.servers))].process.Load()
		if p == nil || p.GetServices() == nil {
			continue
		}
		for _, id := range p.GetAgent().GetMap().ListLiveSets() {
			if set := p.GetServices().CatalogServer.GetSet(id); set != nil && set.Group().IsLeader() {
				rewriteContext, cancel := context.WithTimeout(ctx, 20*time.Second)
				_ = relocateBodies(rewriteContext, set, p.GetServices().Extents, random) // A fault may end it at any step.
				cancel()
			}
		}
	}
}

// drawBodies returns the bodies of neighbouring records, preferably of sealed slots.
func drawBodies(set *catalogserver.Set, random *rand.Rand) (relocations []catalog.Relocation, err error) {
	states := slices.DeleteFunc(slices.Clone(set.GetSlotStates()), func(state catalog.SlotState) bool { return set.CountBytes(state.Slots) == 0 })
	isOwned := func(state catalog.SlotState) bool { return state.Status != catalog.SlotSealed }
	if sealed := slices.DeleteFunc(slices.Clone(states), isOwned); len(sealed) > 0 {
		states = sealed
	}
	if len(states) == 0 {
		return nil, nil
	}
	err = set.ScanRecords(states[random.IntN(len(states))].Slots, nil, func(key record.Key, value record.Value) bool {
		if value.HasLocation() && value.StoredSize() <= 200<<10 {
			relocations = append(relocations, catalog.Relocation{Key: slices.Clone(key), Old: value.Location()})
		}
		return true
	})
	if len(relocations) == 0 {
		return nil, err
	}
	partition := relocations[random.IntN(len(relocations))].Key.Partition()
	relocations = slices.DeleteFunc(relocations, func(r catalog.Relocation) bool { return r.Key.Partition() != partition })
	return relocations[:min(len(relocations), maxRelocatedBodies)], err
}

// relocateBodies copies bodies to a new extent, and relocates their records one by one. A third of them get
// two ranges, which lie apart. Half of the extents have no record list.
func relocateBodies(ctx context.Context, set *catalogserver.Set, extents *extent.Client, random *rand.Rand) error {
	relocations, err := drawBodies(set, random)
	if len(relocations) == 0 {
		return err
	}
	writer := extents.NewWriter(ctx, set.ID(), relocations[0].Key.Partition().Slots(), 0)
	defer writer.Close()
	var heads, tails []byte
	headEnds, tailEnds, isListed := []int64{0}, []int64{0}, random.IntN(2) == 0
	for _, relocation := range relocations {
		body, err := extents.ReadBody(ctx, set.ID(), relocation.Old)
		if err != nil {
			return err
		}
		headBytes := len(body) / (1 + random.IntN(3)/2)
		heads, tails = append(heads, body[:headBytes]...), append(tails, body[headBytes:]...)
		headEnds, tailEnds = append(headEnds, int64(len(heads))), append(tailEnds, int64(len(tails)))
		if isListed {
			writer.AddRecordHint(extent.RecordHint{Bucket: relocation.Key.Bucket(), Key: relocation.Key.ObjectKey()})
		}
	}
	if _, err := writer.Write(slices.Concat(heads, tails)); err != nil {
		return err
	}
	written, err := writer.Finish()
	if err == nil {
		err = writer.Verify()
	}
	for _, index := range random.Perm(len(relocations)) {
		if err != nil {
			break
		}
		relocation := relocations[index]
		relocation.New = written.Slice(headEnds[index], headEnds[index+1]-headEnds[index])
		relocation.New = written.AppendSlice(relocation.New, int64(len(heads))+tailEnds[index], tailEnds[index+1]-tailEnds[index])
		if _, err = set.Relocate(ctx, []catalog.Relocation{relocation}); err == nil {
			err = wait.Sleep(ctx, time.Duration(random.Int64N(int64(200*time.Millisecond))))
		}
	}
	return err
}

func listPositionMutations() []mutation {
	const wrongBody = `the audit found discrepancies.*body|the audit could not read everything|without the members in mask \d+|get\S*: "HTTP 500`
	return []mutation{
		{"relocated body counts as copied", []edit{
			{"migration", `return copyOffset, body == expected`, "return copyOffset, copyOffset+expected.Length <= c.Location.Size()"},
		}, wrongBody},
		{"stop keeps saved copies", []edit{insertAtStart("catalog/statemachine", "applyContext", "dropCopiesOfEndedRun", "return")},
			`keeps \d+ keys of saved copies`},
		{"copy is saved although it differs", []edit{{"migration", `cmp\.Or\(c\.mismatch, failure\)`, "cmp.Or(failure)"}},
			wrongBody + `|UnrecoverableExtents:\[\d+|lack more shards than the parity covers`},
		{"segment of a read range has another offset", []edit{
			{"migration", `Ranges: location\.Slice\(span\.offset, `, "Ranges: location.Slice(0, "},
			{"migration", `m\.moveFailures\[0\] = checkBodyCRC\(value, crc\)`, "_ = crc"},
		}, wrongBody},
	}
}
