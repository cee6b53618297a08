// Package catalog defines the replicated state of an erasure set: its records, the slots that
// it owns or has sealed, its copy of the settings and its extent table. It holds the requests,
// results, errors and encodings. Its subpackages implement them:
//
//   - statemachine applies commands to one set's database and evaluates reads, without network I/O.
//   - catalogserver hosts a node's replicas, and runs each request's barrier, proposal and source reads.
//   - catalogclient routes requests to the leader of the right set, through one narrow client for each job.
//   - listing scans one set's page of a listing, and merges the pages of all sets.
//
// Operations are of three types, listed by opcode in the *opcodes.go files:
//
//   - A command changes one set. It is decided when its log entry is applied.
//   - A query reads one set.
//   - A key operation reads or changes the records of one object key at the key's
//     owner. It sees the merge of the owner's records and those of the slot's sources.
//
// Invariants:
//
//   - Only the owner of a slot changes its keys. Ownership, the run and the
//     settings are checked at apply, never against a node's copy of the map.
//   - The owner and its sources are read at the same time. An owner that was read before the position behind a
//     source's last removal is read again, so a record that moves meanwhile is seen at least once (models/sourceread).
//     An unreachable source is an error, never "not found".
//   - A tombstone stays until its slot has no sources.
//   - A client request is applied at most once.
//   - A record references only extents of its own set that are not dropped.
package catalog
