package controlstate

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// KindAcceptLoss is executed elsewhere. Its request adds LostBodies to the last run. It needs format version 5.
const KindAcceptLoss OperationKind = "migration accept-loss"

// maxLostNameBytes bounds the names that one run keeps: those of about 1,000 versions with keys of 60 bytes.
const maxLostNameBytes = 128 << 10

// LostBody names a version whose body an operator has given up.
type LostBody struct {
	Bucket    string `json:"bucket"`
	Key       string `json:"key"`
	VersionID string `json:"version_id"`
	Size      int64  `json:"size"`
	// IsRepeated is set in a request if an earlier one has given the body up, and may not have recorded that.
	IsRepeated bool `json:"repeated,omitempty"`
}

// LostBodies counts the versions whose bodies were given up. Versions names the first of them.
type LostBodies struct {
	VersionCount int64      `json:"version_count"`
	Bytes        int64      `json:"bytes"`
	Versions     []LostBody `json:"versions,omitempty"`
}

func (b LostBody) countBytes() int {
	const overheadBytes = 32
	return len(b.Bucket) + len(b.Key) + len(b.VersionID) + overheadBytes
}

// addVersions returns l with those of added that it does not name yet. Once the names are cut off,
// it cannot tell whether it has counted a repeated version, and assumes so.
func (l LostBodies) addVersions(added []LostBody) LostBodies {
	nameBytes := 0
	for _, named := range l.Versions {
		nameBytes += named.countBytes()
	}
	l.Versions = slices.Clip(l.Versions)
	for _, version := range added {
		isComplete, isRepeated := l.VersionCount == int64(len(l.Versions)), version.IsRepeated
		if version.IsRepeated = false; slices.Contains(l.Versions, version) || isRepeated && !isComplete {
			continue
		}
		l.VersionCount, l.Bytes = l.VersionCount+1, l.Bytes+version.Size
		if nameBytes += version.countBytes(); isComplete && nameBytes <= maxLostNameBytes {
			l.Versions = append(l.Versions, version)
		}
	}
	return l
}

// SumLostBodies returns the bodies that were given up for the run with the given ID, and for the unfinished runs that it continues.
func (s *State) SumLostBodies(id clustermap.RunID) (sum LostBodies) {
	last := slices.IndexFunc(s.Runs, func(run RunRecord) bool { return run.ID == id })
	first := last
	for first > 0 && s.Runs[first-1].State != RunCompleted {
		first--
	}
	for _, run := range s.Runs[first : last+1] {
		lost := run.LostBodies
		sum = sum.addVersions(lost.Versions)
		for _, named := range lost.Versions {
			lost.VersionCount, lost.Bytes = lost.VersionCount-1, lost.Bytes-named.Size
		}
		sum.VersionCount, sum.Bytes = sum.VersionCount+lost.VersionCount, sum.Bytes+lost.Bytes
	}
	return sum
}
