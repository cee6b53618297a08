package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	damagedPrefix     = lockedBucket + "/damaged/"
	migrationFailures = "migration failures"
	failureUnreadable = "source_unreadable"
	failureDiffers    = "target_differs"
	// maxInspectedKeys bounds the keys whose slots are looked up. Every other key counts as affected by an abandonment.
	maxInspectedKeys = 1200
)

// runWithFault calls step, and injects a short fault while it begins. Any request may fail until the next healCluster.
func (r *stressRun) runWithFault(step func() error) error {
	var group errgroup.Group
	group.Go(step)
	time.Sleep(rand.N(500 * time.Millisecond))
	err := chooseOne(
		func() error { return nil },
		func() error { return killServers(r.chooseTolerated(), "kill") },
		func() error { return cutPower(r.chooseAny()) },
		func() error { return holdFault(r.cutLinks(r.chooseAny(), 100, rand.IntN(2) == 0)) },
		r.injectShortPauses,
	)()
	err = errors.Join(err, r.healCluster())
	markDegraded(r.listMembers(), "disaster")
	return errors.Join(err, group.Wait())
}

// keepOff makes healCluster skip servers, or start them again.
func keepOff(servers []*server, isOff bool) {
	for _, s := range servers {
		s.isKeptOff = isOff
	}
}

// queryJSON runs line until it succeeds, and decodes its output into result.
func (o operator) queryJSON(line string, result any) error {
	for startTime := time.Now(); ; time.Sleep(time.Second) {
		if c := o.runCommand(line); c.ExitCode == 0 {
			return json.Unmarshal([]byte(c.Output), result)
		} else if time.Since(startTime) > recoveryTimeout {
			return fmt.Errorf("%s has failed for %s: %s", line, recoveryTimeout, c.Output)
		}
	}
}

type driveStatus struct {
	ID, Set    int
	Path, Pool string
}

type inspection struct {
	Slot     int
	Versions []struct {
		Pool   string
		Ranges []struct{ Extent, Offset, Length int64 }
	}
	Extents []struct {
		Extent       int64
		DataShards   int64 `json:"data_shards"`
		ParityShards int   `json:"parity_shards"`
		Shards       []struct{ Drive int }
	}
}

// injectOverride overrides the groups that have lost their quorum with more than m servers of a pool. Those servers return afterwards.
// It must lose nothing: every group commits an entry after the first m have stopped, so the survivors have each committed entry.
func (r *stressRun) injectOverride() error {
	var status struct {
		Nodes []struct {
			Name           string
			IsControlVoter bool `json:"control_voter"`
		}
	}
	if err := r.queryJSON("status", &status); err != nil {
		return err
	}
	voteCounts := map[string]int{}
	for _, node := range status.Nodes {
		if node.IsControlVoter {
			voteCounts[node.Name] = 1
		}
	}
	putVotersFirst := func(servers []*server) []*server {
		servers = shuffleItems(servers)
		slices.SortStableFunc(servers, func(a, b *server) int { return voteCounts[b.getName()] - voteCounts[a.getName()] })
		return servers
	}
	p := chooseOne(r.pools...)
	first, err := r.chooseExpendable(func() (servers []*server) {
		for _, other := range r.pools {
			if other == p || rand.IntN(4) > 0 {
				servers = append(servers, chooseOne(shuffleItems, putVotersFirst)(other.servers)[:other.parity]...)
			}
		}
		return servers
	})
	sets := r.listSets(p)
	if err != nil || len(sets) == 0 {
		return err
	}
	if err := cutPower(first); err != nil {
		return err
	}
	keepOff(first, true)
	last := putVotersFirst(slices.DeleteFunc(slices.Clone(p.servers), func(s *server) bool { return s.isKeptOff }))[:1]
	// Every set applies a bucket's versioning state before the request returns.
	if err := r.client.connectToTier(last[0].getEndpoint()).configureBucket(fmt.Sprint("barrier-", getTime()), versioningEnabled); err != nil {
		log.Printf("no override: %v", err)
		keepOff(first, false)
		return nil
	}
	fenced := slices.Concat(first, last)
	d := &disaster{Kind: disasterOverride, Start: getTime()}
	markDegraded(r.listMembers(), disasterOverride)
	if err := cutPower(last); err != nil {
		return err
	}
	keepOff(last, true)
	overrideGroup := func(group string, servers []*server, flags string) (mayHaveApplied bool) {
		for startTime := time.Now(); time.Since(startTime) < 30*time.Second; time.Sleep(time.Second) {
			c := r.runCommand(fmt.Sprintf("cluster recover %s --yes --fence %s %s", group, strings.ReplaceAll(joinNames(servers), " ", ","), flags))
			mayHaveApplied = mayHaveApplied || c.ExitCode != exitRefused
			if c.ExitCode == 0 || strings.Contains(c.Output, "has a leader") {
				break
			}
		}
		log.Printf("the override of %s may have applied: %t", group, mayHaveApplied)
		return mayHaveApplied
	}
	sleepRandomly()
	err = r.runWithFault(func() error {
		if 2*len(fenced) < len(r.listMembers()) { // Otherwise it needs --powered-off, which would revoke the clients' key.
			d.HasOverriddenControl = overrideGroup("control", fenced, "")
		}
		return runOnEach(sets, func(set poolSet) error { overrideGroup(fmt.Sprint(set.ID), fenced, "--powered-off"); return nil })
	})
	sleepRandomly()
	if keepOff(fenced, false); rand.IntN(2) == 0 {
		err = errors.Join(err, runOnEach(chooseDevices(first), device.erase))
	}
	if err := errors.Join(err, r.healCluster()); err != nil {
		return err
	}
	markDegraded(r.listMembers(), disasterOverride)
	if _, err = r.chooseExpendable(r.chooseParity); err == nil {
		err = r.releaseHolds(sets)
	}
	r.releaseExtents(sets)
	r.runCommand("cluster release-extents control --yes")
	r.recordDisaster(d)
	return err
}

func (r *stressRun) releaseHolds(sets []poolSet) error {
	groups := []string{"control"}
	for _, set := range sets {
		groups = append(groups, fmt.Sprint(set.ID))
	}
	return runOnEach(groups, func(group string) error {
		return r.repeatCommandUnless(fmt.Sprintf("set release-hold %s --yes", group), func(c *command) bool { return strings.Contains(c.Output, "no deletion hold") })
	})
}

func (r *stressRun) recordDisaster(d *disaster) {
	d.End = getTime()
	log.Printf("the %s has lost %d versions and %d bodies", d.Kind, len(d.LostVersions), len(d.LostBodies))
	r.client.recorder.appendEvent(event{Disaster: d})
	if len(d.LostBodies) > 0 {
		r.lastDamagedPool.Store(r.pools[len(r.pools)-1].index)
	}
}

// injectDamagedBody writes a locked version, and corrupts one of its stripes beyond the parity. The next run that moves it must fail.
func (r *stressRun) injectDamagedBody() error {
	const maxCellBytes, frameBytes, framePayloadBytes = 2 << 20, 4096, 4088
	if r.isEnding() {
		return nil
	}
	widest := slices.MaxFunc(r.pools, func(a, b *pool) int { return len(a.servers) - len(b.servers) })
	writeID := r.histories.lastWriteID.Add(1)
	o := &operation{
		Kind: kindPut, Endpoint: r.client.chooseEndpoint(), Key: fmt.Sprint(damagedPrefix, writeID), Versioning: versioningEnabled,
		Sent: version{WriteID: writeID, Size: 2 * maxCellBytes * int64(len(widest.servers)-widest.parity), Tag: "damaged", HasRetention: true},
	}
	r.client.executeOperation(o)
	r.runCommand("staging drain")
	time.Sleep(2 * time.Second)
	var inspected inspection
	var drives []driveStatus
	if !o.isSuccess() || errors.Join(r.queryJSON("drive list", &drives), r.queryJSON("object inspect "+o.Key, &inspected)) != nil ||
		len(inspected.Versions[0].Ranges) != 1 {
		return nil
	}
	bucket, key, _ := strings.Cut(o.Key, "/")
	r.recordDisaster(&disaster{Kind: disasterDamage, Start: getTime(), LostBodies: []versionName{{bucket, key, o.Received.ID}}})
	// The body has two stripes' worth of bytes, so no other version shares the stripe of its middle.
	stored, extent := inspected.Versions[0].Ranges[0], inspected.Extents[0]
	offset := (stored.Offset + stored.Length/2) / extent.DataShards / framePayloadBytes * frameBytes
	return runOnEach(shuffleItems(extent.Shards)[:extent.ParityShards+1], func(shard struct{ Drive int }) error {
		drive := drives[slices.IndexFunc(drives, func(d driveStatus) bool { return d.ID == shard.Drive })]
		err := invertByte(fmt.Sprintf("%s/extents/v1/shards/%d/%d", drive.Path, extent.Extent/4096, extent.Extent), func(int64) int64 { return offset })
		log.Printf("damage %s in extent %d on %s: %v", o.Key, extent.Extent, drive.Path, err) // The stripe may be staged still, or moved already.
		return nil
	})
}

// resolveFailures follows the runbook after a failed run. checkFailures decides whether the failures had a cause.
func (r *stressRun) resolveFailures() error {
	var failures []versionFailure
	if err := r.queryJSON(migrationFailures, &failures); err != nil {
		return err
	}
	log.Printf("the run has failed for %d versions: %+v", len(failures), failures[:min(len(failures), 3)])
	for _, failure := range failures {
		if failure.UploadID != "" {
			result, err := r.client.exchange(request{method: http.MethodDelete, path: failure.getPath(), query: url.Values{"uploadId": {failure.UploadID}}})
			log.Printf("abort the upload of %s: status %d, %v", failure.getPath(), result.status, err)
		}
	}
	r.runCommand("migration accept-loss --yes") // If a fault interrupts it, the next run fails again.
	return nil
}

// listUnaffectedKeys returns keys of the workload that lie outside slotRanges, such as "0-4095".
func (r *stressRun) listUnaffectedKeys(slotRanges []string) (map[string]bool, error) {
	var isAffected [1 << 16]bool
	for _, text := range slotRanges {
		var first, last int
		if count, _ := fmt.Sscanf(text, "%d-%d", &first, &last); count == 0 {
			return nil, fmt.Errorf("slot range %q is not of the form 0-4095", text)
		}
		for slot := first; slot <= max(first, last); slot++ {
			isAffected[slot] = true
		}
	}
	isUnaffected := map[string]bool{}
	for key, slot := range r.slots {
		if !isAffected[slot] {
			isUnaffected[key] = true
		}
	}
	return isUnaffected, nil
}

// inspectSlots looks up the slots of the busiest keys that have a version.
func (r *stressRun) inspectSlots(w *workload) {
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(8)
	r.slots = map[string]int{}
	unrecorded := operator{r.options.executable, r.client.connectToTier(r.client.chooseEndpoint())}
	for _, key := range w.keys[:min(len(w.keys), maxInspectedKeys)] {
		group.Go(func() error {
			var inspected inspection
			if len(key.versions) == 0 {
				return nil
			}
			if c := unrecorded.runCommand("object inspect " + key.name); c.ExitCode == 0 && json.Unmarshal([]byte(c.Output), &inspected) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				r.slots[key.name] = inspected.Slot
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
}

// saveReplica copies the catalog replica of a stopped drive to directory, if the drive has a vote.
func saveReplica(drive driveStatus, directory string) error {
	identity, err := os.ReadFile(filepath.Join(drive.Path, "drive.id"))
	onSSD, globErr := filepath.Glob(filepath.Join(drive.Path, "../ssd/catalog-*"))
	if err := errors.Join(err, globErr); err != nil {
		return err
	}
	source := filepath.Join(drive.Path, "catalog")
	for _, path := range onSSD {
		if bytes.Contains(identity, []byte(strings.TrimPrefix(filepath.Base(path), "catalog-"))) {
			source = path
		}
	}
	if _, err := os.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(os.MkdirAll(directory, 0o755), runTool("cp", "-r", source, filepath.Join(directory, fmt.Sprint(drive.ID))))
}

// injectLossyRestore empties every SSD of a pool while the clients write, and restores its sets.
// It then deletes the versions whose bodies are lost. Those that are locked stay, and fail a later run.
func (r *stressRun) injectLossyRestore() error {
	if r.isEnding() {
		return nil
	}
	p := chooseOne(r.pools...)
	r.client.requestGate.Lock()
	sets, err := r.drainStaging(p) // Otherwise most of the pool's bodies would be lost.
	if r.client.requestGate.Unlock(); err != nil || len(sets) == 0 {
		return err
	}
	sleepRandomly()
	if sets = r.listSets(p); len(sets) == 0 || sets[0].ID == 0 {
		return nil
	}
	d := &disaster{Kind: disasterRestore, Prefixes: []string{""}, Start: getTime()}
	d.FirstLossTime = slices.Min(mapItems(sets, func(set poolSet) int64 { return set.RecoveryPoint.UnixMicro() }))
	markDegraded(r.listMembers(), disasterRestore)
	if err := r.eraseSSDs(p); err != nil {
		return err
	}
	d.LastLossTime = getTime()
	if err := r.runWithFault(func() error { return r.restoreSets(p, sets) }); err != nil || len(r.listSets(p)) == 0 {
		return err
	}
	sleepRandomly()
	r.client.requestGate.Lock()
	defer r.client.requestGate.Unlock()
	for _, set := range sets {
		var report struct{ Versions []versionName }
		err = errors.Join(err, r.queryJSON(fmt.Sprint("set lost ", set.ID), &report))
		d.LostBodies = append(d.LostBodies, report.Versions...)
	}
	_, checkErr := r.chooseExpendable(r.chooseParity)
	if err := errors.Join(err, checkErr, r.releaseHolds(sets)); err != nil {
		return err
	}
	c := r.bypassRequestGate()
	defer c.transport.CloseIdleConnections()
	for _, name := range d.LostBodies {
		if name.Bucket != expiringBucket && name.VersionID != "" {
			c.executeOperation(&operation{Kind: kindDeleteVersion, Endpoint: c.chooseEndpoint(), Key: name.getPath(), VersionID: name.VersionID})
		}
	}
	err = errors.Join(r.readBaseline(append(listWorkloadBuckets(), historiesBucket)), r.repairSecondSite())
	r.recordDisaster(d)
	return err
}

// bypassRequestGate returns a recorded client that does not wait with the others.
func (r *stressRun) bypassRequestGate() *client {
	return newClient(*r.client.endpoints.Load(), r.client.credentials.AccessKeyID, r.client.credentials.SecretAccessKey, r.client.recorder)
}

// injectAbandonment destroys a pool, or the drives of one set, and abandons it while the clients go on.
func (r *stressRun) injectAbandonment(isWholePool bool) error {
	if _, err := r.chooseExpendable(r.chooseParity); err != nil || len(r.pools) < 3 {
		return err
	}
	p := chooseOne(r.pools...)
	r.runCommand("migration throttle " + chooseOne(r.throttles...))
	sets := shuffleItems(r.listSets(p))
	var drives []driveStatus
	if err := r.queryJSON("drive list", &drives); err != nil || len(sets) == 0 || sets[0].ID == 0 {
		return err
	}
	d, line := &disaster{Kind: disasterAbandonment, Prefixes: []string{""}, Pool: p.name}, "pool abandon --yes "+p.name
	if !isWholePool && len(sets) > 1 {
		sets, d.Pool, line = sets[:1], "", fmt.Sprint("set abandon --yes ", sets[0].ID)
	}
	drives = slices.DeleteFunc(drives, func(drive driveStatus) bool {
		return !slices.ContainsFunc(sets, func(set poolSet) bool { return set.ID == drive.Set })
	})
	markDegraded(r.listMembers(), disasterAbandonment)
	if err := cutPower(p.servers); err != nil {
		return err
	}
	if d.LastLossTime = getTime(); len(r.listSets(p)) == 0 { // The pool has retired meanwhile.
		return nil
	}
	replicaDirectory := filepath.Join(r.dataDirectory, "replicas")
	if err := runOnEach(drives, func(drive driveStatus) error {
		return errors.Join(saveReplica(drive, filepath.Join(replicaDirectory, fmt.Sprint(drive.Set))), device(drive.Path).erase())
	}); err != nil {
		return err
	}
	if d.Pool != "" {
		markDegraded(p.servers, faultStop) // so that their outage excuses no later failure
		keepOff(p.servers, true)
	}
	if err := r.healCluster(); err != nil {
		return err
	}
	markDegraded(r.listMembers(), disasterAbandonment)
	sleepRandomly()
	d.Start, r.mayHaveExtraRemoteObjects = getTime(), true
	log.Print(line)
	if err := r.runWithFault(func() error {
		return r.repeatCommandUnless(line, func(c *command) bool {
			if d.Pool == "" && strings.Contains(c.Output, "whose drives have failed") { // Most control replicas were on the set's drives.
				r.runCommand("cluster recover control --yes --fence " + strings.ReplaceAll(joinNames(p.servers), " ", ","))
			}
			d.HasOverriddenControl = true // A failed attempt does not tell.
			r.runCommand("cluster resume all --yes")
			return strings.Contains(c.Output, "already")
		})
	}); err != nil {
		return err
	}
	if d.Pool != "" {
		p.isAbandoned.Store(true)
		r.pools = slices.DeleteFunc(slices.Clone(r.pools), func(other *pool) bool { return other == p })
		r.setEndpoints(r.listMembers())
		if err := errors.Join(runOnEach(p.servers, (*server).destroy), r.repeatCommand("pool remove "+p.name)); err != nil {
			return err
		}
	}
	sleepRandomly()
	r.client.requestGate.Lock()
	defer r.client.requestGate.Unlock()
	err := errors.Join(r.listAbandonedVersions(d, sets, replicaDirectory), os.RemoveAll(replicaDirectory))
	if err := errors.Join(err, r.readBaseline(append(listWorkloadBuckets(), historiesBucket)), r.releaseHolds(sets), r.repairSecondSite()); err != nil {
		return err
	}
	r.recordDisaster(d)
	return nil
}

// listAbandonedVersions adds to d what `set lost` reports, with each of the replicas below replicaDirectory.
func (r *stressRun) listAbandonedVersions(d *disaster, sets []poolSet, replicaDirectory string) (err error) {
	var slotRanges []string
	for _, set := range sets {
		var report struct {
			Versions    []versionName
			Abandonment struct {
				SlotRanges []string `json:"slot_ranges"`
			}
		}
		replicas, err := filepath.Glob(filepath.Join(replicaDirectory, fmt.Sprint(set.ID), "*"))
		if err := errors.Join(err, r.queryJSON(fmt.Sprint("set lost ", set.ID), &report)); err != nil {
			return err
		}
		slotRanges, d.LostBodies = append(slotRanges, report.Abandonment.SlotRanges...), append(d.LostBodies, report.Versions...)
		isNamed := map[versionName]bool{}
		for _, replica := range replicas {
			var names []versionName
			if err := r.queryJSON(fmt.Sprintf("set lost %d --catalog %s", set.ID, replica), &names); err != nil {
				return err
			}
			for _, name := range names {
				if !isNamed[name] {
					isNamed[name], d.LostVersions = true, append(d.LostVersions, name)
				}
			}
		}
	}
	d.UnaffectedKeys, err = r.listUnaffectedKeys(slotRanges)
	return err
}

// readBaseline audits buckets while the caller keeps the other clients waiting.
// First it deletes the null versions of each key that has several, which the model cannot represent.
func (r *stressRun) readBaseline(bucketNames []string) error {
	if _, err := r.chooseExpendable(r.chooseParity); err != nil {
		return err
	}
	c := r.bypassRequestGate()
	defer c.transport.CloseIdleConnections()
	for _, bucket := range bucketNames {
		versions, err := c.listVersions(bucket, "", 1000)
		if err != nil {
			return err
		}
		nullCounts := map[string]int{}
		for _, v := range versions {
			if v.VersionID != nullID {
				continue
			}
			if nullCounts[v.Key]++; nullCounts[v.Key] == 2 {
				c.executeOperation(&operation{Kind: kindDeleteVersion, Endpoint: c.chooseEndpoint(), Key: bucket + "/" + v.Key, VersionID: nullID})
			}
		}
		c.auditBucket(bucket)
	}
	return nil
}

func (r *stressRun) repairSecondSite() error {
	if !r.hasSecondSite {
		return nil
	}
	return runOnEach(watchedBuckets, func(bucket string) error { return r.repeatCommand("replication repair " + bucket) })
}

// injectForcedPromotion promotes the second site behind a partition, while clients write at both sites. It then fails back.
func (r *stressRun) injectForcedPromotion() error {
	const backlogMargin = 5 * time.Second
	if !r.hasSecondSite {
		return nil
	}
	bucket, remote := chooseOne(watchedBuckets...), r.connectToRemote()
	var status struct {
		State   string
		Backlog struct {
			AgeSeconds float64 `json:"age_seconds"`
		}
		Quarantines []string
	}
	startTime := time.Now()
	if err := errors.Join(r.addPrimarySite(), r.queryJSON("replication status "+bucket, &status)); err != nil {
		return err
	}
	d, earlierQuarantines := &disaster{Kind: disasterPromotion, Prefixes: []string{bucket + "/"}}, slices.Clone(status.Quarantines)
	if status.State == "replicating" || status.State == "synchronized" {
		d.FirstLossTime = startTime.Add(-backlogMargin - time.Duration(status.Backlog.AgeSeconds*float64(time.Second))).UnixMicro()
	}
	markDegraded(r.listMembers(), disasterPromotion)
	if err := holdFault(r.cutSites()); err != nil {
		return err
	}
	d.Start = getTime()
	log.Printf("force the promotion of %s, which was %s", bucket, status.State)
	if err := remote.repeatCommand("replication promote --force " + bucket); err != nil {
		return err
	}
	if bucket == historiesBucket {
		r.histories.setClients(r.client, r.connectToSecondSite())
	}
	sleepRandomly()
	err := errors.Join(r.healCluster(), r.runWithFault(func() error { sleepRandomly(); return nil }))
	r.histories.setClients(r.client)
	r.client.requestGate.Lock()
	defer r.client.requestGate.Unlock()
	d.LastLossTime = getTime()
	if err := errors.Join(err, remote.repeatCommand("replication status --wait "+bucket), r.repeatCommand("replication promote "+bucket),
		r.queryJSON("replication status "+bucket, &status), r.readBaseline([]string{bucket})); err != nil {
		return err
	}
	for _, quarantine := range status.Quarantines {
		// The markers that list undone deletes excuse the loss of no version.
		if !slices.Contains(earlierQuarantines, quarantine) && !strings.Contains(quarantine, "-undone-delete-") {
			err = errors.Join(err, r.readQuarantine(d, bucket, quarantine))
		}
	}
	r.recordDisaster(d)
	return err
}

// cutSites drops the packets between the cluster and its second site, which is also its tier.
func (r *stressRun) cutSites() error {
	r.mayHaveExtraRemoteObjects = true
	members, remote := r.listMembers(), []*server{r.remote}
	return runTool("nft", formatDropRule(members, remote, (*server).getPort, 100)+formatDropRule(remote, members, (*server).getPort, 100))
}

// readQuarantine adds the quarantined versions of bucket to d, and requires that each body is the one that its headers name.
func (r *stressRun) readQuarantine(d *disaster, bucket, quarantine string) error {
	if _, err := r.client.requireSuccess(buildVersionRequest(http.MethodDelete, quarantine, "", "policy", "")); err != nil {
		return err
	}
	versions, err := r.client.listVersions(quarantine, "", 1000)
	for _, v := range versions {
		if d.LostVersions = append(d.LostVersions, versionName{bucket, v.Key, v.VersionID}); v.isMarker() || strings.HasPrefix(bucket+"/"+v.Key, damagedPrefix) {
			continue
		}
		result, err := r.client.requireSuccess(buildVersionRequest(http.MethodGet, quarantine+"/"+v.Key, v.VersionID, "", ""))
		if err != nil {
			return err
		}
		var read operation
		if parseObject(&read, result.header, result.body); !bytes.Equal(result.body, generateBody(read.Received.WriteID, v.Size)) {
			return fmt.Errorf("version %s of %s/%s has another body than write %d", v.VersionID, quarantine, v.Key, read.Received.WriteID)
		}
	}
	return err
}
