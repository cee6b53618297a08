package simulation

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/extent"
)

const (
	// smallJournalBytes is the capacity of each journal during an upload. An SSD has eight times that for each drive.
	smallJournalBytes = 1 << 20
	// At uploadRate, each uploadDuration sends several times that capacity to every journal.
	uploadRate     = 2
	uploadDuration = 40 * time.Second
)

// uploadWithoutParity brings the journals of the first pool, which owns the slots, to their
// steady state. It then cuts the power of m servers, and no upload may fail.
func (o *operator) uploadWithoutParity() {
	servers := o.getPoolServers(getPoolName(0))
	if servers[0].getSSD() == nil {
		return
	}
	defer shrinkJournals(servers)()
	o.random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	victims := servers[:o.parityShards]
	o.avoidEndpoints(victims)

	o.uploadBodies("with all servers")
	o.crash(victims...)
	o.uploadBodies("without parity")
	o.start(victims...)
	o.waitUntilRedundant()
	o.useMemberEndpoints()
}

// shrinkJournals gives the servers' journals smallJournalBytes, until restore is called.
func shrinkJournals(servers []*server) (restore func()) {
	// The tails of writers that have lost power stay until their leases expire. They may exceed
	// smallJournalBytes several times, which a journal of that capacity would never have admitted.
	time.Sleep(2 * extent.LeaseDuration)
	for _, s := range servers {
		s.smallSSDBytes.Store(8 * smallJournalBytes * int64(len(s.listDevices())-1))
	}
	return func() {
		for _, s := range servers {
			s.smallSSDBytes.Store(0)
		}
	}
}

func (o *operator) avoidEndpoints(victims []*server) {
	var endpoints []string
	for _, s := range o.servers {
		if !slices.Contains(victims, s) {
			endpoints = append(endpoints, s.getEndpoint())
		}
	}
	require.NoError(o.test, o.session.SetEndpoints(endpoints))
}

// runWithSmallJournals runs scenario for each seed. servers are those of the first pool, which always has SSDs.
func runWithSmallJournals(t *testing.T, logName string, scenario func(o *operator, servers []*server)) {
	runSeeds(t, logName, func(t *testing.T, seed uint64, logger *slog.Logger) {
		ctx, cancel := context.WithCancel(t.Context())
		o := &operator{cluster: newCluster(ctx, t, seed, logger)}
		defer o.shutDown(cancel)
		servers := o.getPoolServers(getPoolName(0))
		for _, s := range servers {
			s.storage[ssdIndex] = cmp.Or(s.getSSD(), newStorage(0, true).getSSD())
		}
		o.createCluster(seed)
		defer shrinkJournals(servers)()
		scenario(o, servers)
	})
}

// TestUploadsFollowACrashWithFullJournals fills the journals behind slow disks. One node dies as the disks recover,
// and no later upload may fail, although only repair can drain that node's tails.
func TestUploadsFollowACrashWithFullJournals(t *testing.T) {
	runWithSmallJournals(t, "simulation-full-journals", func(o *operator, servers []*server) {
		o.uploadBodies("with all servers")
		o.crashWithFullJournals(servers)
		o.uploadBodies("after a crash with full journals")
	})
}

// TestUploadsFollowAPowerLossWithFullJournals uploads while the journals hold only the tails of dead writers.
func TestUploadsFollowAPowerLossWithFullJournals(t *testing.T) {
	runWithSmallJournals(t, "simulation-power-loss-full-journals", func(o *operator, servers []*server) {
		burst := o.fillJournals(servers)
		o.crash(servers...)
		burst.Stop()
		o.start(servers...)
		traffic := o.startUploads(10)
		time.Sleep(12 * time.Second)
		result := traffic.Stop()
		require.NoError(o.test, result.Err(), "an upload failed after the power loss")
		require.Positive(o.test, result.RequestCount)
	})
}

func (o *operator) crashWithFullJournals(servers []*server) {
	victims := servers[o.random.IntN(len(servers)):][:1]
	o.avoidEndpoints(victims)
	burst := o.fillJournals(servers)
	o.crash(victims...)
	o.background.Go(func() { burst.Stop() }) // its uploads exceeded the disks' rate, and may get SlowDown
}

// fillJournals uploads to slow disks, and returns that traffic just after the disks have recovered.
func (o *operator) fillJournals(servers []*server) *bench.Traffic {
	setDiskDelay := func(delay time.Duration) {
		for _, s := range servers {
			disks := s.storage
			disks[ssdIndex] = nil
			s.forEachTiming(disks, func(timing *deviceTiming) { timing.syncDelay.Store(int64(delay)) })
		}
	}
	setDiskDelay(2 * time.Second)
	burst := o.startUploads(100)
	time.Sleep(4 * time.Second)
	o.waitUntil("a journal is three quarters full", func() error {
		for _, s := range servers {
			driveCount := int64(len(s.listDevices()) - 1)
			if s.process.Load().GetServices().ExtentServer.GetStagedBytes() >= driveCount*smallJournalBytes*3/4 {
				return nil
			}
		}
		return errors.New("every journal has more room")
	})
	setDiskDelay(o.syncDelay)
	return burst
}

func (o *operator) startUploads(rate float64) *bench.Traffic {
	workload := o.workload
	workload.Mix, workload.TieredShare = bench.Mix{bench.Put: 1}, 0
	workload.TrafficSizes = bench.Sizes{Median: 40 << 10, Sigma: 0.7, Min: 1, Max: 128 << 10}
	return o.session.StartTraffic(o.ctx, bench.TrafficOptions{Rate: rate, Workload: &workload})
}

func (o *operator) uploadBodies(description string) {
	o.logf("uploading %s", description)
	traffic := o.startUploads(uploadRate)
	time.Sleep(uploadDuration)
	require.NoError(o.test, traffic.Stop().Err(), "an upload failed %s", description)
	o.collectGarbage()
}
