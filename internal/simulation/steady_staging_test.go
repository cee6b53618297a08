package simulation

import (
	"slices"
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
	// The tails of writers that have lost power stay until their leases expire. They may exceed
	// smallJournalBytes several times, which a journal of that capacity would never have admitted.
	time.Sleep(2 * extent.LeaseDuration)
	for _, s := range servers {
		s.smallSSDBytes.Store(8 * smallJournalBytes * int64(len(s.listDevices())-1))
		defer s.smallSSDBytes.Store(0)
	}
	o.random.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	victims := servers[:o.parityShards]
	var endpoints []string
	for _, s := range o.servers {
		if !slices.Contains(victims, s) {
			endpoints = append(endpoints, s.getEndpoint())
		}
	}
	require.NoError(o.test, o.session.SetEndpoints(endpoints))

	o.uploadBodies("with all servers")
	o.crash(victims...)
	o.uploadBodies("without parity")
	o.start(victims...)
	o.waitUntilRedundant()
	o.useMemberEndpoints()
}

func (o *operator) uploadBodies(description string) {
	o.logf("uploading %s", description)
	workload := o.workload
	workload.Mix, workload.TieredShare = bench.Mix{bench.Put: 1}, 0
	workload.TrafficSizes = bench.Sizes{Median: 40 << 10, Sigma: 0.7, Min: 1, Max: 128 << 10}
	traffic := o.session.StartTraffic(o.ctx, bench.TrafficOptions{Rate: uploadRate, Workload: &workload})
	time.Sleep(uploadDuration)
	require.NoError(o.test, traffic.Stop().Err(), "an upload failed %s", description)
	o.collectGarbage()
}
