package clusterhealth

import (
	"fmt"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/fault"
)

// The kinds of problems that the control leader detects. The faults of nodes keep their own kinds.
const (
	ProblemCatalogLost     fault.Kind = "catalog_lost"
	ProblemExtentsLost     fault.Kind = "extents_lost"
	ProblemSetUnavailable  fault.Kind = "set_unavailable"
	ProblemSetUnchecked    fault.Kind = "set_unchecked"
	ProblemSetNearlyFull   fault.Kind = "set_nearly_full"
	ProblemNodeDown        fault.Kind = "node_down"
	ProblemNodeEvicted     fault.Kind = "node_evicted"
	ProblemMapNotStored    fault.Kind = "map_not_stored"
	ProblemDriveFailed     fault.Kind = "drive_failed"
	ProblemDriveRecovering fault.Kind = "drive_recovering"
	ProblemControlAtRisk   fault.Kind = "control_at_risk"
	ProblemSlotsDiverted   fault.Kind = "slots_diverted"
	ProblemRackLayout      fault.Kind = "rack_layout"
	ProblemRunStalled      fault.Kind = "run_stalled"
	ProblemRunFailed       fault.Kind = "run_failed"
	ProblemDeletionsHeld   fault.Kind = "deletions_held"
	ProblemPolicyLost      fault.Kind = "policy_lost"
)

// Severity says how urgent a Problem is.
type Severity string

// The severities. Advice alone leaves the cluster healthy.
const (
	SeverityCritical Severity = "critical" // requests fail, data is lost, or one more failure would cause that
	SeverityWarning  Severity = "warning"
	SeverityAdvice   Severity = "advice"
)

// DataSafety is the state of the data that a Problem concerns.
type DataSafety string

// The states of data.
const (
	DataSafe        DataSafety = "safe"
	DataAtRisk      DataSafety = "at_risk"     // readable, with no redundancy left
	DataUnavailable DataSafety = "unavailable" // intact if what is down comes back
	DataLost        DataSafety = "lost"
	DataUnknown     DataSafety = "unknown"
)

// RunEffect is what the active run does while a Problem lasts. It is empty without one.
type RunEffect string

// The effects on a run.
const (
	RunContinues RunEffect = "continues"
	RunWaits     RunEffect = "waits"
)

// Problem is one thing that an operator should know. The CLI and the console show its texts
// unchanged. Cause and Remedy are clauses, in which commands are between backticks.
type Problem struct {
	Kind     fault.Kind `json:"kind"`
	Severity Severity   `json:"severity"`
	Cause    string     `json:"cause"`
	Impact   string     `json:"impact"` // Data, FailuresTolerated and Run, as sentences
	Remedy   string     `json:"remedy"` // the safest next step first
	Data     DataSafety `json:"data"`
	// FailuresTolerated is that of the weakest of Sets. It is nil without Sets, or if it is unknown.
	FailuresTolerated *int               `json:"failures_tolerated"`
	Run               RunEffect          `json:"run,omitempty"`
	Pool              string             `json:"pool,omitempty"`
	Sets              []clustermap.SetID `json:"sets,omitempty"`
	Nodes             []string           `json:"nodes,omitempty"`
	StartTime         time.Time          `json:"start_time,omitzero"` // if known
}

// String returns the problem as one line.
func (p Problem) String() string {
	return fmt.Sprintf("%s. %s Next: %s.", p.Cause, p.Impact, p.Remedy)
}

// describeImpact puts the assessments of p into words. weakest is the set with the fewest tolerated failures.
func (p Problem) describeImpact(weakest clustermap.SetID, doRequestsFail bool) string {
	sentences := []string{map[DataSafety]string{
		DataSafe:        "Data is safe.",
		DataAtRisk:      "Data is intact, but has no redundancy left.",
		DataUnavailable: "Requests for the affected keys fail; nothing is lost if what is down comes back.",
		DataLost:        "Stored data cannot be read.",
		DataUnknown:     "Whether the data has its full redundancy is unknown.",
	}[p.Data]}
	if doRequestsFail && p.Data == DataUnknown {
		sentences[0] = "Requests for the affected keys fail, and acknowledged writes may be lost."
	}
	if p.FailuresTolerated != nil && (p.Data == DataSafe || p.Data == DataAtRisk) {
		sentences = append(sentences, fmt.Sprintf("Set %d can take %s.", weakest,
			phrase.FormatCount(*p.FailuresTolerated, "more failure")))
	}
	if p.Run != "" {
		sentences = append(sentences, fmt.Sprintf("The run %s.", p.Run))
	}
	return strings.Join(sentences, " ")
}
