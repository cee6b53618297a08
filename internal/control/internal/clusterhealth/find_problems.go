package clusterhealth

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/fault"
)

// finding is one occurrence of a problem. Findings with an equal findingClass become one Problem,
// so that a rack's loss is a few lines however many sets it touches.
type finding struct {
	findingClass
	subject   string // a node, a drive or a set, as operators name it
	node      string
	sets      []*SetHealth
	detail    string // follows the subjects; the first finding's stands for its class
	startTime time.Time
}

// findingClass holds the texts of a problem, which is shown as "title: subjects (detail)".
type findingClass struct {
	kind          fault.Kind
	pool          string
	title, remedy string
	cause         string     // a detail that all findings of the class share
	data          DataSafety // if empty, the state of the sets decides
	isAdvice      bool
	isCritical    bool // requests fail although their sets are available
}

// listProblems returns every problem, the most severe first.
func (s *Snapshot) listProblems(sets []*SetHealth) []Problem {
	var findings []finding
	for _, set := range sets {
		findings = append(append(findings, s.findSetProblems(set)...), s.findMemberProblems(set)...)
	}
	findings = append(findings, s.findNodeFaults(sets)...)
	findings = slices.Concat(findings, s.findFailingControlVoters(findings), s.findControlProblems(), s.findMissingControlVoters(),
		s.findRunProblems(sets), s.findRackProblems(), s.findDeletionHolds(), s.findLostPolicies())
	var classes []findingClass
	groups := map[findingClass][]finding{}
	for _, found := range findings {
		if groups[found.findingClass] == nil {
			classes = append(classes, found.findingClass)
		}
		groups[found.findingClass] = append(groups[found.findingClass], found)
	}
	problems := []Problem{}
	for _, class := range classes {
		problems = append(problems, s.mergeFindings(groups[class]))
	}
	order := []Severity{SeverityCritical, SeverityWarning, SeverityAdvice}
	slices.SortStableFunc(problems, func(a, b Problem) int {
		return slices.Index(order, a.Severity) - slices.Index(order, b.Severity)
	})
	return problems
}

// mergeFindings derives the severity and the impact, which no finder states for itself.
func (s *Snapshot) mergeFindings(findings []finding) Problem {
	first := findings[0]
	problem := Problem{Kind: first.kind, Pool: first.pool, Remedy: first.remedy, Severity: SeverityWarning}
	var subjects []string
	var sets []*SetHealth
	for _, found := range findings {
		subjects, problem.Nodes = AppendNew(subjects, found.subject), AppendNew(problem.Nodes, found.node)
		for _, set := range found.sets {
			sets, problem.Sets = AppendNew(sets, set), AppendNew(problem.Sets, set.ID)
		}
		if problem.StartTime.IsZero() || !found.startTime.IsZero() && found.startTime.Before(problem.StartTime) {
			problem.StartTime = found.startTime
		}
	}
	if problem.Cause = first.title; len(subjects) > 0 {
		problem.Cause += ": " + phrase.FormatList(subjects)
	}
	if detail := cmp.Or(first.cause, first.detail); detail != "" {
		problem.Cause += " (" + detail + ")"
	}
	weakest := problem.assessSafety(sets)
	doRequestsFail := problem.Data == DataUnavailable
	switch problem.Data = cmp.Or(first.data, problem.Data); {
	case first.isAdvice:
		problem.Severity = SeverityAdvice
	case first.isCritical || doRequestsFail || problem.Data != DataSafe && problem.Data != DataUnknown:
		problem.Severity = SeverityCritical
	}
	if s.Map.Run != nil {
		problem.Run = RunContinues
		if s.Run.State != controlstate.RunRunning || doRequestsFail {
			problem.Run = RunWaits
		}
	}
	problem.Impact = problem.describeImpact(weakest, doRequestsFail)
	return problem
}

// assessSafety sets Data and FailuresTolerated from the weakest of sets, which it returns.
func (p *Problem) assessSafety(sets []*SetHealth) clustermap.SetID {
	if p.Data = DataSafe; len(sets) == 0 {
		return 0
	}
	order := []DataSafety{DataLost, DataUnavailable, DataAtRisk, DataUnknown, DataSafe}
	weakest := slices.MinFunc(sets, func(a, b *SetHealth) int {
		return cmp.Or(slices.Index(order, a.getDataSafety())-slices.Index(order, b.getDataSafety()),
			a.countToleratedFailures()-b.countToleratedFailures())
	})
	if p.Data = weakest.getDataSafety(); p.Data != DataUnknown {
		p.FailuresTolerated = new(weakest.countToleratedFailures())
	}
	return weakest.ID
}

func (s *SetHealth) getDataSafety() DataSafety {
	switch {
	case s.getState() == Unavailable:
		return DataUnavailable
	case s.Check.shards.UnrecoverableExtentCount > 0:
		return DataLost
	case s.countToleratedFailures() > 0:
		return DataSafe
	case s.CountMembers(MemberHealth.isCatchingUp) > 0:
		return DataUnknown // a drive that is being checked may well be complete
	}
	return DataAtRisk
}

// AppendNew appends item unless it is zero or already in items.
func AppendNew[T comparable](items []T, item T) []T {
	var zero T
	if item == zero || slices.Contains(items, item) {
		return items
	}
	return append(items, item)
}

// ListMemberNames returns the node names of the members that match.
func (s *Snapshot) ListMemberNames(set *SetHealth, matches func(MemberHealth) bool) (names []string) {
	for _, member := range set.Members {
		if matches(member) {
			names = append(names, s.Map.GetNode(member.Node).Name)
		}
	}
	return names
}

func (s *Snapshot) findSetProblems(set *SetHealth) (findings []finding) {
	addFinding := func(class findingClass, detail string) {
		class.pool = set.Pool.Name
		findings = append(findings, finding{findingClass: class, subject: fmt.Sprint("set ", set.ID),
			sets:   []*SetHealth{set},
			detail: detail})
	}
	isUnknown := func(member MemberHealth) bool { return member.State == HealthUnknown }
	if set.getState() == Unavailable {
		addFinding(s.explainUnavailability(set), "")
	} else if set.Check.ShardErr != nil || set.CountMembers(isUnknown) > 0 {
		addFinding(findingClass{kind: ProblemSetUnchecked, data: DataUnknown,
			title: "sets of " + set.Pool.Name + " that have not confirmed their drives' shards",
			remedy: "wait, and restart no other node of the pool; " +
				"if it lasts, look for a slow drive in the nodes' logs"}, "")
	}
	if count := set.Check.shards.UnrecoverableExtentCount; count > 0 && set.getState() != Unavailable {
		addFinding(findingClass{kind: ProblemExtentsLost, data: DataLost,
			title: "sets of " + set.Pool.Name + " with extents that lack more shards than the parity covers",
			remedy: "bring back the drives that the set last ran on if there is any way to, and keep the present ones too; " +
				"`poolstore scrub status` names the extents"},
			fmt.Sprintf("%s in set %d", phrase.FormatCount(count, "extent"), set.ID))
	}
	if set.space.IsNearlyFull() {
		addFinding(findingClass{kind: ProblemSetNearlyFull, title: "nearly full sets of " + set.Pool.Name,
			remedy: s.getFullSetRemedy()}, "")
	} else if set.summary != nil && set.summary.CatalogFull {
		addFinding(findingClass{kind: ProblemSetNearlyFull,
			title:  "sets of " + set.Pool.Name + " whose catalog is full",
			remedy: "free space on the filesystem of their catalogs; or " + s.getFullSetRemedy()}, "")
	} else if s.Map.Run == nil && len(s.Map.ListDivertedSlots(set.ID)) > 0 {
		addFinding(findingClass{kind: ProblemSlotsDiverted, isAdvice: true,
			title:  "sets of " + set.Pool.Name + " that were full and still leave their new writes to others",
			remedy: "run `poolstore rebalance start`"}, "")
	}
	return findings
}

func (s *Snapshot) getFullSetRemedy() string {
	switch {
	case s.Map.Run != nil && s.Run.State == controlstate.RunRunning:
		return "let the run finish; if the sets are still full then, add a pool or delete data"
	case s.Map.Run != nil && s.Run.State == controlstate.RunPaused:
		return "let the paused run continue, with `poolstore migration resume` or a longer `poolstore migration window`"
	case s.Map.Run != nil:
		return "if the run waits for space, stop it, add a pool or delete data, and start it again"
	}
	return "add a pool, unless one has room, and run `poolstore rebalance start`; or delete data"
}

// hasLostCatalog reports whether the set has had a catalog, and no member can have it any more.
func (s *Snapshot) hasLostCatalog(set *SetHealth) bool {
	mayHoldCatalog := func(member MemberHealth) bool {
		return !member.hasEmptyCatalog() && (member.IsVoter || member.Replica != nil)
	}
	return s.hasHadCatalog(set) && set.CountMembers(mayHoldCatalog) == 0
}

// hasOnlyAbsentCatalogs is hasLostCatalog apart from the members that are down, if those are few enough for a restore.
func (s *Snapshot) hasOnlyAbsentCatalogs(set *SetHealth) bool {
	mayHoldCatalog := func(member MemberHealth) bool {
		return member.IsWorking() && !member.hasEmptyCatalog() && (member.IsVoter || member.Replica != nil)
	}
	return s.hasHadCatalog(set) && set.hasWorkingDataShards() && set.CountMembers(mayHoldCatalog) == 0 &&
		set.CountMembers(func(member MemberHealth) bool { return member.IsVoter && member.hasEmptyCatalog() }) > 0
}

func (s *Snapshot) hasHadCatalog(set *SetHealth) bool {
	hasAcquiredSlots := len(s.Handoffs) == 0 &&
		slices.ContainsFunc(s.Map.Assignments, func(assignment clustermap.Assignment) bool {
			return assignment.Owner == set.ID
		})
	return hasAcquiredSlots || s.WitnessedCommits[set.ID] > 0
}

// ResumeRemedy ends the wait of a set for its witnesses.
const ResumeRemedy = "If they cannot return now, and the set runs on its original drives and SSDs, " +
	"`poolstore cluster resume SET` starts it without them"

func (s *Snapshot) explainUnavailability(set *SetHealth) findingClass {
	absent := s.ListMemberNames(set, func(member MemberHealth) bool { return !member.IsWorking() })
	waiting := s.ListMemberNames(set, func(member MemberHealth) bool {
		return member.IsVoter && member.IsWorking() && !member.IsVoting()
	})
	emptied := s.ListMemberNames(set, func(member MemberHealth) bool {
		return member.IsVoter && member.hasEmptyCatalog()
	})
	stopped := s.ListMemberNames(set, func(member MemberHealth) bool {
		return member.IsVoter && member.IsWorking() && member.Replica == nil
	})
	// A replica's report may be older than a voter's disappearance.
	overrideIndex := slices.IndexFunc(set.Members, func(member MemberHealth) bool {
		return member.Replica != nil && member.Replica.NeedsOverride()
	})
	witnessIndex := slices.IndexFunc(set.Members, func(member MemberHealth) bool {
		return member.IsWorking() && member.Replica != nil && member.Replica.AwaitsWitnesses()
	})
	needsOverride := overrideIndex >= 0 && !set.HasQuorum &&
		set.CountMembers(func(member MemberHealth) bool { return member.IsVoter && !member.IsWorking() }) == 0
	class := findingClass{kind: ProblemSetUnavailable, remedy: "bring back " + phrase.FormatList(absent)}
	switch {
	case set.IsUnformed && len(absent) > 0:
		class.cause = "the new set has not formed, because the drives of " + phrase.FormatList(absent) + " are down"
		class.remedy += ", mount empty drives in place of failed ones, or run `poolstore node replace`"
	case s.hasLostCatalog(set):
		class.kind, class.data, class.cause = ProblemCatalogLost, DataLost, "every voter's catalog is empty"
		class.remedy = RestoreCatalogsRemedy
	case s.hasOnlyAbsentCatalogs(set):
		class.kind, class.data = ProblemCatalogLost, DataUnknown
		class.cause = "the catalogs of " + phrase.FormatList(emptied) + " are empty, and the drives of " + phrase.FormatList(absent) + " are down"
		class.remedy += " if their SSDs may be intact; " + RestoreCatalogsRemedy
	case needsOverride:
		class.data, class.cause = DataUnknown, set.Members[overrideIndex].Replica.WaitReason
		if len(emptied) >= set.getQuorum() {
			class.cause = "the catalogs of " + phrase.FormatList(emptied) + " are empty"
		}
		class.remedy = "stop the pool's nodes and put back all of their original SSDs, or whichever devices last " +
			"held the catalogs; an older copy cannot replace them. Only if they are gone, `poolstore cluster " +
			"recover SET` continues from the best log or archive that is left, and loses the writes that it lacks"
	case witnessIndex >= 0 && !set.HasQuorum:
		class.cause = "after a restart of most voters, the set is " + set.Members[witnessIndex].Replica.WaitReason
		class.remedy = "start or reconnect the nodes that it waits for. " + ResumeRemedy
	case len(stopped) > 0 && !set.HasQuorum:
		class.cause = "the catalog replicas of " + phrase.FormatList(stopped) + " are not running"
		class.remedy = "keep their files, which may hold acknowledged writes; if they do not start within a " +
			"minute, follow the advice for those nodes"
		if len(absent) > 0 {
			class.remedy += "; bring back " + phrase.FormatList(absent)
		}
	case len(absent) > 0 && len(waiting) > 0 && !set.HasQuorum:
		class.cause = fmt.Sprintf("the drives of %s are down, and %s cannot vote after a restart until %d other "+
			"voters confirm the log",
			phrase.FormatList(absent), phrase.FormatList(waiting), set.getQuorum())
		class.remedy += "; if none can ever return, see \"More failures than the parity\" in docs/procedures/disaster-recovery.md"
		if set.CountMembers(func(member MemberHealth) bool { return s.FindSwappedDrive(member) != nil }) > 0 {
			class.remedy = "wait, because a restarted set first gives a replaced drive's voter some seconds " +
				"to return; if it lasts, " + class.remedy
		}
	case s.isWaitingForComparison(set):
		class.cause = "its catalog replicas differ, or cannot all be compared"
		class.remedy = "follow the advice for those replicas"
	case len(absent) > 0:
		class.cause = "the drives of " + phrase.FormatList(absent) + " are down"
	case len(waiting) > 0:
		class.cause = "the catalogs of " + phrase.FormatList(waiting) + " have not caught up after a restart"
		class.remedy = "wait; if it lasts, these nodes' logs say what their replicas wait for"
	default:
		class.cause = "the voters run, but no leader answers"
		class.remedy = "wait for the election; if it lasts, check the network between the pool's nodes"
	}
	class.title = "unavailable sets of " + set.Pool.Name
	return class
}

func (s *Snapshot) isWaitingForComparison(set *SetHealth) bool {
	return slices.ContainsFunc(s.Map.GetSet(set.ID).Members, func(member clustermap.Member) bool {
		return slices.ContainsFunc(s.Nodes[member.Node].Report.Faults, func(report fault.Report) bool {
			return report.Set == uint32(set.ID) && (report.Kind == fault.KindCatalogDiverged || report.Kind == fault.KindCatalogUncompared)
		})
	})
}

// RestoreCatalogsRemedy is the advice for a set whose catalogs are all empty.
const RestoreCatalogsRemedy = "check each node's --catalog-dir and its mount, and put the original SSDs back; " +
	"an older copy lacks the writes since then and is refused. Only if they are gone, " +
	"`poolstore set restore SET` rebuilds the catalog from its archive on the drives, and loses the last minutes"

const unrebuildableDriveRemedy = "mount the original drives, because the set has too few others to rebuild them. " +
	"Only if they are gone, `poolstore drive replace --force` gives up the bodies that they held"

func (s *Snapshot) findMemberProblems(set *SetHealth) (findings []finding) {
	for _, member := range set.Members {
		node, observation := s.Map.GetNode(member.Node), s.Nodes[member.Node]
		found := finding{node: node.Name, sets: []*SetHealth{set},
			subject: node.Name + ":" + observation.findDrivePath(s.Map, s.Map.GetDrive(member.Drive))}
		switch member.State {
		case HealthDown:
			found.kind, found.title, found.subject = ProblemNodeDown, "nodes down", node.Name
			found.remedy = "start them; until then no run can start or stop. Only for a node that will never return, " +
				"use `poolstore node replace` or `poolstore node evict`, which cannot be undone"
			if observation.IsDown() {
				found.startTime = s.WallTime.Add(observation.DownSince.Sub(s.Now))
			}
		case HealthEvicted:
			found.kind, found.title, found.subject = ProblemNodeEvicted, "evicted nodes leave their sets short of "+
				"drives", node.Name
			found.remedy = "run `poolstore node replace`, or decommission " + set.Pool.Name
		case HealthFailed:
			if slices.ContainsFunc(observation.Report.Faults, func(report fault.Report) bool {
				isCause := report.Kind == fault.DriveHung || report.Kind == fault.KindCatalogDirectoryFailed
				return isCause && node.Name+":"+report.Subject == found.subject
			}) {
				continue // findNodeFaults names the cause.
			}
			found.kind, found.title = ProblemDriveFailed, "failed drives"
			found.remedy = "mount an empty drive at the same path, which the server adopts and rebuilds by itself"
			if s.findAdoptedDrive(set, member) != nil {
				found.kind, found.title = ProblemDriveRecovering, "empty drives that are being adopted"
				found.remedy = "wait; their rebuild starts by itself, and `poolstore scrub status` shows its progress"
				if set.CountCompleteDrives() < set.Pool.DataShards {
					found.remedy = "wait until the set has checked its other drives; if it lasts, " + unrebuildableDriveRemedy
				}
			} else if s.FindSwappedDrive(member) != nil && set.HasQuorum && !set.hasWorkingDataShards() {
				found.remedy = unrebuildableDriveRemedy
			} else if s.FindSwappedDrive(member) != nil {
				found.remedy = "wait if the new drive at that path is empty, because the server adopts it once its " +
					"set has a quorum; otherwise mount the original drive or an empty one there"
			}
		case HealthRecovering:
			if set.getState() == Unavailable {
				continue // waiting may not help, and explainUnavailability says what does
			}
			found.kind, found.title = ProblemDriveRecovering, "drives whose shards are being checked or rebuilt"
			if member.report.Recovering {
				found.title = "drives whose replica is catching up"
			}
			found.remedy = "wait before you restart other nodes of their sets; " +
				"`poolstore scrub status` shows the progress"
			if member.isLagging && !member.report.Recovering {
				found.title, found.remedy = "drives whose replica does not keep up with its leader", laggingVoterRemedy
			}
		default:
			continue
		}
		found.pool = set.Pool.Name
		findings = append(findings, found)
	}
	return findings
}

// findNodeFaults passes on what the nodes have detected themselves.
func (s *Snapshot) findNodeFaults(sets []*SetHealth) (findings []finding) {
	for _, node := range s.Map.Nodes {
		if s.GetNodeState(node.ID) != HealthUp {
			continue
		}
		report := s.Nodes[node.ID].Report
		if report.Problem != "" {
			class := findingClass{kind: ProblemMapNotStored, title: "nodes that cannot store the cluster map",
				remedy: "remove that cause; until then no run can start or stop"}
			if !slices.ContainsFunc(report.Drives, func(drive DriveReport) bool { return !drive.Failed }) {
				class.remedy = "follow the advice for their drives; until then no run can start or stop"
			}
			findings = append(findings, finding{findingClass: class, subject: node.Name, node: node.Name,
				detail: report.Problem})
		}
		for _, reported := range report.Faults {
			findings = append(findings, newFaultFinding(node.Name, reported, sets))
		}
	}
	return findings
}

func newFaultFinding(node string, report fault.Report, sets []*SetHealth) finding {
	found := finding{subject: node, node: node, detail: report.Cause, startTime: report.StartTime}
	found.kind, found.remedy, found.isAdvice = report.Kind, strings.TrimSuffix(report.Remedy, "."), report.IsAdvice
	found.isCritical = report.Kind == fault.WritesRefused
	if found.title = strings.ReplaceAll(string(report.Kind), "_", " "); report.Subject != "" {
		found.title += " at " + report.Subject
	}
	if report.IsDataLost {
		found.data = DataLost
	} else if report.Kind == fault.ControlRolledBack { // the nodes route by an old map, and lack the lost buckets
		found.data = DataUnavailable
	} else if report.Kind == fault.KindCatalogDiverged {
		found.data, found.title = DataUnknown, fmt.Sprintf("diverged catalog replicas of set %d", report.Set)
		found.subject, found.node = report.GetDivergedNode(), report.GetDivergedNode()
	}
	index := slices.IndexFunc(sets, func(set *SetHealth) bool { return uint32(set.ID) == report.Set })
	if index >= 0 {
		found.pool, found.sets = sets[index].Pool.Name, sets[index:index+1]
	}
	return found
}

const laggingVoterRemedy = "stop no other node; if it lasts, check their disks, and that they can open connections to their peers"

// findFailingControlVoters names the voters that do not count although their nodes are not down, unless one of known does.
func (s *Snapshot) findFailingControlVoters(known []finding) (findings []finding) {
	for _, id := range s.ControlVoters {
		node := s.Map.GetNode(id)
		if node == nil || s.isControlVoterWorking(id) || !node.Evicted && s.GetNodeState(id) != HealthUp ||
			slices.ContainsFunc(known, func(found finding) bool { return found.node == node.Name && !found.isAdvice }) {
			continue
		}
		findings = append(findings, finding{subject: node.Name, node: node.Name, findingClass: findingClass{
			kind: ProblemControlAtRisk, title: "control voters whose replica is stopped or does not keep up", remedy: laggingVoterRemedy}})
	}
	return findings
}

func (s *Snapshot) findControlProblems() (findings []finding) {
	if s.countToleratedControlFailures() > 0 {
		return nil
	}
	for _, id := range s.ControlVoters {
		if node := s.Map.GetNode(id); node != nil && s.GetNodeState(id) == HealthDown {
			findings = append(findings, finding{subject: node.Name, node: node.Name, findingClass: findingClass{
				kind: ProblemControlAtRisk, title: "one more failure would stop commands and `status`; " +
					"control voters down",
				remedy: "start them; after 30 seconds their votes move to any working nodes that have none"}})
		}
	}
	return findings
}

func (s *Snapshot) findMissingControlVoters() (findings []finding) {
	expectedCount, candidates := s.Map.FindControlVacancy()
	consequence := "and survives fewer failures"
	if s.Map.CountMemberVoters() < len(s.Map.ControlVoters) {
		consequence = "outside a retired pool, which must keep running"
	}
	for _, id := range candidates {
		if name := s.Map.GetNode(id).Name; s.GetNodeState(id) == HealthDown {
			findings = append(findings, finding{subject: name, node: name, findingClass: findingClass{
				kind: ProblemControlAtRisk,
				title: fmt.Sprintf("the control group has only %d of %d voters %s; nodes down that could vote",
					s.Map.CountMemberVoters(), expectedCount, consequence),
				remedy: "start them, or use `poolstore node replace`, before you stop another node"}})
		}
	}
	return findings
}

// CheckSetsAnswer returns an error if a set with an affected member has no quorum.
func (s *Snapshot) CheckSetsAnswer(isAffected func(MemberHealth) bool) error {
	for _, set := range s.AssessSets() {
		if !set.HasQuorum && set.CountMembers(isAffected) > 0 {
			class := s.explainUnavailability(set)
			return fmt.Errorf("set %d is unavailable, so it cannot confirm that it would keep its data: %s; %s",
				set.ID, class.cause, class.remedy)
		}
	}
	return nil
}

// findRunProblems reports a failed run for as long as it has left something to do.
func (s *Snapshot) findRunProblems(sets []*SetHealth) []finding {
	if s.Run == nil {
		return nil
	}
	isUnfinished := s.Map.Run != nil || slices.ContainsFunc(sets, func(set *SetHealth) bool {
		return set.Pool.State == clustermap.PoolDraining || s.Run.Kind == clustermap.RunRebalance &&
			set.Statistics.Sealed.Versions > 0
	})
	found := finding{detail: s.Run.Message}
	found.title = fmt.Sprintf("%s run %d has %s", s.Run.Kind, s.Run.RunID, s.Run.State)
	switch {
	case s.Run.State == controlstate.RunStalled:
		found.kind, found.remedy = ProblemRunStalled, "remove that cause, and the run continues by itself"
	case s.Run.Retrying:
		found.kind, found.remedy = ProblemRunFailed, "remove that cause, and the run continues by itself"
	case s.Run.State == controlstate.RunFailed && isUnfinished:
		found.kind = ProblemRunFailed
		if s.Run.UnreadableVersions > 0 {
			found.data = DataLost
		}
		found.remedy = "read the causes in `poolstore migration failures`; the failed versions stay on their source"
		if s.Run.UnreadableVersions > 0 {
			found.remedy += ". If their bodies are damaged for good, run `poolstore migration accept-loss --dry-run`"
		}
	default:
		return nil
	}
	return []finding{found}
}

func (s *Snapshot) findRackProblems() (findings []finding) {
	for _, advice := range s.Map.ListRackAdvice() {
		class := findingClass{kind: ProblemRackLayout, title: advice.Cause, remedy: advice.Remedy, isAdvice: true}
		if pool := s.Map.GetPool(advice.Pool); pool != nil {
			class.pool = pool.Name
		}
		findings = append(findings, finding{findingClass: class})
	}
	return findings
}
