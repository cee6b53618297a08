package clusterhealth

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

func (s *Snapshot) findDeletionHolds() (findings []finding) {
	for _, hold := range settings.DeletionHolds.List(s.Settings) {
		lostChanges, warning := "legal holds, retention periods and tags", ""
		if hold.Set == 0 {
			lostChanges = "changes of lifecycle rules, versioning, Object Lock and tiers"
			warning = ", which deletes the versions of any bucket whose creation it has lost"
		}
		findings = append(findings, finding{startTime: hold.Time, findingClass: findingClass{
			kind: ProblemDeletionsHeld,
			title: fmt.Sprintf("lifecycle rules, remote deletes and deletes in locked buckets wait for %.1f%% of the keys, because %s",
				100*clustermap.ComputeSlotShare(hold.Slots), hold.DescribeCause()),
			remedy: fmt.Sprintf("apply the %s that it has lost again, and then run `%s`%s", lostChanges, hold.FormatReleaseCommand(), warning),
		}})
	}
	return findings
}
