package control

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/replica"
)

// ResumeRequest is `cluster resume`.
type ResumeRequest struct {
	// Set is zero for every set that waits for its witnesses.
	Set clustermap.SetID `json:"set,omitempty"`
}

// ResumeResult names the sets that serve again.
type ResumeResult struct {
	Sets []clustermap.SetID `json:"sets"`
}

// ResumeSets ends the wait of a cold start for the witnesses that do not answer, and returns once the sets have leaders.
// It needs no control leader, and never starts a set that a witness has shown to be rolled back.
func (a *Agent) ResumeSets(ctx context.Context, request ResumeRequest) (ResumeResult, error) {
	if !a.hasJoined() {
		return ResumeResult{}, ErrNotJoined
	}
	a.recoverer.fetchNewestView(ctx)
	m := a.GetMap()
	sets := m.ListLiveSets()
	if request.Set != 0 {
		if !slices.Contains(sets, request.Set) {
			return ResumeResult{}, fmt.Errorf("set %d does not exist", request.Set)
		}
		sets = []clustermap.SetID{request.Set}
	}
	waiting := a.listSetsAwaitingWitnesses(ctx, m, sets)
	if len(waiting) == 0 {
		return ResumeResult{}, a.explainRefusedResume(ctx, m, request.Set)
	}
	a.config.Logger.Warn("operator resumes sets without their witnesses", "sets", waiting)
	_, errs := mapConcurrently(waiting, func(set clustermap.SetID) (struct{}, error) {
		a.services.Replicas.Resume(ctx, m.GetSet(set))
		if a.recoverer.hasLeader(ctx, set, forcedRecoveryTimeout) {
			return struct{}{}, nil
		}
		return struct{}{}, fmt.Errorf("%w: set %d has no leader %s after the resume: %s", ErrOutcomeUnknown, set, forcedRecoveryTimeout,
			describeWait(a.pollVoters(ctx, m, set)))
	})
	return ResumeResult{Sets: waiting}, errors.Join(errs...)
}

func (a *Agent) explainRefusedResume(ctx context.Context, m *clustermap.Map, set clustermap.SetID) error {
	if set == 0 {
		return errors.New("no set waits for the control group or another pool; nothing was changed")
	}
	return fmt.Errorf("set %d does not wait for the control group or another pool: %s; nothing was changed",
		set, describeWait(a.pollVoters(ctx, m, set)))
}

func describeWait(voters []replica.Status) string {
	if slices.ContainsFunc(voters, func(status replica.Status) bool { return status.Role == replica.RoleLeader }) {
		return "it has a leader"
	}
	for _, status := range voters {
		if status.WaitReason != "" {
			return status.WaitReason
		}
	}
	return fmt.Sprintf("%d of its voters run", len(voters))
}

func (a *Agent) listSetsAwaitingWitnesses(ctx context.Context, m *clustermap.Map, sets []clustermap.SetID) []clustermap.SetID {
	waiting, _ := mapConcurrently(sets, func(set clustermap.SetID) (clustermap.SetID, error) {
		if slices.ContainsFunc(a.pollVoters(ctx, m, set), replica.Status.AwaitsWitnesses) {
			return set, nil
		}
		return 0, nil
	})
	return slices.DeleteFunc(waiting, func(set clustermap.SetID) bool { return set == 0 })
}

// pollVoters returns the status of each voter of set that runs and answers.
func (a *Agent) pollVoters(ctx context.Context, m *clustermap.Map, set clustermap.SetID) (voters []replica.Status) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	statuses, _ := mapConcurrently(m.GetVoters(set), func(member clustermap.Member) (*replica.Status, error) {
		return callNode[*replica.Status](ctx, a.config.Transport, a.addresses.resolveAddress(m.GetNode(member.Node)), methodGetReplicaStatus, set)
	})
	for _, status := range statuses {
		if status != nil {
			voters = append(voters, *status)
		}
	}
	return voters
}

// AppendWaitingSets adds to the error of a query, which is all that an operator sees without a control leader.
func (a *Agent) AppendWaitingSets(ctx context.Context, err error) error {
	if !errors.Is(err, ErrUnavailable) {
		return err
	}
	m := a.GetMap()
	var names []string
	for _, set := range a.listSetsAwaitingWitnesses(ctx, m, m.ListLiveSets()) {
		names = append(names, fmt.Sprint("set ", set))
	}
	if len(names) == 0 {
		return err
	}
	return fmt.Errorf("%w. After a restart of most of their voters, these sets answer 503 until the control voters return: %s. %s",
		err, phrase.FormatList(names), clusterhealth.ResumeRemedy)
}
