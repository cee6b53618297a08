// Package fault holds the faults that the services of one node have detected. The control
// leader collects them with each poll and explains them in the cluster's status.
package fault

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"
)

// Kind names a class of faults. The package that detects a fault declares its Kind in a file of this package.
type Kind string

// Report is one current fault of a node.
type Report struct {
	Kind      Kind      `json:"kind"`
	Subject   string    `json:"subject"` // a drive's path, a directory, a tier's name, or empty for the node
	Set       uint32    `json:"set"`     // the affected erasure set, or zero
	Cause     string    `json:"cause"`   // what was observed, with its values
	Remedy    string    `json:"remedy"`  // the operator's safest next step
	StartTime time.Time `json:"start_time"`
	// IsDataLost is set if stored data cannot be read back.
	IsDataLost bool `json:"data_lost,omitempty"`
	// IsAdvice is set if nothing is impaired yet. The cluster then still counts as healthy.
	IsAdvice bool `json:"advice,omitempty"`

	expiryTime time.Time // zero unless SetReportFor has set it
}

type reportKey struct {
	kind    Kind
	subject string
}

// Registry holds at most one Report for each kind and subject. A report is state, not an
// event: it stays until it is cleared, so a lost poll cannot drop it.
// The zero value is empty. A nil Registry discards reports.
type Registry struct {
	mutex   sync.Mutex
	reports map[reportKey]Report
}

// SetReport adds or updates a report. It sets StartTime to the time of the first call.
func (r *Registry) SetReport(report Report) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reports == nil {
		r.reports = map[reportKey]Report{}
	}
	key := reportKey{report.Kind, report.Subject}
	report.StartTime = time.Now()
	if previous, exists := r.reports[key]; exists && !previous.isExpired() {
		report.StartTime = previous.StartTime
	}
	r.reports[key] = report
}

// SetReportFor is SetReport for an event. The report is cleared lifetime after the last call.
func (r *Registry) SetReportFor(lifetime time.Duration, report Report) {
	report.expiryTime = time.Now().Add(lifetime)
	r.SetReport(report)
}

func (r Report) isExpired() bool { return !r.expiryTime.IsZero() && !time.Now().Before(r.expiryTime) }

// ClearReport removes the report of a fault that has ended, if there is one.
func (r *Registry) ClearReport(kind Kind, subject string) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.reports, reportKey{kind, subject})
}

// ListReports returns the current reports, ordered by kind and subject.
func (r *Registry) ListReports() []Report {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.reports, func(_ reportKey, report Report) bool { return report.isExpired() })
	return slices.SortedFunc(maps.Values(r.reports), func(a, b Report) int {
		return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Subject, b.Subject))
	})
}
