package fault

// The faults of a catalog replica. The subject is the path of the replica's drive.
const (
	// KindCatalogFull means that the replica's filesystem has only its reserve left.
	KindCatalogFull Kind = "catalog_full"
	// KindCatalogStopped means that the replica has failed and is being opened again.
	KindCatalogStopped Kind = "catalog_stopped"
	// KindCatalogDirectoryFailed means that a device error under catalog-dir has failed the drive.
	KindCatalogDirectoryFailed Kind = "catalog_directory_failed"
)

// KindLogUnconfirmed means that a set's moves and lifecycle work wait for a witness of its log. The subject is the set.
const KindLogUnconfirmed Kind = "log_unconfirmed"
