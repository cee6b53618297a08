package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
)

// RestoreRequest holds the arguments of `set restore`.
type RestoreRequest struct {
	Set clustermap.SetID `json:"set"`
	control.LastResortOptions
}

// RestoreQuery asks for the progress of the restore that was started on Node.
type RestoreQuery struct {
	Set  clustermap.SetID `json:"set"`
	Node string           `json:"node,omitempty"`
}

// RestoreState is a step of a restore.
type RestoreState string

// The states of a restore, in their order.
const (
	// RestoreReady means that the set needs a restore, and none is running. An interrupted one would be continued.
	RestoreReady RestoreState = "ready"
	// RestoreReading means that a voter is loading the checkpoint, and then replaying the log.
	RestoreReading RestoreState = "reading"
	// RestoreStarting means that a replica has a catalog of a later generation than the archive, and no leader yet.
	RestoreStarting RestoreState = "starting"
	// RestoreCopying means that the set answers reads, while the other voters copy the catalog.
	RestoreCopying RestoreState = "copying"
	// RestoreChecking means that the set is in service, and is looking for the versions whose bodies were only staged.
	RestoreChecking  RestoreState = "checking"
	RestoreCompleted RestoreState = "completed"
	// RestoreFailed means that the voter has given up. The restore can be started again.
	RestoreFailed RestoreState = "failed"
)

// RestoreStatus describes a restore that is possible, running or completed.
type RestoreStatus struct {
	State RestoreState `json:"state"`
	// Node reads the archive, of which it has applied DoneBytes.
	Node       string `json:"node,omitempty"`
	DoneBytes  int64  `json:"done_bytes"`
	TotalBytes int64  `json:"total_bytes"`
	// AbsentNodes are the members whose drives or replicas do not answer.
	AbsentNodes []string `json:"absent_nodes,omitempty"`
	// AwaitedSets are unavailable while the set is checking. The check may need them, and goes on by itself.
	AwaitedSets []clustermap.SetID `json:"awaited_sets,omitempty"`
	// Obstacle is the cause and the remedy that `status` has for a set that is still starting.
	Obstacle string `json:"obstacle,omitempty"`
	Error    string `json:"error,omitempty"`
	Report
}

// HasEnded reports whether the operator has nothing more to wait for.
func (s RestoreStatus) HasEnded() bool {
	return s.State == RestoreCompleted || s.State == RestoreFailed || len(s.AwaitedSets) > 0
}

// restorePlan is the result of the checks that precede a restore.
type restorePlan struct {
	survey        replica.Survey
	stored        listing
	chain         chain
	recoveryPoint time.Time
	node          clustermap.NodeID
	// isListed means that enough drives have answered, and isNewest that chain is newer than every log.
	isListed, isNewest bool
}

func (s *Service) listMemberNodes(set clustermap.SetID) (nodes []clustermap.NodeID, err error) {
	m := s.config.View.GetMap()
	if !slices.Contains(m.ListLiveSets(), set) {
		return nil, fmt.Errorf("set %d does not exist, or is no longer in use", set)
	}
	for _, member := range m.GetSet(set).Members {
		nodes = append(nodes, member.Node)
	}
	return nodes, nil
}

func (s *Service) getNodeName(id clustermap.NodeID) string {
	if node := s.config.View.GetMap().GetNode(id); node != nil {
		return node.Name
	}
	return fmt.Sprint("node ", id)
}

// planRestore returns the reason not to restore a set, if there is one. plan.survey is valid even then.
func (s *Service) planRestore(ctx context.Context, set clustermap.SetID) (plan restorePlan, err error) {
	nodes, nodesErr := s.listMemberNodes(set)
	drives, err := s.getDrives(set)
	if err := cmp.Or(nodesErr, err); err != nil {
		return plan, err
	}
	if plan.survey = s.config.Replicas.SurveyGroup(ctx, replica.GroupID(set), nodes); plan.survey.Leader != 0 {
		return plan, fmt.Errorf("set %d has a leader, so there is nothing to restore", set)
	}
	if plan.stored, err = drives.listAllPieces(ctx); err != nil {
		return plan, fmt.Errorf("%w; start the set's nodes, each with a working catalog-dir, which may be empty", err)
	}
	var exists bool
	plan.isListed = true
	if plan.chain, exists = plan.stored.findChain(); !exists {
		return plan, fmt.Errorf("the drives of set %d hold no readable archive of its catalog; put its SSDs back if there is any way to, "+
			"or give the set up with `poolstore set abandon %d`", set, set)
	}
	plan.recoveryPoint = plan.chain.getRecoveryPoint(s.config.Now())
	archived := clustermap.CommitMark{Generation: plan.chain.parts[0].generation, Index: plan.chain.last.Index}
	var survivors []string
	for _, node := range slices.Sorted(maps.Keys(plan.survey.Logs)) {
		// A longer log of an earlier term ends with entries that were never committed.
		log := plan.survey.Logs[node]
		if hasStaleTail := log.Generation == archived.Generation && plan.survey.LastTerms[node] < plan.chain.last.Term; !log.IsBehind(archived) && !hasStaleTail {
			survivors = append(survivors, s.getNodeName(node))
		}
	}
	if len(survivors) > 0 {
		return plan, fmt.Errorf("the catalog of set %d on %s is at least as new as the archive; if the set does not return by itself, "+
			"follow `poolstore status`, or use `poolstore cluster recover %d`", set, strings.Join(survivors, ", "), set)
	}
	plan.isNewest = true
	for _, node := range catalog.GetVoters(s.config.View.GetMap(), set) {
		if slices.Contains(plan.survey.Running, node) && plan.stored.answering.Contains(slices.Index(nodes, node)) {
			plan.node = node
			return plan, nil
		}
	}
	return plan, fmt.Errorf("no voter of set %d runs a replica; start one with a working catalog-dir", set)
}

// FindNewerArchive describes an archive that is newer than every surviving log of the set. An override would discard it.
// The result is zero if there is none, or if too few of the set's members run to read one.
func (s *Service) FindNewerArchive(ctx context.Context, set clustermap.SetID) (newer control.NewerArchive, err error) {
	m := s.config.View.GetMap()
	if m.GetFormatVersion() < clustermap.FormatVersion5 {
		return newer, nil
	}
	plan, refusal := s.planRestore(ctx, set)
	if !plan.isListed && plan.survey.Leader == 0 && len(plan.survey.Running) >= m.GetSetPool(set).DataShards {
		return newer, refusal
	} else if !plan.isNewest {
		return newer, ctx.Err()
	}
	newer.RecoveryPoint = plan.recoveryPoint
	newer.IsForked, err = s.hasForkedQuorum(ctx, set, plan)
	return newer, err
}

// hasForkedQuorum reports whether a quorum's logs have entries that the archive's history has given up.
// An operator has then put those replicas back, to undo an override or a rollback.
func (s *Service) hasForkedQuorum(ctx context.Context, set clustermap.SetID, plan restorePlan) (bool, error) {
	last, checkpoint := plan.survey.QuorumLast, plan.chain.parts[0]
	isCurrent := func(log clustermap.CommitMark) bool { return log.Generation >= checkpoint.generation }
	switch {
	case last.Index == 0 || len(plan.survey.Logs) == 0:
		return false, nil
	case !slices.ContainsFunc(slices.Collect(maps.Values(plan.survey.Logs)), isCurrent):
		return true, nil
	case last.Index > plan.chain.last.Index:
		return true, nil
	case last.Index == checkpoint.lastIndex:
		return last.Term != checkpoint.lastTerm, nil
	}
	index := slices.IndexFunc(plan.chain.logs, func(b block) bool { return b.afterIndex < last.Index && last.Index <= b.lastIndex })
	if index < 0 { // A checkpoint has no terms but its last.
		return last.Term > checkpoint.lastTerm, nil
	}
	drives, err := s.getDrives(set)
	if err != nil {
		return false, err
	}
	b := plan.chain.logs[index]
	payload, err := drives.readBlock(ctx, b, plan.stored.storingMembers[b])
	if err != nil {
		return false, err
	}
	entries, err := decodeEntries(b, payload)
	return err == nil && entries[last.Index-b.afterIndex-1].Term != last.Term, err
}

// RestoreSet starts to rebuild a set's catalog from its archive, or reports the restore that is running.
// The caller must have verified the cluster secret.
func (s *Service) RestoreSet(ctx context.Context, request RestoreRequest) (RestoreStatus, error) {
	if err := s.config.Agent.Sync(ctx); err != nil {
		return RestoreStatus{}, fmt.Errorf("a restore needs the control group: %w", err)
	}
	if s.config.View.GetMap().GetFormatVersion() < clustermap.FormatVersion5 {
		return RestoreStatus{}, errors.New("sets have archives only from format version 5, after `poolstore cluster upgrade`")
	}
	status, plan, err := s.inspectSet(ctx, RestoreQuery{Set: request.Set})
	if err == nil && status.State == RestoreCompleted {
		err = fmt.Errorf("set %d has a leader, so there is nothing to restore. `poolstore set lost %d` describes its restore of %s",
			request.Set, request.Set, status.RestoreTime.Format(time.RFC3339))
	}
	if err == nil && status.State == RestoreReady {
		// A silent node may have an intact catalog.
		if _, err = s.config.Agent.CheckNodesGone(ctx, plan.survey.Silent, request.IsPoweredOff); err != nil {
			err = fmt.Errorf("set %d has replicas that do not answer, and may be intact: %w", request.Set, err)
		}
	}
	if err != nil {
		return RestoreStatus{}, fmt.Errorf("%w; nothing was changed", err)
	} else if status.State != RestoreReady || request.IsDryRun {
		return status, nil
	}
	s.config.Logger.Warn("operator restores a set from its archive", "set", request.Set, "node", status.Node, "recovery_point", status.RecoveryPoint)
	if _, err := rpc.CallJSON[struct{}](ctx, s.config.Transport, plan.node, rpc.ClassInteractive, methodStartRestore, request.Set); err != nil {
		return RestoreStatus{}, fmt.Errorf("%w: %s has not confirmed the start: %v; repeat the command", control.ErrOutcomeUnknown, status.Node, err)
	}
	status.State = RestoreReading
	return status, nil
}

// GetRestoreStatus fails while nothing could continue the restore, as when too many nodes are down.
func (s *Service) GetRestoreStatus(ctx context.Context, query RestoreQuery) (RestoreStatus, error) {
	status, plan, err := s.inspectSet(ctx, query)
	if err != nil && len(plan.chain.parts) > 0 && slices.ContainsFunc(slices.Collect(maps.Values(plan.survey.Logs)), func(log clustermap.CommitMark) bool {
		return log.Generation > plan.chain.parts[0].generation
	}) {
		return RestoreStatus{State: RestoreStarting, Obstacle: s.describeWitnessWait(ctx, query.Set), Report: Report{Set: query.Set}}, nil
	}
	return status, err
}

// describeWitnessWait returns "" unless set waits for other pools, which only the operator can end.
func (s *Service) describeWitnessWait(ctx context.Context, set clustermap.SetID) string {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	cluster, _ := s.config.Agent.GetStatus(ctx) // The next poll repeats it.
	for _, problem := range cluster.ProblemDetails {
		if slices.Contains(problem.Sets, set) && strings.Contains(problem.Remedy, "cluster resume") {
			return problem.Cause + ". Remedy: " + problem.Remedy + "."
		}
	}
	return ""
}

func (s *Service) inspectSet(ctx context.Context, query RestoreQuery) (status RestoreStatus, plan restorePlan, err error) {
	nodes, err := s.listMemberNodes(query.Set)
	if err != nil {
		return status, plan, err
	}
	jobs := s.pollJobs(ctx, query.Set, nodes)
	if index := slices.IndexFunc(jobs, func(job RestoreStatus) bool { return job.State == RestoreReading }); index >= 0 {
		return jobs[index], plan, nil
	}
	if plan, err = s.planRestore(ctx, query.Set); plan.survey.Leader != 0 {
		status, err = s.describeRestoredSet(ctx, query.Set, plan.survey, err)
		return status, plan, err
	}
	if index := slices.IndexFunc(jobs, func(job RestoreStatus) bool { return job.State == RestoreFailed && job.Node == query.Node }); index >= 0 {
		return jobs[index], plan, nil
	} else if err != nil {
		return status, plan, err
	}
	return s.describePlan(query.Set, plan, nodes), plan, nil
}

func (s *Service) describePlan(set clustermap.SetID, plan restorePlan, nodes []clustermap.NodeID) RestoreStatus {
	status := RestoreStatus{
		State: RestoreReady, Node: s.getNodeName(plan.node), TotalBytes: sumBlockBytes(plan.chain.listBlocks()),
		Report: Report{Set: set, RecoveryPoint: plan.recoveryPoint, IsTruncated: plan.chain.isTruncated},
	}
	for member, node := range nodes {
		if !plan.stored.answering.Contains(member) || slices.Contains(plan.survey.Silent, node) {
			status.AbsentNodes = append(status.AbsentNodes, s.getNodeName(node))
		}
	}
	return status
}

// describeRestoredSet returns refusal unless a restore has started the set's present generation.
func (s *Service) describeRestoredSet(ctx context.Context, set clustermap.SetID, survey replica.Survey, refusal error) (RestoreStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	reports, err := s.readReports(ctx, set, getReportPrefix(set))
	index := slices.IndexFunc(reports, func(report storedReport) bool { return report.Generation == survey.Logs[survey.Leader].Generation })
	if err != nil || index < 0 {
		return RestoreStatus{}, refusal
	}
	status := RestoreStatus{State: RestoreChecking, Report: reports[index].Report}
	if m := s.config.View.GetMap(); status.IsChecked {
		status.State = RestoreCompleted
	} else if survey.VoterCount < min(2*m.GetSetPool(set).ParityShards, len(m.GetVoters(set))) {
		status.State = RestoreCopying
		for _, node := range catalog.GetVoters(m, set) {
			if !slices.Contains(survey.Running, node) {
				status.AbsentNodes = append(status.AbsentNodes, s.getNodeName(node))
			}
		}
	} else if cluster, err := s.config.Agent.GetStatus(ctx); err == nil {
		for _, other := range cluster.Sets {
			if other.ID != set && other.State == control.Unavailable {
				status.AwaitedSets = append(status.AwaitedSets, other.ID)
			}
		}
	}
	return status, nil
}

// pollJobs returns the last job of each of nodes, or the zero value.
func (s *Service) pollJobs(ctx context.Context, set clustermap.SetID, nodes []clustermap.NodeID) []RestoreStatus {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	jobs := make([]RestoreStatus, len(nodes))
	var calls sync.WaitGroup
	for index, node := range nodes {
		calls.Go(func() {
			// The job of a silent node gives up if another restore has come first.
			jobs[index], _ = rpc.CallJSON[RestoreStatus](ctx, s.config.Transport, node, rpc.ClassInteractive, methodGetRestoreJob, set)
		})
	}
	calls.Wait()
	return jobs
}

// IsRestoredCompletely reports whether a restore from an archive that was not truncated has begun that generation of set.
func (s *Service) IsRestoredCompletely(ctx context.Context, set clustermap.SetID, generation uint64) (bool, error) {
	if s.config.View.GetMap().GetFormatVersion() < clustermap.FormatVersion5 {
		return false, nil
	}
	reports, err := s.readReports(ctx, set, getReportPrefix(set))
	return slices.ContainsFunc(reports, func(report storedReport) bool {
		return report.Generation == generation && !report.IsTruncated && !report.IsOverride
	}), err
}
