package simulation

import (
	"context"
	"log/slog"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

const (
	// reopenDuration lets a replica that has no space try to open four times, and its node try to delete it.
	reopenDuration = 8 * time.Second
	// voteMoveDuration outlasts the timeout after which a stopped replica's vote moves to an idle member.
	voteMoveDuration = 70 * time.Second
	// coldStartDuration outlasts the grace period for which a cold start waits for every voter.
	coldStartDuration = 15 * time.Second
)

// TestRollbackAfterFullReplicas is the case of combineDeviceFaults that TestSeeds leaves out.
func TestRollbackAfterFullReplicas(t *testing.T) {
	runSeeds(t, "simulation-rollback", func(t *testing.T, seed uint64, logger *slog.Logger) {
		ctx, cancel := context.WithCancel(t.Context())
		o := &operator{cluster: newCluster(ctx, t, seed, logger)}
		defer o.shutDown(cancel)
		o.createCluster(seed)
		o.combineDeviceFaults(o.createOverwriters()[0], true)
		o.auditWithoutRedundancy()
	})
}

// getCatalogDevices returns the devices that hold the catalog replicas.
func (s storage) getCatalogDevices() storage {
	if s.getSSD() != nil {
		return storage{ssdIndex: s.getSSD()}
	}
	return s
}

// restartWithoutSpace restarts servers as if another program took every block that is freed on the
// devices of their catalogs. No reserve helps then, so the replicas cannot open.
func (c *cluster) restartWithoutSpace(servers ...*server) {
	c.crash(servers...)
	for _, s := range servers {
		c.logf("no write succeeds on %v of %s", s.getCatalogDevices(), s.name)
		s.getCatalogDevices().forEach(func(device *drivetest.FS) {
			device.SetFaultHook(func(operation drivetest.Operation, _ string) error {
				if operation == drivetest.OperationWrite {
					return syscall.ENOSPC
				}
				return nil
			})
		})
	}
	c.start(servers...)
}

// listVoterServers returns the servers of a set's voters: the preferred leader, then the others in random order.
func (c *cluster) listVoterServers(set clustermap.SetID) (servers []*server) {
	current := c.getMap()
	for _, voter := range current.GetVoters(set) {
		servers = append(servers, c.getServer(current.GetNode(voter.Node).Name))
	}
	c.random.Shuffle(len(servers)-1, func(i, j int) { servers[i+1], servers[j+1] = servers[j+1], servers[i+1] })
	return servers
}

// combineDeviceFaults acknowledges a write while m voters of its set are too slow to store it. The m others
// that have stored it, besides the leader, then run out of space. After a power loss the leader's device is empty
// or rolled back. Only one device has lost data, so the write must survive without an override.
//
// With delaysRollback, the device is always rolled back, and only after the full replicas have tried to reopen.
func (o *operator) combineDeviceFaults(w *overwriter, delaysRollback bool) {
	entry := o.findNewestNode(0)
	_, set := entry.GetServices().Catalog.GetOwner(entry.GetAgent().GetSettings().GetBucket(w.bucket).ID, w.key)
	voters := o.listVoterServers(set)
	lost, full, slow := voters[0], voters[1:][:o.parityShards], voters[1+o.parityShards:]
	replacement := lost.getCatalogDevices().cloneAfterPowerLoss(nil)
	isEmptied := o.random.IntN(2) == 0 && !delaysRollback
	if isEmptied {
		replacement = replacement.createEmpty()
	}

	o.logf("combining slow, full and lost devices in set %d", set)
	for _, s := range slow {
		s.forEachTiming(s.getCatalogDevices(), func(timing *deviceTiming) { timing.hang.close() })
	}
	w.sendWrite(http.MethodPut, "in the write that hangs")
	time.Sleep(100 * time.Millisecond)
	w.sendWrite(http.MethodPut, "before the combined faults")
	if isEmptied || delaysRollback { // Otherwise a rollback follows at once, before anything outside the set records the commit index.
		o.restartWithoutSpace(full...)
		time.Sleep(reopenDuration)
	}
	if (isEmptied || delaysRollback) && o.random.IntN(3) == 0 {
		for _, s := range slow {
			s.endHangs()
		}
		time.Sleep(voteMoveDuration)
	}

	o.crash(voters...)
	o.replaceDevices(lost, replacement)
	o.restartWithoutSpace(full...)
	o.start(slow...)
	time.Sleep(coldStartDuration)
	_ = w.checkBody() // The set may wait for space, but must not answer with an older body.
	o.endFaults()
	o.waitUntilRedundant()
	o.waitUntil("an overwritten key is read", w.checkBody)
}
