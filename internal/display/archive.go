package display

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/control"
)

// maxRecoveryPoints keeps the line short in a large cluster.
const maxRecoveryPoints = 8

// DescribeRecoveryPoints says how old the archives of the sets' catalogs are, the oldest first. It is empty if no set has one.
func DescribeRecoveryPoints(status control.ClusterStatus) string {
	sets := slices.DeleteFunc(slices.Clone(status.Sets), func(set control.SetStatus) bool { return !set.HasArchive })
	if len(sets) == 0 {
		return ""
	}
	slices.SortStableFunc(sets, func(a, b control.SetStatus) int { return a.RecoveryPoint.Compare(b.RecoveryPoint) })
	var texts []string
	for _, set := range sets[:min(len(sets), maxRecoveryPoints)] {
		texts = append(texts, fmt.Sprintf("set %d %s", set.ID, formatRecoveryPoint(set)))
	}
	if len(sets) > maxRecoveryPoints {
		texts = append(texts, fmt.Sprintf("and %d more that are no older (see --json)", len(sets)-maxRecoveryPoints))
	}
	return "Recovery points, if a set loses all its SSDs: " + strings.Join(texts, ", ") + "."
}

func formatRecoveryPoint(set control.SetStatus) string {
	switch {
	case !set.HasArchive:
		return ""
	case set.RecoveryPointAgeSeconds == nil:
		return "unknown"
	}
	return fmt.Sprint(time.Duration(*set.RecoveryPointAgeSeconds)*time.Second, " ago")
}
