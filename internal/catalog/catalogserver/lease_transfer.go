package catalogserver

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// A gateway stores a read's lease at a majority of a set's voters, and may then be silent for a minute. So
// whoever takes over the right to delete must fetch the leases: a restarted voter, a new leader, and a slot's new owner.

// runLeaseCollections collects the other voters' leases when the replica starts, and in each term that it leads.
func (s *Set) runLeaseCollections() {
	voters := catalog.GetVoters(s.server.config.View.GetMap(), s.ID())
	if slices.Contains(voters, s.node) {
		s.collectLeases(voters, 0)
	}
	for collectedTerm := uint64(0); s.ctx.Err() == nil; {
		changed := s.group.Changed()
		if term := s.group.GetLeaderTerm(); term != 0 && term != collectedTerm {
			collectedTerm = term
			s.collectLeases(s.group.GetStatus().Voters, term)
			continue
		}
		select {
		case <-changed:
		case <-s.ctx.Done():
		}
	}
}

// collectLeases asks until all voters have answered, their leases have ended, or the replica's leader term is no longer term.
// It sets leaseTerm as soon as it has the leases of a majority.
func (s *Set) collectLeases(voters []clustermap.NodeID, term uint64) {
	ctx, cancel := context.WithTimeout(s.ctx, catalog.ReadLeaseDuration)
	defer cancel()
	answered := make(chan struct{}, len(voters))
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	for _, voter := range voters {
		calls.Go(func() {
			for backoff := (wait.Backoff{Min: catalog.PinInterval / 8, Max: catalog.PinInterval}); voter != s.node; {
				if listed, err := s.fetchLeases(ctx, s.ID(), voter); err == nil {
					s.pins.mergeLeases(listed)
					break
				} else if backoff.Sleep(ctx) != nil {
					return
				}
			}
			answered <- struct{}{}
		})
	}
	for answerCount := 0; answerCount < len(voters); {
		changed := s.group.Changed()
		if s.group.GetLeaderTerm() != term {
			return
		}
		select {
		case <-answered:
			if answerCount++; answerCount > len(voters)/2 {
				s.pins.leaseTerm.Store(term)
			}
		case <-changed:
		case <-ctx.Done():
			s.pins.leaseTerm.Store(term)
			return
		}
	}
}

func (s *Set) fetchLeases(ctx context.Context, set clustermap.SetID, voter clustermap.NodeID) (listed []listedLease, err error) {
	reply, err := s.server.config.Transport.Call(ctx, voter, rpc.ClassInteractive, catalog.MethodSetOperation,
		catalog.AppendRequestHeader(nil, catalog.OpListLeases, set), []byte("{}"))
	if err == nil {
		err = json.Unmarshal(reply, &listed)
	}
	return listed, err
}

// inheritRemoteLeases gives this set's voters the leases on remote objects from the former owners in
// payload, an AcquireCommand. It does not wait: remote deletes begin DropGracePeriod after a change of the epoch.
func (s *Set) inheritRemoteLeases(payload []byte) {
	var command catalog.AcquireCommand
	if json.Unmarshal(payload, &command) != nil {
		return
	}
	var sources []clustermap.SetID
	for _, handoff := range command.Handoffs {
		if len(handoff.Sources) > 0 && !slices.Contains(sources, handoff.Sources[0].Set) {
			sources = append(sources, handoff.Sources[0].Set)
		}
	}
	m, transport := s.server.config.View.GetMap(), s.server.config.Transport
	var inherited sync.Map // the IDs of the leases, which most voters have
	inheritFrom := func(source clustermap.SetID, voter clustermap.NodeID) {
		ctx, cancel := context.WithTimeout(s.ctx, catalog.ReadLeaseDuration)
		defer cancel()
		listed, _ := s.fetchLeases(ctx, source, voter) // The source has just sealed, so a majority of its voters runs.
		for _, lease := range listed {
			if lease.RemoteObject == "" || lease.IsReleased {
				continue
			}
			if _, isKnown := inherited.LoadOrStore(lease.ID, true); !isKnown {
				encoded, _ := json.Marshal(lease.ReadLease) // It has only integers, a string and a flag.
				for _, own := range catalog.GetVoters(m, s.ID()) {
					transport.CallAsync(own, rpc.ClassInteractive, catalog.MethodSetOperation, func([]byte, error) {},
						catalog.AppendRequestHeader(nil, catalog.OpLeaseExtents, s.ID()), encoded)
				}
			}
		}
	}
	for _, source := range sources {
		for _, voter := range catalog.GetVoters(m, source) {
			go func() {
				inheritFrom(source, voter)
				// A read that the source has answered just before its seal takes its lease afterwards.
				if wait.Sleep(s.ctx, catalog.PinInterval) == nil {
					inheritFrom(source, voter)
				}
			}()
		}
	}
}
