package fault

// ArchiveBehind means that a set's leader cannot keep the catalog's archive current. The subject is the set.
const ArchiveBehind Kind = "archive_behind"

// ArchiveSuspended means that a set's drives have no room for its archive. The subject is the set.
const ArchiveSuspended Kind = "archive_suspended"
