package simulation

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// maxClockOffset is below the skew at which S3 signatures are refused.
const maxClockOffset = 5 * time.Minute

// One round in longRoundInterval outlasts the timeouts after which a device, a tier or a request counts as hung,
// and after which a voter is replaced.
const longRoundInterval, longRoundDuration = 12, 45 * time.Second

// fault is one kind of failure. It lasts until endFaults, unless it says otherwise.
type fault struct {
	name string
	// losesData restricts the fault to a fixed choice of as many servers as a set has parity shards.
	losesData bool
	inject    func(c *cluster, s *server)
}

func listMachineFaults() []fault {
	return []fault{
		{name: "crash", inject: func(c *cluster, s *server) { c.crash(s) }},
		{name: "crash and restart", inject: func(c *cluster, s *server) { c.restart(s) }},
		{name: "graceful restart", inject: (*cluster).restartGracefully},
		{name: "power loss of the pool", inject: func(c *cluster, s *server) { c.restart(c.getPoolServers(s.pool)...) }},
		{name: "power loss of all", inject: func(c *cluster, _ *server) { c.restart(c.servers...) }},
		{name: "pause", inject: (*cluster).pause},
		{name: "partition", inject: func(c *cluster, s *server) { c.partition(s, true) }},
		{name: "one-way partition", inject: func(c *cluster, s *server) { c.partition(s, false) }},
		{name: "connection reset", inject: func(c *cluster, s *server) { c.network.ResetConnections(s.getAddress()) }},
		{name: "delay and duplication", inject: func(c *cluster, _ *server) {
			c.network.SetConditions(
				rpctest.Conditions{Delay: normalLinkDelay, Jitter: c.drawDuration(200 * time.Millisecond), DuplicateMessages: 0.1})
		}},
		{name: "clock jump", inject: func(c *cluster, s *server) {
			s.clockOffset.Store(c.random.Int64N(int64(2*maxClockOffset)) - int64(maxClockOffset))
			c.logf("the clock of %s is off by %v", s.name, time.Duration(s.clockOffset.Load()))
		}},
		{name: "slow device", inject: (*cluster).slowDevices},
		{name: "I/O errors", inject: (*cluster).failDevices},
		{name: "tier outage", inject: func(c *cluster, _ *server) { c.tier.IsDown.Store(true) }},
		{name: "image", losesData: true, inject: func(_ *cluster, s *server) { s.oldStorage = s.cloneAfterPowerLoss(nil) }},
		{name: "rollback", losesData: true, inject: func(c *cluster, s *server) {
			c.replaceDevices(s, s.oldStorage.cloneAfterPowerLoss(nil).drawDevices(c.random))
		}},
		{name: "empty device", losesData: true, inject: (*cluster).emptyDevices},
		{name: "bit flips", losesData: true, inject: (*cluster).flipBits},
	}
}

// listFaults returns the faults that -faults names, or else all.
func listFaults() []fault {
	return slices.DeleteFunc(append(listMachineFaults(), listResourceFaults()...), func(f fault) bool {
		return *faultsFlag != "" && !slices.Contains(strings.Split(*faultsFlag, ","), f.name)
	})
}

// drawDuration returns a duration up to limit, spread over three orders of magnitude.
func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1 + c.random.Int64N(int64(limit)>>c.random.IntN(10)))
}

func (c *cluster) pause(s *server) {
	c.network.Pause(s.getAddress())
	c.beginOutage(s)
}

func (c *cluster) restart(servers ...*server) {
	c.crash(servers...)
	c.start(servers...)
}

func (c *cluster) restartGracefully(s *server) {
	if p := s.process.Load(); p != nil {
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		p.Resign(ctx)
	}
	c.restart(s)
}

// replaceDevices restarts s with those devices of replacement that are not nil.
func (c *cluster) replaceDevices(s *server, replacement storage) {
	c.logf("replacing %v of %s", replacement, s.name)
	c.crash(s)
	s.storage = s.replace(replacement)
	c.start(s)
}

// emptyDevices also discards the images of the lost devices, to which nothing can roll back.
func (c *cluster) emptyDevices(s *server) {
	empty := s.createEmpty().drawDevices(c.random)
	s.oldStorage = s.oldStorage.replace(empty).cloneAfterPowerLoss(nil)
	c.replaceDevices(s, empty)
}

func (c *cluster) slowDevices(s *server) {
	devices, delay := s.drawDevices(c.random), c.drawDuration(4*time.Second)
	c.logf("a sync takes %v on %v of %s", delay, devices, s.name)
	s.forEachTiming(devices, func(timing *deviceTiming) { timing.syncDelay.Store(int64(delay)) })
}

func (c *cluster) failDevices(s *server) {
	operations := []drivetest.Operation{
		drivetest.OperationRead, drivetest.OperationWrite, drivetest.OperationSync, drivetest.OperationMetadata,
	}
	devices, operation := s.drawDevices(c.random), operations[c.random.IntN(len(operations))]
	c.logf("each %s fails on %v of %s", operation, devices, s.name)
	s.hasFailedDevice = true
	devices.forEach(func(device *drivetest.FS) { device.FailOperations(operation) })
}

// partition separates s, and a random share of the others, from the rest.
func (c *cluster) partition(s *server, isSymmetric bool) {
	var left, right []string
	share := c.random.Float64() / 2
	for _, other := range c.servers {
		if c.random.Float64() < share || other == s {
			left = append(left, other.getAddress())
		} else {
			right = append(right, other.getAddress())
		}
	}
	if c.random.IntN(2) == 0 {
		left, right = right, left
	}
	c.logf("blocking from %v to %v", left, right)
	for _, from := range left {
		for _, to := range right {
			c.network.Block(from, to)
			if isSymmetric {
				c.network.Block(to, from)
			}
		}
	}
}

// flipBits damages files in subdirectories. The root holds the drive's identity, whose loss equals an empty disk.
func (c *cluster) flipBits(s *server) {
	devices := s.listDevices()
	device := devices[c.random.IntN(6)%len(devices)]
	names := slices.DeleteFunc(device.ListFiles("."), func(name string) bool { return !strings.Contains(name, "/") })
	s.hasFlippedBits, c.lastFlipTime = true, time.Now()
	for range 8 {
		if index, offset := c.random.Int(), c.random.Int64(); len(names) > 0 {
			c.logf("flipping a bit in %s", names[index%len(names)])
			device.FlipBit(names[index%len(names)], offset)
		}
	}
}

func (c *cluster) endFaults() {
	c.logf("ending all faults")
	for _, s := range c.servers {
		s.setSyncDelay(c.syncDelay)
		if s.hasFailedDevice {
			c.crash(s)
			s.hasFailedDevice = false
		}
		s.outageID.Store(0)
	}
	c.endResourceFaults()
	c.network.Heal()
	c.network.SetConditions(rpctest.Conditions{Delay: normalLinkDelay})
	c.tier.IsDown.Store(false)
	c.start(c.servers...)
}

func (c *cluster) drainStaging() {
	if entry := c.findNewestNode(0); entry != nil {
		c.logf("draining staging")
		for _, id := range entry.GetAgent().GetMap().ListLiveSets() {
			c.closeStagedExtents(id)
		}
	}
}

// injectFaults runs rounds of overlapping commands and faults. Each seed uses a
// few kinds of fault, so that no kind masks the others in every seed.
func (o *operator) injectFaults(roundCount int) {
	faults, random := listFaults(), o.random
	random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	faults = faults[:min(2+random.IntN(7), len(faults))]
	damageable := random.Perm(len(o.servers))[:o.parityShards]
	for _, index := range damageable {
		o.servers[index].oldStorage = o.servers[index].cloneAfterPowerLoss(nil)
	}
	for range roundCount {
		o.sendRandomCommand()
		for range 1 + random.IntN(4) {
			time.Sleep(o.drawDuration(3 * time.Second))
			next, s := faults[random.IntN(len(faults))], o.drawServer()
			if next.losesData {
				s = o.servers[damageable[random.IntN(len(damageable))]]
			}
			o.startBurst(5*time.Millisecond, o.workload)
			time.Sleep(time.Duration(random.Int64N(int64(4 * time.Millisecond))))
			// A seed stores too little for staging to drain by itself. It drains just before a fault, or during it.
			drainChoice := random.IntN(6)
			if drainChoice < 2 {
				o.drainStaging()
			}
			if drainChoice == 0 {
				s.waitForShardAccesses(1+random.IntN(2), time.Second)
			}
			if random.IntN(2) == 0 {
				s.waitForSync()
			}
			o.logf("%s: %s", next.name, s.name)
			next.inject(o.cluster, s)
			if random.IntN(3) == 0 {
				o.sendRandomCommand()
			}
		}
		time.Sleep(o.drawDuration(8*time.Second) + o.drawDuration(8*time.Second))
		if random.IntN(longRoundInterval) == 0 {
			time.Sleep(longRoundDuration)
		}
		o.probeDeposedLeaders()
		o.endFaults()
		time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
		o.collectGarbage()
		o.replaceEmptiedNodes()
		o.sendLateRequests(lateRequestsPerRound)
	}
}
