package recovery

import (
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

// The rules of MarkModel.
const (
	CompareDriveMarks Rule = "a log must reach the marks on its voters' hard disks"
	AwaitControlGroup Rule = "a cold start waits for the control group"
	AwaitOtherPools   Rule = "it waits for the other pools unless the control group's mark is current"
	IgnoreLostMarks   Rule = "a witness that has lost its marks does not answer"
	CompareHistories  Rule = "a log must have the history of each mark, and not only its length"
	ReportMissingMark Rule = "a witness stops a running set that lacks its mark"
)

// The witnesses. Each can be restored together with the set and those before it, except the last.
const (
	hardDisks = iota
	controlGroup
	firstPool
	secondPool
	witnessCount
)

// MarkModel has one set whose voters always agree. Its devices, and those of its witnesses, can be copied
// after the first start, and then exchanged with the copies. The witnesses that are up take their marks together.
type MarkModel struct {
	MaxLogLength, MaxExchanges uint8
	Disabled                   Rule
}

// devices has logs as strings: 'w' is a write, and a digit the skip of a cold start. A mark is the log at which it was taken.
type devices struct {
	log   string
	marks [witnessCount]string
}

// MarkState is a state of a MarkModel. In its zero value, the set is down.
type MarkState struct {
	mounted, copied                         devices
	isServing, hasCopy, wasResumed          bool
	isControlCurrent, hasFirstPoolLostMarks bool
	coldStartCount, exchangeCount           uint8
	violation                               string
}

// FindViolation implements explorer.Model.
func (MarkModel) FindViolation(s MarkState) string {
	if s.violation != "" || !s.isServing || s.wasResumed {
		return s.violation
	}
	if len(s.mounted.log) < len(s.mounted.marks[hardDisks]) {
		return "the set serves a log that is behind its hard disks"
	}
	for _, mark := range s.mounted.marks[controlGroup:] { // A lost mark counts too.
		if !strings.HasPrefix(s.mounted.log, mark) {
			return "the set serves a log that lacks a witnessed entry"
		}
	}
	return ""
}

type markVisitor = func(action string, next MarkState)

// VisitSuccessors implements explorer.Model.
func (m MarkModel) VisitSuccessors(s MarkState, visit markVisitor) {
	visitChange := func(action string, isEnabled bool, change func(next *MarkState)) {
		if next := s; isEnabled {
			change(&next)
			visit(action, next)
		}
	}
	hasRoom := len(s.mounted.log) < int(m.MaxLogLength)
	visitChange("write", s.isServing && hasRoom, func(next *MarkState) { next.mounted.log += "w" })
	visitChange("lose power", s.isServing && !s.wasResumed, func(next *MarkState) { next.isServing = false })
	visitChange("copy the devices", !s.hasCopy && len(s.mounted.log) == 1, func(next *MarkState) {
		next.copied, next.hasCopy = s.mounted, true
		next.copied.marks[secondPool] = "" // never mounted
	})
	visitChange("a pool loses its marks", !s.isServing && s.exchangeCount == 1, func(next *MarkState) { next.hasFirstPoolLostMarks = true })
	for restoredCount := range witnessCount {
		visitChange("exchange devices with their copies", s.hasCopy && !s.isServing && !s.wasResumed && s.exchangeCount < m.MaxExchanges,
			func(next *MarkState) { next.exchangeDevices(restoredCount) })
	}
	for upMask := 1 << hardDisks; upMask < 1<<witnessCount; upMask += 2 {
		visitChange("take marks", s.isServing, func(next *MarkState) { m.takeMarks(next, upMask) })
		visitChange("start cold", !s.isServing && hasRoom, func(next *MarkState) { m.startCold(next, upMask, false) })
		visitChange("resume", !s.isServing && hasRoom && s.exchangeCount == 1 && !s.wasResumed, func(next *MarkState) { m.startCold(next, upMask, true) })
	}
}

func (s *MarkState) exchangeDevices(restoredCount int) {
	s.exchangeCount++
	s.mounted.log, s.copied.log = s.copied.log, s.mounted.log
	for witness := range restoredCount {
		s.mounted.marks[witness], s.copied.marks[witness] = s.copied.marks[witness], s.mounted.marks[witness]
	}
	s.isControlCurrent = s.isControlCurrent && restoredCount <= controlGroup
}

func summarizeLog(log string) clustermap.SetSummary {
	summary := clustermap.SetSummary{Generation: 1, AppliedIndex: uint64(1 + len(log))}
	for offset, entry := range log {
		if entry != 'w' {
			summary.PositionSkips = summary.PositionSkips.AppendSkip(clustermap.PositionSkip{Index: uint64(2 + offset), Position: uint64(entry)})
		}
	}
	return summary
}

func (s *MarkState) getMark(witness int) (mark clustermap.CommitMark) {
	if log := s.mounted.marks[witness]; log != "" && (witness != firstPool || !s.hasFirstPoolLostMarks) {
		mark.AdvanceToSummary(summarizeLog(log))
	}
	return mark
}

func (m MarkModel) takeMarks(s *MarkState, upMask int) {
	summary := summarizeLog(s.mounted.log)
	s.isControlCurrent = false
	if len(s.mounted.log) > len(s.mounted.marks[hardDisks]) {
		s.mounted.marks[hardDisks] = s.mounted.log
	}
	for witness := controlGroup; witness < witnessCount; witness++ {
		switch {
		case upMask&(1<<witness) == 0:
		case recovery.IsMarkMissing(summary, s.getMark(witness)):
			if s.isServing = false; m.Disabled == ReportMissingMark {
				s.violation = "the set still serves after a witness has seen that it lacks a mark"
			} else if s.exchangeCount == 0 {
				s.violation = "a witness stops an intact set"
			}
		case s.getMark(witness).Index > 0 && !strings.HasPrefix(s.mounted.log, s.mounted.marks[witness]):
			s.violation = "a witness overlooks that the set lacks its mark"
		default:
			s.mounted.marks[witness] = s.mounted.log
			s.isControlCurrent = s.isControlCurrent || witness == controlGroup
			s.hasFirstPoolLostMarks = s.hasFirstPoolLostMarks && witness != firstPool
		}
	}
}

func (m MarkModel) startCold(s *MarkState, upMask int, isResumed bool) {
	s.isControlCurrent = s.isControlCurrent && upMask&(1<<controlGroup) != 0
	evidence := m.collectEvidence(s, upMask)
	evidence.IsResumed = isResumed
	switch decision := recovery.Decide(evidence); {
	case decision.Action == recovery.Serve:
		s.coldStartCount++
		s.mounted.log += string(rune('0' + s.coldStartCount))
		s.isServing, s.wasResumed = true, s.wasResumed || isResumed
	case decision.Action == recovery.Stop && s.exchangeCount == 0:
		s.violation = "an intact set needs an override"
	case decision.Action == recovery.Wait && isResumed:
		s.violation = "a resume does not end the wait"
	case decision.Action == recovery.Wait && upMask == 1<<witnessCount-1 && !s.hasFirstPoolLostMarks:
		s.violation = "the set waits although every witness answers"
	}
}

func (m MarkModel) collectEvidence(s *MarkState, upMask int) recovery.Evidence {
	summary := summarizeLog(s.mounted.log)
	members := recovery.Membership{Generation: 1, Voters: []uint64{getReplicaID(0), getReplicaID(1), getReplicaID(2)}}
	report := recovery.Report{Term: 1, Last: recovery.Position{Term: 1, Index: summary.AppliedIndex}, Membership: members}
	if m.Disabled != CompareDriveMarks {
		report.StoredCommit = clustermap.CommitMark{Generation: 1, Index: s.getMark(hardDisks).Index}
	}
	if m.Disabled != CompareHistories {
		report.History = recovery.History{Generation: 1, AppliedIndex: summary.AppliedIndex, Skips: summary.PositionSkips}
	}
	e := recovery.Evidence{Poll: recovery.Poll{Reports: map[clustermap.NodeID]recovery.Report{}}, FenceTerm: 2, HasWitnesses: true}
	for _, report.ID = range members.Voters {
		e.Poll.Self, e.Poll.Reports[recovery.GetNode(report.ID)] = report, report
	}
	if upMask&(1<<controlGroup) != 0 {
		e.Witnesses.Control = &recovery.ControlReply{Mark: s.getMark(controlGroup), IsCurrent: s.isControlCurrent || m.Disabled == AwaitOtherPools}
	} else if m.Disabled == AwaitControlGroup {
		e.Witnesses.Control = &recovery.ControlReply{}
	}
	for _, witness := range []int{firstPool, secondPool} {
		set := recovery.WitnessSet{VoterCount: 1}
		if upMask&(1<<witness) != 0 && (witness != firstPool || !s.hasFirstPoolLostMarks || m.Disabled == IgnoreLostMarks) {
			set.Replies = []recovery.WitnessReply{{Mark: s.getMark(witness)}}
		}
		e.Witnesses.Sets = append(e.Witnesses.Sets, set)
	}
	return e
}
