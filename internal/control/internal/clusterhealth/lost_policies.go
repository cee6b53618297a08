package clusterhealth

import (
	"fmt"
	"strings"
)

// maxNamedPolicies keeps the problem's text short. The next ones are named once those are replaced.
const maxNamedPolicies = 10

func (s *Snapshot) findLostPolicies() []finding {
	subjects := s.Settings.ListLostPolicies()
	if len(subjects) == 0 {
		return nil
	}
	names := strings.Join(subjects[:min(len(subjects), maxNamedPolicies)], ", ")
	if len(subjects) > maxNamedPolicies {
		names += fmt.Sprintf(" and %d more", len(subjects)-maxNamedPolicies)
	}
	return []finding{{findingClass: findingClass{
		kind:   ProblemPolicyLost,
		title:  "an override of the control group has lost the last policy of " + names + ", whose requests are denied",
		remedy: "set each policy again, with PutBucketPolicy, `poolstore key policy` or `poolstore role update`",
	}}}
}
