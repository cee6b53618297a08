package fault

import (
	"fmt"
	"strings"
)

// The faults of a catalog replica. The subject is the path of the replica's drive.
const (
	// KindCatalogFull means that the replica's filesystem has only its reserve left.
	KindCatalogFull Kind = "catalog_full"
	// KindCatalogStopped means that the replica has failed and is being opened again.
	KindCatalogStopped Kind = "catalog_stopped"
	// KindCatalogDirectoryFailed means that a device error under catalog-dir has failed the drive.
	KindCatalogDirectoryFailed Kind = "catalog_directory_failed"
)

// KindCatalogDiverged means that a catalog replica has applied more commands than another from the same log.
// Every voter that has observed it reports it, because the replica's own node may run an earlier release.
const KindCatalogDiverged Kind = "catalog_diverged"

const divergedSubjectPrefix = "set %d on "

// NewCatalogDivergedReport returns the report about the replica of set on the node name.
func NewCatalogDivergedReport(set uint32, name string) Report {
	return Report{
		Kind: KindCatalogDiverged, Subject: fmt.Sprintf(divergedSubjectPrefix, set) + name, Set: set,
		Cause: "such a replica has applied more commands than another from the same log, and their versions differ; " +
			"the set frees no space meanwhile",
		Remedy: "restart no other node of the set. A diverged replica that has led may hold the only record of acknowledged writes, " +
			"so follow \"A diverged catalog replica\" in docs/failure-handling.md to replace it",
	}
}

// GetDivergedNode returns the name that was passed to NewCatalogDivergedReport.
func (r Report) GetDivergedNode() string {
	return strings.TrimPrefix(r.Subject, fmt.Sprintf(divergedSubjectPrefix, r.Set))
}
