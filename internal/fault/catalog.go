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

// KindCatalogUncompared means that a set from before format version 4 waits to compare all its voters. The subject is the set.
const KindCatalogUncompared Kind = "catalog_uncompared"

// NewCatalogUncomparedReport returns the report of a set's leader, which waits for the replicas on the nodes names.
func NewCatalogUncomparedReport(set uint32, names []string) Report {
	list := strings.Join(names, ",")
	return Report{
		Kind: KindCatalogUncompared, Subject: fmt.Sprint("set ", set), Set: set,
		Cause: "its catalogs may have diverged under an earlier release, so it serves nothing until it has compared those on " + list,
		Remedy: fmt.Sprintf("start those nodes. If they are gone, run `poolstore cluster recover %d --keep NODE --fence %s` "+
			"with a voter that runs", set, list),
	}
}

const divergedSubjectPrefix = "set %d on "

// NewCatalogDivergedReport returns the report about the replica of set on the node name.
func NewCatalogDivergedReport(set uint32, name string) Report {
	return Report{
		Kind: KindCatalogDiverged, Subject: fmt.Sprintf(divergedSubjectPrefix, set) + name, Set: set,
		Cause: "such a replica has applied more commands than another from the same log, and their versions differ",
		Remedy: fmt.Sprintf("if the set answers 503, choose a catalog with `poolstore cluster recover %d --keep NODE`, "+
			"as \"A diverged catalog replica\" in docs/procedures/disaster-recovery.md explains", set),
	}
}

// GetDivergedNode returns the name that was passed to NewCatalogDivergedReport.
func (r Report) GetDivergedNode() string {
	return strings.TrimPrefix(r.Subject, fmt.Sprintf(divergedSubjectPrefix, r.Set))
}
