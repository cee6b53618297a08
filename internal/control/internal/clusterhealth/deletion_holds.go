package clusterhealth

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

func (s *Snapshot) findDeletionHolds() (findings []finding) {
	for _, hold := range settings.DeletionHolds.List(s.Settings) {
		findings = append(findings, finding{startTime: hold.Time, findingClass: findingClass{
			kind: ProblemDeletionsHeld,
			title: fmt.Sprintf("lifecycle rules and deletes in locked buckets wait for %.1f%% of the keys, because set %d was %s",
				100*clustermap.ComputeSlotShare(hold.Slots), hold.Set, hold.Cause),
			remedy: fmt.Sprintf("apply the legal holds, retention periods and tags that it has lost again, "+
				"and then run `poolstore set release-hold %d`", hold.Set),
		}})
	}
	return findings
}
