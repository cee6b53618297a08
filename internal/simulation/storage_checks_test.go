package simulation

import (
	"errors"
	"fmt"
	"math"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
)

const shardDirectory = "extents/v1/shards"

var allSlots = clustermap.SlotRange{Last: clustermap.SlotCount - 1}

// catalogScan is what a scan of one replica finds.
type catalogScan struct {
	digest          uint64
	counts          clustermap.VersionCounts
	referencedBytes map[record.ExtentID]int64
}

// scanCatalog fails for any record that a cluster at rest must not have.
func scanCatalog(current *clustermap.Map, set *catalogserver.Set) (catalogScan, error) {
	scan := catalogScan{referencedBytes: map[record.ExtentID]int64{}}
	var leak error
	err := set.ScanRecords(allSlots, nil, func(key record.Key, value record.Value) bool {
		switch kind := key.Kind(); {
		case current.GetAssignment(value.Slot()).Owner != set.ID():
			leak = fmt.Errorf("a record of key %q remains in a slot that another set owns", key.ObjectKey())
		case value.IsTombstone() || kind == record.KindIntent || kind == record.KindPendingDelete || kind.IsOutbox():
			leak = fmt.Errorf("a temporary record of key %q remains: kind %d, tombstone %t", key.ObjectKey(), kind,
				value.IsTombstone())
		}
		scan.digest = xxh3.HashSeed(value.Bytes(), xxh3.HashSeed(key, scan.digest))
		scan.counts.Add(value.VersionCounts(key.Kind()))
		for _, span := range value.Location() {
			scan.referencedBytes[span.Extent] += span.Length
		}
		return leak == nil
	})
	if counted := set.GetSummary().Stored; leak == nil && counted != scan.counts {
		leak = fmt.Errorf("the counters show %+v, but the records sum to %+v", counted, scan.counts)
	}
	return scan, errors.Join(err, leak)
}

// checkExtents compares a set's extent table with its records and with the files on its drives.
func (c *cluster) checkExtents(current *clustermap.Map, set *catalogserver.Set, scan catalogScan) error {
	descriptors, err := set.ListExtents(0, math.MaxInt32)
	if err != nil {
		return err
	}
	for _, descriptor := range descriptors {
		if referenced := scan.referencedBytes[descriptor.ID]; referenced != descriptor.LiveBytes || referenced == 0 {
			return fmt.Errorf("records reference %d bytes of extent %+v", referenced, descriptor)
		}
	}
	if len(descriptors) != len(scan.referencedBytes) {
		return fmt.Errorf("records reference %d extents, but the table has %d", len(scan.referencedBytes), len(descriptors))
	}
	for _, member := range current.GetSet(set.ID()).Members {
		s := c.getServer(current.GetNode(member.Node).Name)
		for _, name := range s.getDisk(current.GetDrive(member.Drive)).ListFiles(shardDirectory) {
			if id, err := strconv.ParseUint(path.Base(name), 10, 64); err != nil ||
				scan.referencedBytes[record.ExtentID(id)] == 0 {
				return fmt.Errorf("%s keeps the unreferenced file %s", s.name, name)
			}
		}
		if s.getSSD() == nil {
			continue
		}
		if names := s.getSSD().ListFiles(node.GetStagingDirectory(current.GetDrive(member.Drive).UUID)); len(names) > 0 {
			return fmt.Errorf("%s keeps the staged segments %v", s.name, names)
		}
	}
	return nil
}

func (c *cluster) listReplicas(current *clustermap.Map, id clustermap.SetID) ([]*catalogserver.Set, error) {
	var replicas []*catalogserver.Set
	for _, voter := range current.GetVoters(id) {
		s := c.getServer(current.GetNode(voter.Node).Name)
		services := s.process.Load().GetServices()
		if services == nil || services.CatalogServer.GetSet(id) == nil {
			return nil, fmt.Errorf("%s has no replica", s.name)
		}
		replicas = append(replicas, services.CatalogServer.GetSet(id))
	}
	return replicas, nil
}

func (c *cluster) checkSet(current *clustermap.Map, id clustermap.SetID) (clustermap.VersionCounts, error) {
	replicas, err := c.listReplicas(current, id)
	var previous catalogScan
	if err != nil {
		return previous.counts, err
	}
	for i, replica := range replicas {
		scan, err := scanCatalog(current, replica)
		if err == nil && i > 0 && scan.digest != previous.digest {
			err = errors.New("its records differ from those of the previous replica")
		}
		if err == nil {
			err = c.checkExtents(current, replica, scan)
		}
		if err != nil {
			return scan.counts, fmt.Errorf("replica %d: %w", i, err)
		}
		previous = scan
	}
	return previous.counts, nil
}

// checkStorage checks that a cluster at rest has identical replicas and has
// leaked no record, extent, shard file or remote object. It returns what is stored.
func (c *cluster) checkStorage() (total clustermap.VersionCounts, err error) {
	current := c.getMap()
	for _, id := range current.ListLiveSets() {
		c.closeStagedExtents(id)
		counts, err := c.checkSet(current, id)
		if err != nil {
			return total, fmt.Errorf("set %d: %w", id, err)
		}
		total.Add(counts)
	}
	if remoteCount := len(c.tier.ListKeys()); int64(remoteCount) != total.Tiered {
		return total, fmt.Errorf("the tier holds %d objects for %d tiered versions", remoteCount, total.Tiered)
	}
	return total, nil
}

// waitUntilNothingIsLeaked first releases the quarantines that would outlast the seed. A replica that has taken part in
// a cold start can begin its quarantine later, when it first leads. So the release is repeated if that has happened.
func (c *cluster) waitUntilNothingIsLeaked() (stored clustermap.VersionCounts) {
	var knownLeaders []*replica.Group
	if c.quarantineDuration == 0 {
		knownLeaders = c.listColdStartedLeaders()
		c.releaseRetainedExtents()
	}
	startTime := time.Now()
	c.waitUntil("nothing is leaked", func() (err error) {
		if stored, err = c.checkStorage(); err == nil || c.quarantineDuration != 0 || time.Since(startTime) < conditionTimeout/2 {
			return err
		}
		for _, leader := range c.listColdStartedLeaders() {
			if !slices.Contains(knownLeaders, leader) {
				knownLeaders = append(knownLeaders, leader)
				c.releaseRetainedExtents()
			}
		}
		return err
	})
	return stored
}

func (c *cluster) listColdStartedLeaders() (groups []*replica.Group) {
	for _, s := range c.servers {
		if p := s.process.Load(); p != nil && p.GetServices() != nil {
			for _, id := range c.getMap().ListLiveSets() {
				if set := p.GetServices().CatalogServer.GetSet(id); set != nil && set.Group().IsLeader() && set.Group().HasColdStarted() {
					groups = append(groups, set.Group())
				}
			}
		}
	}
	return groups
}

// releaseRetainedExtents ends the quarantines of cold starts. No fault of the model may have kept anything else.
func (c *cluster) releaseRetainedExtents() {
	service := c.findNewestNode(0).GetServices().Repair
	for _, id := range c.getMap().ListLiveSets() {
		c.waitUntil("the quarantine is released", func() error {
			status, err := service.GetStatus(c.ctx, id)
			if err == nil && status.HasRetainedExtents {
				err = fmt.Errorf("set %d keeps extents as after a loss of log entries", id)
			}
			if err != nil {
				return err
			}
			return service.ReleaseRetainedExtentsForKey(c.ctx, id, accessKey)
		})
	}
}

// closeStagedExtents saves the minutes for which the extents of a node with an SSD stay open after their last append.
func (c *cluster) closeStagedExtents(id clustermap.SetID) {
	for _, s := range c.servers {
		if p := s.process.Load(); p != nil && p.GetServices() != nil && s.getSSD() != nil {
			p.GetServices().Packer.CloseExtents(id, 0, math.MaxInt64)
		}
	}
}

// checkExtentsClosed returns an error while a set has an open extent or anything to repair.
func (c *cluster) checkExtentsClosed() error {
	for _, id := range c.getMap().ListLiveSets() {
		status, err := c.findNewestNode(0).GetServices().Repair.GetStatus(c.ctx, id)
		if err != nil {
			return err
		}
		c.closeStagedExtents(id)
		if status.IsChecking || status.Scrub.IsRunning || status.Extents.Open+status.PendingExtents > 0 ||
			len(status.OfflineMembers)+len(status.UnrecoverableExtents) > 0 {
			return fmt.Errorf("set %d: %+v", id, status)
		}
	}
	return nil
}

// scrubSets returns once every set has been scrubbed and has nothing left to repair.
func (c *cluster) scrubSets() {
	c.test.Helper()
	service := c.findNewestNode(0).GetServices().Repair
	c.waitUntil("all extents are closed and repaired", c.checkExtentsClosed)
	for _, id := range c.getMap().ListLiveSets() {
		c.waitUntil("a scrub starts", func() error { return service.StartScrub(c.ctx, id) })
	}
	c.waitUntil("the scrubs have ended", c.checkExtentsClosed)
	time.Sleep(
		time.Until(c.lastFlipTime.Add(control.ScrubInterval * 3 / 2))) // nodes scrub their control files by themselves
	for _, s := range c.servers {
		s.hasFlippedBits = false
	}
}
