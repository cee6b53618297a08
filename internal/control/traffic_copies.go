package control

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// The nodes' views can restore all of the control state but the traffic totals, so one set keeps a copy of those.
// Counts only grow. A leader therefore raises its totals to every set's copy before it overwrites that, and an outdated copy is harmless.

const (
	// trafficCopyInterval is how much traffic is lost with the control group's log.
	trafficCopyInterval = 5 * time.Minute
	// trafficRetryInterval separates the attempts to read a set's copy.
	trafficRetryInterval  = 5 * time.Second
	trafficPropertyPrefix = "traffic/1/"
	// trafficPageRows stay below catalog.MaxPropertyBytes with the longest names.
	trafficPageRows = 200
)

type trafficPage struct {
	Month string                  `json:"month"`
	Rows  []clustermap.TrafficRow `json:"rows"`
}

// maintainTrafficCopy runs until the term ends.
func (t *leaderTerm) maintainTrafficCopy() {
	copies := map[clustermap.SetID]map[string][]byte{} // the properties of each set that is merged
	for copyTime := time.Now(); ; {
		s, delay := t.getState(), trafficCopyInterval
		sets := s.Map.ListLiveSets()
		if s.GetFormatVersion() < clustermap.FormatVersion6 {
			sets = nil
		}
		unmerged := slices.DeleteFunc(slices.Clone(sets), func(set clustermap.SetID) bool { return copies[set] != nil })
		stored, errs := mapConcurrently(unmerged, t.readTrafficCopy)
		for index, set := range unmerged {
			if errs[index] != nil {
				delay = trafficRetryInterval
			} else if err := t.mergeTrafficCopy(stored[index]); err != nil {
				t.logBackgroundError("restore the traffic totals", err)
			} else {
				copies[set] = stored[index]
			}
		}
		if time.Since(copyTime) >= trafficCopyInterval {
			copyTime = time.Now()
			for _, set := range sets {
				if copies[set] != nil && s.Map.GetSetPool(set).State != clustermap.PoolDraining && t.writeTrafficCopy(set, copies[set]) == nil {
					break
				}
			}
		}
		if !waitForSignal(t.ctx, nil, delay) {
			return
		}
	}
}

func (t *leaderTerm) readTrafficCopy(set clustermap.SetID) (map[string][]byte, error) {
	ctx, cancel := context.WithTimeout(t.ctx, clusterhealth.SetCallTimeout)
	defer cancel()
	properties, err := t.agent.services.Properties.ListProperties(ctx, set, trafficPropertyPrefix)
	stored := map[string][]byte{}
	for _, property := range properties {
		stored[property.Name] = property.Value
	}
	return stored, err
}

func (t *leaderTerm) mergeTrafficCopy(stored map[string][]byte) error {
	months := map[string][]clustermap.TrafficRow{}
	for _, name := range slices.Sorted(maps.Keys(stored)) {
		var page trafficPage
		if err := codec.DecodeJSON(stored[name], &page); err != nil {
			return fmt.Errorf("decode property %q: %w", name, err)
		}
		months[page.Month] = append(months[page.Month], page.Rows...)
	}
	for _, month := range slices.Sorted(maps.Keys(months)) {
		if missing := t.getState().Traffic.ListMissingRows(month, months[month]); len(missing) > 0 {
			t.logger.Warn("restoring the traffic totals from a set's copy", "month", month, "row_count", len(missing))
			batch := clustermap.TrafficBatch{TrafficBatchID: clustermap.TrafficBatchID{Process: rand.Uint64(), Sequence: 1}, Rows: missing}
			if err := t.commitCommand(controlstate.Command{Traffic: &controlstate.TrafficUpdate{Month: month, Batch: batch}}); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeTrafficCopy updates the properties of set, and stored, which has their values.
func (t *leaderTerm) writeTrafficCopy(set clustermap.SetID, stored map[string][]byte) error {
	expected := map[string][]byte{}
	for name := range stored {
		expected[name] = nil // deletes it
	}
	for month, traffic := range t.getState().Traffic.Months {
		for index, rows := range slices.Collect(slices.Chunk(traffic.ListRows(""), trafficPageRows)) {
			encoded, err := json.Marshal(trafficPage{month, rows})
			if err != nil {
				return err
			}
			expected[fmt.Sprint(trafficPropertyPrefix, month, "/", index)] = encoded
		}
	}
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		if bytes.Equal(stored[name], expected[name]) {
			continue
		}
		ctx, cancel := context.WithTimeout(t.ctx, clusterhealth.SetCallTimeout)
		err := t.agent.services.Properties.SetProperty(ctx, set, catalog.Property{Name: name, Value: expected[name]})
		if cancel(); err != nil {
			return err
		}
		stored[name] = expected[name]
	}
	return nil
}
