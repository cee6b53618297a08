package lifecycle

import (
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/tier"
)

// failureReporter reports one kind of a set's work as a fault once it has failed for failureReportDelay.
type failureReporter struct {
	faults           *fault.Registry
	set              clustermap.SetID
	subject          string
	firstFailureTime time.Time
}

func (s *Service) newFailureReporter(set clustermap.SetID, work string) *failureReporter {
	return &failureReporter{faults: s.config.Faults, set: set, subject: fmt.Sprintf("%s of set %d", work, set)}
}

// recordResult must be called with nil when the work ends.
func (r *failureReporter) recordResult(err error) {
	switch {
	case err == nil:
		r.firstFailureTime = time.Time{}
		r.faults.ClearReport(fault.KindLifecycleFailing, r.subject)
	case r.firstFailureTime.IsZero() && !tier.IsPermanent(err):
		r.firstFailureTime = time.Now()
	case time.Since(r.firstFailureTime) >= failureReportDelay:
		r.faults.SetReport(fault.Report{
			Kind: fault.KindLifecycleFailing, Subject: r.subject, Set: uint32(r.set),
			Cause:  fmt.Sprintf("the %s keep failing: %v", r.subject, err),
			Remedy: "Remove that cause, then run `poolstore lifecycle scan` to retry at once.",
		})
	}
}
