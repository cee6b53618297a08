package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica/recovery"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// The control group's commit marks stand still while it is down, and are restored with the pools that have its
// votes. So the voters of clustermap.Map.ListWitnessSets keep a set's mark too.

// The peer marks are a small file on the drive, with a JSON object of clustermap.CommitMark by set ID. A set that the file
// lacks has never been seen to run. A new pool's drives start with an empty object, so a missing file means lost marks.
const (
	peerMarksName    = "peers.mark"
	peerMarksVersion = 1
	// peerMarkTimeout covers a dial and a TLS handshake. It is what a silent witness adds to a cold start.
	peerMarkTimeout = time.Second
)

const methodGetPeerMark = rpc.MethodBaseNode

type peerMarks map[clustermap.SetID]clustermap.CommitMark

// peerMarkState is never modified in place.
type peerMarkState struct {
	marks peerMarks
	// hasLostMarks means that the drive, or one that it replaces, may have had a mark of a set that marks lacks.
	hasLostMarks bool
}

// peerMarkFile keeps the commit marks of the sets for which the drive's set is a witness.
type peerMarkFile struct {
	local  *localDrive
	opened *drive.Drive
	set    clustermap.SetID
	state  atomic.Pointer[peerMarkState]
	stored peerMarks // nil if the file is missing or unreadable
}

// startPeerMarks loads the drive's peer marks, and keeps them current until stop is called.
func (d *localDrive) startPeerMarks(opened *drive.Drive, assigned clustermap.Drive) (stop func()) {
	f := &peerMarkFile{local: d, opened: opened, set: assigned.Set}
	f.loadMarks(assigned)
	f.storeMarks()
	d.peerMarks.Store(f)
	ctx, cancel := context.WithCancel(context.Background())
	var updates sync.WaitGroup
	updates.Go(func() {
		for delay := commitMarkPollInterval; wait.Sleep(ctx, delay) == nil; f.storeMarks() {
			if delay = commitMarkInterval; !f.advanceMarks(ctx) {
				delay = commitMarkPollInterval
			}
		}
	})
	return func() {
		d.peerMarks.Store(nil)
		cancel()
		updates.Wait()
	}
}

func (f *peerMarkFile) loadMarks(assigned clustermap.Drive) {
	marks := peerMarks{}
	content, err := drive.ReadFile(f.opened, peerMarksName, peerMarksVersion)
	if err == nil {
		err = codec.DecodeJSON(content, &marks)
	}
	if err == nil {
		f.stored = marks
		f.state.Store(&peerMarkState{marks: marks})
		return
	}
	ownMark, ownErr := readCommitMark(f.opened, commitMarkName)
	isNewPool := assigned.Founder && ownErr == nil && ownMark.Index == 0
	// The release of format version 4 writes no empty file.
	mayLackFile := isNewPool || f.local.node.agent.GetMap().GetFormatVersion() < clustermap.FormatVersion5
	f.state.Store(&peerMarkState{marks: peerMarks{}, hasLostMarks: !mayLackFile || !errors.Is(err, fs.ErrNotExist)})
}

// storeMarks writes nothing while marks are lost, because the file would deny that they ever existed.
func (f *peerMarkFile) storeMarks() {
	state := f.state.Load()
	if state.hasLostMarks || f.stored != nil && maps.Equal(state.marks, f.stored) || f.opened.Err() != nil || f.local.isHung() {
		return
	}
	if f.opened.VerifyIdentity(); f.opened.Err() != nil { // a blank replacement may join another set
		return
	}
	content, err := json.Marshal(state.marks)
	if err == nil {
		err = drive.WriteFile(f.opened, peerMarksName, peerMarksVersion, content)
	}
	if err != nil { // A full drive repeats this every second.
		f.local.logger.Debug("cannot store the peer marks", "error", err)
		return
	}
	f.stored = state.marks
}

// advanceMarks reports whether every witnessed set has a mark, and drops those of other sets. A member without a vote asks no set.
func (f *peerMarkFile) advanceMarks(ctx context.Context) (isComplete bool) {
	n, previous := f.local.node, f.state.Load()
	m, services := n.agent.GetMap(), n.services.Load()
	sets := m.ListWitnessedSets(f.set)
	summaries := make([]clustermap.SetSummary, len(sets))
	if slices.Contains(catalog.GetVoters(m, f.set), n.agent.GetNodeID()) {
		var calls sync.WaitGroup
		for index, set := range sets {
			calls.Go(func() {
				callContext, cancel := context.WithTimeout(ctx, peerMarkTimeout)
				defer cancel()
				// The zero summary of a failed call neither advances nor contradicts a mark.
				summaries[index], _ = services.Catalog.GetSummary(callContext, set)
				services.Replicas.ReportMissingMark(ctx, m.GetSet(set), summaries[index], previous.marks[set])
			})
		}
		calls.Wait()
	}
	marks := peerMarks{}
	for index, set := range sets {
		mark := previous.marks[set]
		if mark.AdvanceToSummary(summaries[index]); mark.Generation != 0 {
			marks[set] = mark
		}
	}
	isComplete = len(marks) == len(sets)
	f.state.Store(&peerMarkState{marks: marks, hasLostMarks: previous.hasLostMarks && !isComplete})
	return isComplete
}

type peerMarkRequest struct {
	Witness clustermap.SetID `json:"Witness"`
	Set     clustermap.SetID `json:"Set"`
}

func (n *Node) handleGetPeerMark(_ context.Context, _ clustermap.NodeID, request peerMarkRequest) (recovery.WitnessReply, error) {
	for _, local := range n.drives {
		file, set := local.peerMarks.Load(), local.getReplica()
		if file == nil || file.set != request.Witness || local.getAttachedSet() != file.set {
			continue
		}
		state := file.state.Load()
		mark, exists := state.marks[request.Set]
		if !exists && state.hasLostMarks {
			return recovery.WitnessReply{}, fmt.Errorf("drive %s has lost its mark of set %d", local.Path, request.Set)
		}
		return recovery.WitnessReply{Mark: mark, IsLeader: set != nil && set.Group().IsLeader()}, nil
	}
	return recovery.WitnessReply{}, fmt.Errorf("%w: set %d", catalog.ErrNoReplica, request.Witness)
}
