package simulation

import (
	"syscall"
	"time"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

// maxClientDelay keeps a slow client above the least rate that a server accepts.
const maxClientDelay = 2 * time.Second

// listResourceFaults returns the faults in which something runs out or stops answering. None loses
// data, and the cluster must recover from each without a restart.
func listResourceFaults() []fault {
	return []fault{
		{name: "full device", inject: func(c *cluster, s *server) { c.fillDevices(s) }},
		{name: "full pool", inject: func(c *cluster, s *server) { c.fillDevices(c.getPoolServers(s.pool)...) }},
		{name: "nearly full pool", inject: func(c *cluster, s *server) {
			c.setPoolFill(s.pool, 0.95+0.045*c.random.Float64())
		}},
		{name: "hung device", inject: (*cluster).hangDevices},
		{name: "descriptor exhaustion", inject: (*cluster).exhaustDescriptors},
		{name: "hung tier", inject: func(c *cluster, _ *server) { c.tierHang.close() }},
		{name: "slow clients", inject: func(c *cluster, s *server) {
			s.clientDelay.Store(int64(c.drawDuration(maxClientDelay)))
		}},
	}
}

// fillDevices leaves the same devices of each server at most 1 MiB, so that the next writes meet the limit.
func (c *cluster) fillDevices(servers ...*server) {
	choice, availableBytes := c.random.Uint64(), c.random.Int64N(1<<20)>>(10*c.random.IntN(3))
	for _, s := range servers {
		devices := s.drawDevices(newRandom(choice))
		c.logf("%d bytes are left on %v of %s", availableBytes, devices, s.name)
		devices.forEach(func(device *drivetest.FS) { setAvailableBytes(device, availableBytes) })
	}
}

func (c *cluster) setPoolFill(pool string, fill float64) {
	c.logf("the disks of %s are %.1f%% full", pool, 100*fill)
	for _, s := range c.getPoolServers(pool) {
		disks := s.storage
		disks[ssdIndex] = nil
		disks.forEach(func(disk *drivetest.FS) { setAvailableBytes(disk, int64((1-fill)*deviceBytes)) })
	}
}

func (c *cluster) hangDevices(s *server) {
	devices := s.drawDevices(c.random)
	c.logf("hanging %v of %s", devices, s.name)
	s.forEachTiming(devices, func(timing *deviceTiming) { timing.hang.close() })
}

// exhaustDescriptors fails every open, or a share of them, as when idle connections hold nearly all descriptors.
func (c *cluster) exhaustDescriptors(s *server) {
	if s.hasFailedDevice {
		return
	}
	interval := int64(1 + c.random.IntN(3))
	s.forEach(func(device *drivetest.FS) {
		device.SetFaultHook(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationOpen && s.openCount.Add(1)%interval == 0 {
				return syscall.EMFILE
			}
			return nil
		})
	})
}

func (c *cluster) endResourceFaults() {
	for _, s := range c.servers {
		s.forEach(func(device *drivetest.FS) {
			device.SetCapacity(deviceBytes)
			device.SetFaultHook(nil)
		})
		s.endHangs()
		s.clientDelay.Store(0)
	}
	c.tierHang.open()
}
