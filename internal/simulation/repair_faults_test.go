package simulation

import (
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

// startLargeWrites writes bodies of several stripes. Every eighth seed adds one that
// gets an extent of its own, and that a rebuild or a move takes in several steps.
func (o *operator) startLargeWrites(seed uint64) {
	workload := o.workload
	workload.Mix, workload.TieredShare, workload.KeyCount = bench.Mix{bench.Put: 1}, 0, 0
	workload.TrafficSizes = bench.Sizes{Median: 200 << 10, Sigma: 0.5, Min: 130 << 10, Max: 1 << 20}
	o.startBurst(4*time.Millisecond, workload)
	if seed%8 == seed/8%8 { // spreads them over the layouts, which depend on seed%4
		workload.TrafficSizes = bench.Sizes{Median: 8<<20 + 1 + o.random.Int64N(1<<20)}
		o.startBurst(400*time.Microsecond, workload)
	}
}

// drawOwnerServers returns the servers of a set that owns slots, in random order.
func (c *cluster) drawOwnerServers() (servers []*server) {
	current := c.getMap()
	owner := current.GetAssignment(clustermap.Slot(c.random.IntN(clustermap.SlotCount))).Owner
	for _, member := range current.GetSet(owner).Members {
		servers = append(servers, c.getServer(current.GetNode(member.Node).Name))
	}
	c.random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	return servers
}

// interruptRepair rolls back or empties m drives of one set, and injects faults into
// that set while it rebuilds them. The cluster must have reported full health before.
func (o *operator) interruptRepair(seed uint64) {
	servers := o.drawOwnerServers()
	damaged, intact := servers[:o.parityShards], servers[o.parityShards:]
	for _, s := range damaged {
		s.oldStorage = s.cloneAfterPowerLoss(nil)
		if o.random.IntN(4) == 0 {
			s.oldStorage = s.createEmpty()
		}
	}
	o.useMemberEndpoints()
	o.startLargeWrites(seed)
	o.inFlight.Wait()
	if o.random.IntN(2) == 0 {
		o.waitUntil("all extents are closed and repaired", o.checkExtentsClosed)
	}
	for _, s := range damaged {
		o.logf("rollback to a disk of %d files: %s", len(s.oldStorage[firstDisk].ListFiles(".")), s.name)
		o.replaceDevices(s, s.oldStorage.drawDevices(o.random))
	}
	time.Sleep(100 * time.Millisecond)
	o.replaceEmptiedNodes()

	faults := slices.DeleteFunc(listFaults(), func(f fault) bool {
		return f.losesData || slices.Contains([]string{"clock jump", "tier outage", "hung tier", "slow clients"}, f.name)
	})
	for range min(1+o.random.IntN(2), len(faults)) {
		damaged[0].waitForShardAccesses(1+o.random.IntN(1<<o.random.IntN(7)), 6*time.Second)
		if o.random.IntN(4) == 0 {
			o.sendRandomCommand()
			time.Sleep(o.drawDuration(100 * time.Millisecond))
		}
		for range 1 + o.random.IntN(2) {
			next, s := faults[o.random.IntN(len(faults))], intact[o.random.IntN(len(intact))]
			if o.random.IntN(4) == 0 {
				s = damaged[0]
			}
			o.logf("%s during a repair: %s", next.name, s.name)
			next.inject(o.cluster, s)
			time.Sleep(time.Duration(o.random.Int64N(int64(5 * time.Second))))
		}
		o.endFaults()
	}
	o.inFlight.Wait()
	o.waitUntilRedundant()
	o.executeUntilApplied(control.Request{Kind: control.KindThrottle})
	o.waitForRun()
}
