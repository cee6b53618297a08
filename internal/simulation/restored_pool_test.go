package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

// witnessDuration covers a witness's poll of a set and the write of its mark.
const witnessDuration = 25 * time.Second

// TestRestoredPool starts a pool from a copy of all its devices during a move, under load. No client
// may get an answer from the copy, and the original devices must bring everything back.
func TestRestoredPool(t *testing.T) {
	runSeeds(t, "simulation-restore", func(t *testing.T, seed uint64, logger *slog.Logger) {
		ctx, cancel := context.WithCancel(t.Context())
		o := &operator{cluster: newCluster(ctx, t, seed, logger)}
		defer o.shutDown(cancel)
		o.createCluster(seed)
		overwriters := o.createOverwriters()
		o.executeUntilApplied(control.Request{Kind: control.KindRebalanceStart})
		traffic := o.session.StartTraffic(ctx, bench.TrafficOptions{Rate: requestsPerSecond})
		defer traffic.Stop()
		o.restorePool(overwriters[0], seed)
		o.stopTraffic(traffic)
		o.waitUntilRedundant()
		o.executeUntilApplied(control.Request{Kind: control.KindThrottle})
		o.waitForRun()
		o.auditWithoutRedundancy()
	})
}

// restorePool restores the pool that owns the key of w. By seed, the control group is down from the copy on, and the
// other pools then lose their marks too.
func (o *operator) restorePool(w *overwriter, seed uint64) {
	isControlDown, areMarksLost := seed%3 > 0, seed%3 == 2
	time.Sleep(witnessDuration)
	entry := o.findNewestNode(0)
	_, set := entry.GetServices().Catalog.GetOwner(entry.GetAgent().GetSettings().GetBucket(w.bucket).ID, w.key)
	pool := o.getPoolServers(o.getMap().GetSetPool(set).Name)
	others := slices.DeleteFunc(slices.Clone(o.servers), func(s *server) bool { return slices.Contains(pool, s) })
	o.waitUntil("a write is acknowledged", func() error { return w.putBody("before the copy") })
	if isControlDown {
		o.logf("cutting the control voters off from each other")
		o.separateControlVoters()
	}
	exchangeDevices := o.copyDevices(pool)
	o.waitUntil("a write is acknowledged", func() error { return w.putBody("after the copy") })
	for _, id := range o.getMap().ListPoolSets(o.getMap().GetSet(set).Pool) {
		o.waitUntil("each set of the pool has logged an entry", func() error { return o.logEmptyEntry(pool, id) })
	}
	time.Sleep(witnessDuration)

	o.crash(o.servers...)
	o.network.Heal()
	exchangeDevices()
	for _, s := range others {
		if areMarksLost {
			s.forEach(func(device *drivetest.FS) { _ = device.Remove("peers.mark") }) // An SSD has none.
		}
	}
	o.start(pool...)
	for _, index := range append(o.random.Perm(len(others)), -1, -1, -1) {
		time.Sleep(o.drawDuration(20 * time.Second))
		_ = w.checkBody()
		if index >= 0 {
			o.start(others[index])
		}
	}
	time.Sleep(coldStartDuration)
	_ = w.checkBody()

	o.crash(pool...)
	exchangeDevices()
	o.start(pool...)
	o.waitUntil("an overwritten key is read", func() error {
		if areMarksLost {
			_, _ = o.getAgent().ResumeSets(o.ctx, control.ResumeRequest{}) // It is refused once no set waits.
		}
		return w.checkBody()
	})
}

// logEmptyEntry makes the log of a set longer than its copy. A copy that lacks nothing rightly
// serves, and its originals are then the ones that are behind.
func (o *operator) logEmptyEntry(pool []*server, id clustermap.SetID) error {
	for _, s := range pool {
		if set := s.process.Load().GetServices().CatalogServer.GetSet(id); set != nil && set.Group().IsLeader() {
			_, err := set.Relocate(o.ctx, nil)
			return err
		}
	}
	return fmt.Errorf("set %d has no leader", id)
}

// putBody returns an error unless the write is acknowledged.
func (w *overwriter) putBody(body string) error {
	if w.sendWrite(http.MethodPut, body); w.acknowledged != body {
		return fmt.Errorf("the write of %q is not acknowledged", body)
	}
	return nil
}

// copyDevices copies all devices of servers. Each call of exchangeDevices, for stopped servers, exchanges the copies and the originals.
func (c *cluster) copyDevices(servers []*server) (exchangeDevices func()) {
	for _, s := range servers {
		s.oldStorage = s.cloneAfterPowerLoss(nil)
	}
	return func() {
		for _, s := range servers {
			c.logf("exchanging the devices of %s with their copies", s.name)
			s.storage, s.oldStorage = s.oldStorage, s.storage
		}
	}
}

// separateControlVoters blocks the links between the control voters of different pools, and so leaves the sets their quorums.
func (c *cluster) separateControlVoters() {
	current := c.getMap()
	getServer := func(voter clustermap.Member) *server { return c.getServer(current.GetNode(voter.Node).Name) }
	for _, from := range current.ControlVoters {
		for _, to := range current.ControlVoters {
			if getServer(from).pool != getServer(to).pool {
				c.network.Block(getServer(from).getAddress(), getServer(to).getAddress())
			}
		}
	}
}
