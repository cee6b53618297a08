package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"
)

// A packet that is dropped on output would give its sender an error, so it is marked there and dropped on input.
const packetFilter = `add table ip faults
add chain ip faults output { type filter hook output priority 0; }
add chain ip faults input { type filter hook input priority 0; }
add rule ip faults input meta mark 1 drop`

// recoveryTimeout bounds each wait for the cluster between two faults.
const recoveryTimeout = 3 * time.Minute

// faults has each kind of fault by name. It returns at the end of its outage, and healCluster follows.
var faults = map[string]func(*stressRun) error{
	"kill":                 func(r *stressRun) error { return holdFault(killServers(r.chooseTolerated(), "kill")) },
	"kill-many":            func(r *stressRun) error { return holdFault(killServers(r.chooseAny(), "kill")) },
	"pause":                func(r *stressRun) error { return holdFault(pauseServers(r.chooseTolerated())) },
	"short-pauses":         (*stressRun).injectShortPauses,
	"power-loss":           func(r *stressRun) error { return cutPower(r.chooseAny()) },
	"power-losses":         (*stressRun).injectPowerLosses,
	"isolation":            func(r *stressRun) error { return holdFault(r.cutLinks(r.chooseTolerated(), 100, true)) },
	"split":                func(r *stressRun) error { return holdFault(r.cutLinks(r.chooseAny(), 100, rand.IntN(2) == 0)) },
	"packet-loss":          func(r *stressRun) error { return holdFault(r.cutLinks(r.chooseTolerated(), 15, true)) },
	"empty-devices":        (*stressRun).injectEmptyDevices,
	"old-devices":          (*stressRun).injectOldDevices,
	"full-devices":         func(r *stressRun) error { return fillDevices(r.chooseTolerated()) },
	"full-many":            func(r *stressRun) error { return fillDevices(r.chooseAny()) },
	"frozen-devices":       (*stressRun).injectFrozenDevices,
	"failed-devices":       (*stressRun).injectFailedDevices,
	"corruption":           (*stressRun).injectCorruption,
	"lost-ssds":            (*stressRun).injectLostSSDs,
	"root-key-change":      (*stressRun).injectRootKeyChange,
	"missing-root-key":     (*stressRun).injectMissingRootKey,
	"promotions":           (*stressRun).injectPromotions,
	"remote-failure":       (*stressRun).injectRemoteFailure,
	"lost-ssds-and-writes": (*stressRun).injectLossyRestore,
	"override":             (*stressRun).injectOverride,
	"damaged-body":         (*stressRun).injectDamagedBody,
	"forced-promotion":     (*stressRun).injectForcedPromotion,
	"lost-set":             func(r *stressRun) error { return r.injectAbandonment(false) },
	"lost-pool":            func(r *stressRun) error { return r.injectAbandonment(true) },
}

// injectFaults runs one of the selected faults at a time, preferably during a move, until ctx ends or a fault fails.
func (r *stressRun) injectFaults(ctx context.Context) error {
	for len(r.faultNames) > 0 {
		for _, name := range shuffleItems(r.faultNames) {
			time.Sleep(2*time.Second + rand.N(4*time.Second))
			for startTime := time.Now(); !r.isRunActive.Load() && time.Since(startTime) < 10*time.Second; {
				time.Sleep(pollInterval)
			}
			if ctx.Err() != nil {
				return nil
			}
			r.membershipMutex.Lock()
			log.Printf("fault %s begins; a run is active: %t", name, r.isRunActive.Load())
			err := errors.Join(faults[name](r), r.healCluster())
			log.Printf("fault %s has ended", name)
			if r.membershipMutex.Unlock(); err != nil {
				return fmt.Errorf("fault %s: %w", name, err)
			}
		}
	}
	return nil
}

func (r *stressRun) healCluster() error {
	members := r.listMembers()
	for _, s := range members {
		s.markOutage("", false)
	}
	return errors.Join(runTool("nft", "flush chain ip faults output"), r.startServers(members))
}

// holdFault lets a fault last for some seconds, unless its injection has failed.
func holdFault(err error) error {
	if err == nil {
		sleepRandomly()
	}
	return err
}

func sleepRandomly() { time.Sleep(time.Second + rand.N(7*time.Second)) }

func shuffleItems[T any](items []T) []T {
	items = slices.Clone(items)
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// chooseTolerated returns up to m servers of each pool, and at least one.
func (r *stressRun) chooseTolerated() (servers []*server) {
	for len(servers) == 0 {
		for _, p := range r.pools {
			servers = append(servers, shuffleItems(p.servers)[:rand.IntN(p.parity+1)]...)
		}
	}
	return servers
}

// chooseAny returns one pool, all servers, or a random half.
func (r *stressRun) chooseAny() []*server {
	members := shuffleItems(r.listMembers())
	return chooseOne(chooseOne(r.pools...).servers, members, members[:len(members)/2])
}

// chooseExpendable calls choose until `node check` allows the loss of its servers. It refuses a majority of the control voters too.
func (r *stressRun) chooseExpendable(choose func() []*server) ([]*server, error) {
	for startTime := time.Now(); ; time.Sleep(300 * time.Millisecond) {
		servers := choose()
		if c := r.runCommand("node check " + joinNames(servers)); c.ExitCode == 0 {
			return servers, nil
		} else if time.Since(startTime) > recoveryTimeout {
			return nil, fmt.Errorf("node check has failed for %s: %s", recoveryTimeout, c.Output)
		}
	}
}

// chooseParity returns m servers of each pool.
func (r *stressRun) chooseParity() (servers []*server) {
	for _, p := range r.pools {
		servers = append(servers, shuffleItems(p.servers)[:p.parity]...)
	}
	return servers
}

// repeatCommand runs line until it succeeds.
func (o operator) repeatCommand(line string) error {
	return o.repeatCommandUnless(line, func(*command) bool { return false })
}

func (o operator) repeatCommandUnless(line string, isObsolete func(*command) bool) error {
	for startTime := time.Now(); ; time.Sleep(time.Second) {
		if c := o.runCommand(line); c.ExitCode == 0 || isObsolete(c) {
			return nil
		} else if time.Since(startTime) > recoveryTimeout {
			return fmt.Errorf("%s has failed for %s: %s", line, recoveryTimeout, c.Output)
		}
	}
}

func killServers(servers []*server, fault string) error {
	log.Printf("%s: %s", fault, joinNames(servers))
	return runOnEach(servers, func(s *server) error { s.kill(); s.markOutage(fault, false); return nil })
}

func pauseServers(servers []*server) error {
	return runOnEach(servers, func(s *server) error { s.pause(); s.markOutage("pause", false); return nil })
}

func listDevices(servers []*server, listOwn func(*server) []device) []device {
	return slices.Concat(mapItems(servers, listOwn)...)
}

func cutPower(servers []*server) error {
	devices := listDevices(servers, (*server).listDevices)
	return errors.Join(pauseServers(servers), runOnEach(devices, device.losePower), killServers(servers, "power-loss"), runOnEach(devices, device.remount))
}

// injectPowerLosses interrupts the recovery from a power loss with further ones.
func (r *stressRun) injectPowerLosses() error {
	for range 3 {
		if err := errors.Join(cutPower(r.chooseAny()), r.healCluster()); err != nil {
			return err
		}
		time.Sleep(rand.N(3 * time.Second))
	}
	return nil
}

// injectShortPauses pauses servers for about an election timeout, so that deposed leaders resume with work in flight.
func (r *stressRun) injectShortPauses() error {
	for range 6 {
		servers := r.chooseTolerated()
		err := pauseServers(servers)
		time.Sleep(rand.N(2500 * time.Millisecond))
		if err := errors.Join(err, r.startServers(servers)); err != nil {
			return err
		}
	}
	return nil
}

// cutLinks drops a percentage of the packets on the connections that side opens to the other members, and optionally on theirs to side.
func (r *stressRun) cutLinks(side []*server, percentage int, isSymmetric bool) error {
	log.Printf("drop %d%% of the packets, in both directions: %t: %s", percentage, isSymmetric, joinNames(side))
	others := slices.DeleteFunc(r.listMembers(), func(s *server) bool { return slices.Contains(side, s) })
	if len(others) == 0 {
		side, others = side[:1], side[1:]
	}
	rules := formatDropRule(side, others, (*server).getPeerPort, percentage)
	if isSymmetric {
		rules += formatDropRule(others, side, (*server).getPeerPort, percentage)
	}
	if len(side) > 1 && !r.isTolerated(side) { // The other side may have lost the control quorum.
		markDegraded(others, "partition")
	}
	markDegraded(side, "partition")
	return runTool("nft", rules)
}

func formatDropRule(senders, receivers []*server, getPort func(*server) int, percentage int) string {
	groupIDs := mapItems(senders, func(s *server) string { return fmt.Sprint(firstGroupID + s.index) })
	ports := mapItems(receivers, func(s *server) string { return fmt.Sprint(getPort(s)) })
	return fmt.Sprintf("add rule ip faults output meta skgid { %s } tcp dport { %s } numgen random mod 100 <= %d meta mark set 1\n",
		strings.Join(groupIDs, ", "), strings.Join(ports, ", "), percentage-1)
}

func (r *stressRun) isTolerated(servers []*server) bool {
	return !slices.ContainsFunc(r.pools, func(p *pool) bool {
		return len(slices.DeleteFunc(slices.Clone(p.servers), func(s *server) bool { return !slices.Contains(servers, s) })) > p.parity
	})
}

func markDegraded(servers []*server, fault string) {
	for _, s := range servers {
		s.markOutage(fault, true)
	}
}

// chooseDevices returns the drives, the SSDs or all devices of servers.
func chooseDevices(servers []*server) []device {
	devices := listDevices(servers, chooseOne((*server).listDrives, (*server).listSSDs, (*server).listDevices))
	log.Printf("devices: %s", devices)
	return devices
}

func (r *stressRun) injectEmptyDevices() error {
	servers, err := r.chooseExpendable(r.chooseTolerated)
	if err != nil {
		return err
	}
	return errors.Join(killServers(servers, "empty-devices"), runOnEach(chooseDevices(servers), device.erase))
}

func (r *stressRun) injectOldDevices() error {
	servers, err := r.chooseExpendable(r.chooseTolerated)
	if err != nil {
		return err
	}
	devices := chooseDevices(servers)
	if err := errors.Join(pauseServers(servers), runOnEach(devices, device.takeSnapshot), r.startServers(servers)); err != nil {
		return err
	}
	if sleepRandomly(); r.runCommand("node check "+joinNames(servers)).ExitCode != 0 { // The votes have moved meanwhile.
		return runOnEach(devices, device.removeSnapshot)
	}
	return errors.Join(killServers(servers, "old-devices"), runOnEach(devices, device.restoreSnapshot))
}

func (r *stressRun) injectFrozenDevices() error {
	servers := r.chooseTolerated()
	devices := chooseDevices(servers)
	markDegraded(servers, "frozen-devices")
	return errors.Join(holdFault(runOnEach(devices, device.freeze)), runOnEach(devices, device.thaw))
}

// injectFailedDevices lets servers run on devices that return only errors, and that have lost their unsynced writes afterwards.
func (r *stressRun) injectFailedDevices() error {
	servers := r.chooseTolerated()
	devices := chooseDevices(servers)
	markDegraded(servers, "failed-devices")
	return errors.Join(holdFault(runOnEach(devices, device.losePower)), killServers(servers, "kill"), runOnEach(devices, device.remount))
}

// injectCorruption returns after a scrub, so that no later fault adds to damage that the cluster does not know of.
func (r *stressRun) injectCorruption() error {
	servers, err := r.chooseExpendable(r.chooseTolerated)
	if err != nil {
		return err
	}
	err = errors.Join(killServers(servers, faultCorruption), runOnEach(chooseDevices(servers), device.corrupt), r.startServers(servers))
	markDegraded(servers, faultCorruption)
	if err := errors.Join(err, r.waitForSets("rebuild", setStatus.awaitsRebuild), r.repeatCommand(scrubStart)); err != nil {
		return err
	}
	return r.waitForSets("scrub", func(s setStatus) bool { return s.State != "completed" || s.awaitsRebuild() })
}

func fillDevices(servers []*server) error {
	devices := chooseDevices(servers)
	markDegraded(servers, "full-devices")
	return errors.Join(holdFault(runOnEach(devices, device.fill)), runOnEach(devices, device.removeBallast))
}

// injectRemoteFailure takes down the tier and the second site. Any node can need the tier for a read.
func (r *stressRun) injectRemoteFailure() error {
	markDegraded(r.listMembers(), "remote-failure")
	return errors.Join(holdFault(cutPower([]*server{r.remote})), r.remote.start(nil))
}

// injectLostSSDs empties every SSD of a pool and restores its sets. The clients wait from before the recovery point,
// while moves and other background work go on. So the restore must lose nothing that a client can see.
func (r *stressRun) injectLostSSDs() error {
	p := chooseOne(r.pools...)
	r.client.requestGate.Lock()
	defer r.client.requestGate.Unlock()
	sets, err := r.drainStaging(p)
	if err != nil || len(sets) == 0 {
		return err
	}
	time.Sleep(rand.N(2 * time.Second))
	if err := errors.Join(r.eraseSSDs(p), r.restoreSets(p, sets)); err != nil {
		return err
	}
	for _, set := range sets {
		r.runCommand(fmt.Sprint("set lost ", set.ID))
	}
	return r.releaseHolds(sets)
}

// drainStaging returns the sets of p once their drives have all their bodies and records, or none if p is retired or has no SSDs.
// The caller keeps the clients waiting.
func (r *stressRun) drainStaging(p *pool) ([]poolSet, error) {
	if !r.hasSSDs {
		return nil, nil
	}
	r.runCommand("migration throttle 256KiB/s") // The run is to outlast the preparation.
	defer r.runCommand("migration throttle max")
	if _, err := r.chooseExpendable(r.chooseParity); err != nil {
		return nil, err
	}
	for startTime := time.Now(); slices.ContainsFunc(p.servers, r.mayHaveStagedBytes); time.Sleep(300 * time.Millisecond) {
		sets := r.listSets(p)
		if len(sets) == 0 {
			return nil, nil
		}
		r.releaseExtents(sets) // The quarantine of a cold start counts as staged.
		if r.runCommand("staging drain"); time.Since(startTime) > recoveryTimeout {
			return nil, fmt.Errorf("%s still has staged bytes after %s", p.name, recoveryTimeout)
		}
	}
	drainTime := time.Now()
	isBehind := func(set poolSet) bool { return set.RecoveryPoint.Before(drainTime) }
	sets := r.listSets(p)
	for ; slices.ContainsFunc(sets, isBehind); sets = r.listSets(p) {
		if time.Sleep(pollInterval); time.Since(drainTime) > recoveryTimeout {
			return nil, fmt.Errorf("a recovery point of %s is still before %s: %+v", p.name, drainTime, sets)
		}
	}
	return sets, nil
}

func (r *stressRun) eraseSSDs(p *pool) error {
	defer markDegraded(p.servers, "lost-ssds")
	return errors.Join(cutPower(p.servers), runOnEach(listDevices(p.servers, (*server).listSSDs), device.erase), r.startServers(p.servers))
}

// restoreSets also returns once p is retired.
func (r *stressRun) restoreSets(p *pool, sets []poolSet) error {
	return runOnEach(sets, func(set poolSet) error {
		return r.repeatCommandUnless(fmt.Sprintf("set restore %d --yes", set.ID), func(*command) bool { return len(r.listSets(p)) == 0 })
	})
}

func (r *stressRun) releaseExtents(sets []poolSet) {
	for _, set := range sets {
		r.runCommand(fmt.Sprintf("cluster release-extents %d --yes", set.ID))
	}
}

func (r *stressRun) mayHaveStagedBytes(s *server) bool {
	request, err := http.NewRequest(http.MethodGet, s.getEndpoint()+"/_poolstore/metrics", nil)
	if err != nil {
		return true
	}
	request.SetBasicAuth(r.client.credentials.AccessKeyID, r.client.credentials.SecretAccessKey)
	response, err := r.client.transport.RoundTrip(request)
	if err != nil {
		return true
	}
	metrics, err := io.ReadAll(response.Body)
	return errors.Join(err, response.Body.Close()) != nil || !bytes.Contains(metrics, []byte("\npoolstore_extent_staged_bytes 0\n"))
}

type poolSet struct {
	ID            int
	Pool          string
	RecoveryPoint time.Time `json:"recovery_point"`
}

// listSets returns no set once p is retired, and one with the ID zero if the status is unknown.
func (r *stressRun) listSets(p *pool) []poolSet {
	var status struct{ Sets []poolSet }
	if json.Unmarshal([]byte(r.runCommand("status").Output), &status) != nil || len(status.Sets) == 0 {
		return []poolSet{{}}
	}
	return slices.DeleteFunc(status.Sets, func(set poolSet) bool { return set.Pool != p.name })
}
