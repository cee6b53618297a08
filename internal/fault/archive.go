package fault

// ArchiveBehind means that a set's leader cannot keep the catalog's archive current. The subject is the set.
const ArchiveBehind Kind = "archive_behind"
