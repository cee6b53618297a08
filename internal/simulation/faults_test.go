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

const diskBytes = 1 << 40

// fault is one kind of failure. It lasts until endFaults, unless it says otherwise.
type fault struct {
	name string
	// losesData restricts the fault to a fixed choice of as many servers as a set has parity shards.
	losesData bool
	inject    func(c *cluster, s *server)
}

func listFaults() []fault {
	return []fault{
		{"crash", false, func(c *cluster, s *server) { c.crash(s) }},
		{"crash and restart", false, func(c *cluster, s *server) { c.restart(s) }},
		{"graceful restart", false, (*cluster).restartGracefully},
		{"power loss of the pool", false, func(c *cluster, s *server) { c.restart(c.getPoolServers(s.pool)...) }},
		{"power loss of all", false, func(c *cluster, _ *server) { c.restart(c.servers...) }},
		{"pause", false, (*cluster).pause},
		{"partition", false, func(c *cluster, s *server) { c.partition(s, true) }},
		{"one-way partition", false, func(c *cluster, s *server) { c.partition(s, false) }},
		{"connection reset", false, func(c *cluster, s *server) { c.network.ResetConnections(s.getAddress()) }},
		{"delay and duplication", false, func(c *cluster, _ *server) {
			c.network.SetConditions(rpctest.Conditions{Delay: normalLinkDelay, Jitter: c.drawDuration(200 * time.Millisecond), DuplicateMessages: 0.1})
		}},
		{"clock jump", false, func(c *cluster, s *server) {
			s.clockOffset.Store(c.random.Int64N(int64(2*maxClockOffset)) - int64(maxClockOffset))
			c.logf("the clock of %s is off by %v", s.name, time.Duration(s.clockOffset.Load()))
		}},
		{"slow disk", false, func(c *cluster, s *server) { s.syncDelay.Store(int64(c.drawDuration(4 * time.Second))) }},
		{"I/O errors", false, func(c *cluster, s *server) {
			s.hasFailedDisk = true
			s.disk.FailOperations([]drivetest.Operation{
				drivetest.OperationRead, drivetest.OperationWrite, drivetest.OperationSync, drivetest.OperationMetadata,
			}[c.random.IntN(4)])
		}},
		{"full disk", false, func(_ *cluster, s *server) { s.disk.SetCapacity(1) }},
		{"tier outage", false, func(c *cluster, _ *server) { c.tier.IsDown.Store(true) }},
		{"disk image", true, func(_ *cluster, s *server) { s.oldDisk = s.disk.CrashClone(nil) }},
		{"disk rollback", true, func(c *cluster, s *server) { c.replaceDisk(s, s.oldDisk.CrashClone(nil)) }},
		{"empty disk", true, func(c *cluster, s *server) {
			s.oldDisk = drivetest.NewFS()
			c.replaceDisk(s, drivetest.NewFS())
		}},
		{"bit flips", true, (*cluster).flipBits},
	}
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

func (c *cluster) replaceDisk(s *server, disk *drivetest.FS) {
	c.crash(s)
	s.disk = disk
	c.start(s)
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
			if c.network.Block(from, to); isSymmetric {
				c.network.Block(to, from)
			}
		}
	}
}

// flipBits damages files in subdirectories. The root holds the drive's identity, whose loss equals an empty disk.
func (c *cluster) flipBits(s *server) {
	names := slices.DeleteFunc(s.disk.ListFiles("."), func(name string) bool { return !strings.Contains(name, "/") })
	s.hasFlippedBits, c.lastFlipTime = true, time.Now()
	for range 8 {
		if index, offset := c.random.Int(), c.random.Int64(); len(names) > 0 {
			c.logf("flipping a bit in %s", names[index%len(names)])
			s.disk.FlipBit(names[index%len(names)], offset)
		}
	}
}

func (c *cluster) endFaults() {
	c.logf("ending all faults")
	for _, s := range c.servers {
		if s.syncDelay.Store(int64(c.syncDelay)); s.hasFailedDisk {
			c.crash(s)
			s.hasFailedDisk = false
		}
		s.outageID.Store(0)
		s.disk.SetCapacity(diskBytes)
	}
	c.network.Heal()
	c.network.SetConditions(rpctest.Conditions{Delay: normalLinkDelay})
	c.tier.IsDown.Store(false)
	c.start(c.servers...)
}

// injectFaults runs rounds of overlapping commands and faults. Each seed uses a
// few kinds of fault, so that no kind masks the others in every seed.
func (o *operator) injectFaults(roundCount int) {
	faults, random := listFaults(), o.random
	random.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
	faults = faults[:2+random.IntN(6)]
	damageable := random.Perm(len(o.servers))[:o.parityShards]
	for _, index := range damageable {
		o.servers[index].oldDisk = o.servers[index].disk.CrashClone(nil)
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
			if random.IntN(2) == 0 {
				s.waitForSync()
			}
			o.logf("%s: %s", next.name, s.name)
			if next.inject(o.cluster, s); random.IntN(3) == 0 {
				o.sendRandomCommand()
			}
		}
		time.Sleep(o.drawDuration(8*time.Second) + o.drawDuration(8*time.Second))
		o.probeDeposedLeaders()
		o.endFaults()
		time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
		o.replaceEmptiedNodes()
		o.sendLateRequests(lateRequestsPerRound)
	}
}
