package fault

import (
	"fmt"
	"path"
	"strings"
)

// ReplicaRetained means that a node keeps a replica which an override has superseded. The subject is the directory that it had.
const ReplicaRetained Kind = "replica_kept"

// UpdateRetainedReplicas sets the report about the kept directories of subject, or clears it if there are none. Set zero is the control group.
func (r *Registry) UpdateRetainedReplicas(set uint32, subject string, directories []string) {
	if len(directories) == 0 {
		r.ClearReport(ReplicaRetained, subject)
		return
	}
	group, content := "control", "changes of buckets, keys or pools that the control group"
	if set != 0 {
		group, content = fmt.Sprint(set), fmt.Sprintf("writes that set %d", set)
	}
	var names []string
	for _, directory := range directories {
		names = append(names, path.Base(directory))
	}
	r.SetReport(Report{
		Kind: ReplicaRetained, Subject: subject, Set: set, IsAdvice: true,
		Cause: fmt.Sprintf("its former replica may hold acknowledged %s has given up, and is kept as %s", content, strings.Join(names, ", ")),
		Remedy: fmt.Sprintf("see \"Kept replicas\" in docs/procedures/disaster-recovery.md. Once you no longer need those, "+
			"`poolstore cluster release-extents %s` deletes it", group),
	})
}
