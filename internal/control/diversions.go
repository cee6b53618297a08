package control

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// maxDiversionAttempts outlasts a command that changes the map meanwhile, and the handoffs that follow it.
const maxDiversionAttempts = 3

// minDiversionWait extends those attempts, so that they also outlast the election of a set that has room.
const minDiversionWait = 3 * time.Second

// diversionTimeout covers an election, and the new leader's polls of a node that has stopped answering.
const diversionTimeout = electionTimeout

// refusalLifetime is how long a set that has refused a write receives no slots. That keeps them from oscillating if
// the measurements do not show the cause, such as a full staging directory. It is longer than the retries of any request.
const refusalLifetime = 15 * time.Second

// slotDiverter keeps writes going to sets with room. The rules are those of clustermap.Diversion.
type slotDiverter struct {
	*leaderTerm
	monitor        *healthMonitor
	maps           *mapChanger
	diversionCalls singleflight.Group
	refusalTimes   sync.Map // the time.Time of the last refusal, by clustermap.SetID
}

// writeRefusal is the request of methodDivertFullSets. Without BodyBytes it is encoded as the set's ID, as before format version 5.
type writeRefusal struct {
	Set       clustermap.SetID `json:"Set"`
	BodyBytes int64            `json:"BodyBytes"` // as clustermap.Measurements.RefusedBytes
}

// sizedRefusal is a writeRefusal with the default encoding.
type sizedRefusal writeRefusal

// MarshalJSON implements json.Marshaler.
func (r writeRefusal) MarshalJSON() ([]byte, error) {
	if r.BodyBytes == 0 {
		return json.Marshal(r.Set)
	}
	return json.Marshal(sizedRefusal(r))
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *writeRefusal) UnmarshalJSON(encoded []byte) error {
	if bytes.HasPrefix(encoded, []byte("{")) {
		return json.Unmarshal(encoded, (*sizedRefusal)(r))
	}
	return json.Unmarshal(encoded, &r.Set)
}

// DivertFullSets makes the leader measure the drives and divert the slots of full sets now, and returns with the resulting
// map installed. A gateway calls it when set has refused a write. bodyBytes is the size of a streamed body for which the
// drives had no room, and otherwise zero. Concurrent calls with equal arguments share one request.
func (a *Agent) DivertFullSets(set clustermap.SetID, bodyBytes int64) error {
	refusal := writeRefusal{Set: set}
	if a.GetMap().GetFormatVersion() >= clustermap.FormatVersion5 {
		refusal.BodyBytes = bodyBytes
	}
	_, err, _ := a.diversionCalls.Do(fmt.Sprint(refusal), func() (any, error) {
		ctx, cancel := context.WithTimeout(a.ctx, diversionTimeout)
		defer cancel()
		if _, err := queryLeader[struct{}](ctx, a, methodDivertFullSets, refusal); err != nil {
			return nil, err
		}
		return nil, a.Sync(ctx)
	})
	return err
}

// IsClusterFull reports whether the leader's last measurement found no room for new bodies.
func (a *Agent) IsClusterFull() bool { return a.isClusterFull.Load() }

func (d *slotDiverter) handleDivertFullSets(_ context.Context, refusal writeRefusal) (struct{}, error) {
	_, err, _ := d.diversionCalls.Do(fmt.Sprint(refusal), func() (any, error) {
		for attempt, startTime := 1, time.Now(); ; attempt++ {
			waitForSignal(d.ctx, nil, diversionDelay)
			d.monitor.pollNodes(d.ctx)
			isSettled := func() bool { return d.getState().IsOwnershipSettled() }
			d.monitor.observed.waitUntil(d.ctx, deliveryTimeout, isSettled)
			isStale, err := d.tryUpdateDiversions(refusal)
			if d.ctx.Err() != nil { // handleOnLeader reports errInterrupted, and the gateway asks the next leader
				return nil, d.ctx.Err()
			}
			if !isStale || err != nil || attempt >= maxDiversionAttempts && time.Since(startTime) >= minDiversionWait {
				return nil, err
			}
		}
	})
	return struct{}{}, err
}

// updateDiversions diverts the slots of full sets, or else returns slots to sets that have room again.
func (d *slotDiverter) updateDiversions() error {
	_, err := d.tryUpdateDiversions(writeRefusal{})
	return err
}

func (d *slotDiverter) findRecentRefusals() map[clustermap.SetID]bool {
	sets := map[clustermap.SetID]bool{}
	for set, refusalTime := range d.refusalTimes.Range {
		if time.Since(refusalTime.(time.Time)) <= refusalLifetime {
			sets[set.(clustermap.SetID)] = true
		}
	}
	return sets
}

// tryUpdateDiversions changes nothing, and reports isStale, if another change of the map is under way,
// or if a set that did not answer, perhaps during a change of its leader, may make the difference.
func (d *slotDiverter) tryUpdateDiversions(refusal writeRefusal) (isStale bool, err error) {
	snapshot := d.monitor.takeSnapshot(0)
	measured := snapshot.MeasureSpace()
	measured.RefusingSet, measured.RefusedBytes = refusal.Set, refusal.BodyBytes
	for _, pool := range d.listPoolsAwaitingVote(snapshot.Map) {
		for _, set := range snapshot.Map.ListPoolSets(pool.ID) {
			measured.Unavailable[set] = true
		}
	}
	if refusal.Set != 0 && !snapshot.Map.IsRefusedBodyOversized(measured) {
		d.refusalTimes.Store(refusal.Set, time.Now())
	}
	measured.RecentRefusals = d.findRecentRefusals()
	hasUnavailableSet := slices.Contains(slices.Collect(maps.Values(measured.Unavailable)), true)
	if hasUnavailableSet && slices.ContainsFunc(snapshot.Map.ListLiveSets(), d.maps.needsReconciliation) {
		return true, nil // checkSealable could withhold the seal, and the slots would have no owner.
	}
	if !snapshot.IsOwnershipSettled() || !snapshot.Map.MayChangeDiversions(measured) {
		return !snapshot.IsOwnershipSettled() || hasUnavailableSet, nil
	}
	if snapshot.Map.Run != nil {
		d.monitor.measureUsage(snapshot.Map, &measured)
	}
	err = d.maps.changeMapAutomatically(controlstate.KindFullSetHandoff, func(change *controlstate.MapChange) bool {
		isStale = d.getState().Map != snapshot.Map
		sets := change.Map.DivertFullSets(measured)
		if len(sets) == 0 && len(measured.RecentRefusals) == 0 {
			sets, change.Operation.Kind = change.Map.ReturnDivertedSlots(measured), controlstate.KindSlotReturn
		}
		change.Operation.Subject = d.monitor.describeSets(change.Map, sets)
		return len(sets) > 0 && !isStale && d.maps.checkCountedOverridesReconciled(snapshot.Map, change.Map) == nil
	})
	return isStale, err
}
