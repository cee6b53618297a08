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
// # Why this is safe
//
// A key's history is linearizable because one log at a time orders its changes, and each read sees that log's state merged with
// sources that no longer change. A handoff passes the key to the next log: the new owner acquires a slot only after the old one has
// sealed it, and at a higher epoch, so its versions rank above all earlier ones. No clock takes part. In detail:
//
//   - Only the owner of a slot changes its keys. Ownership, the run and the
//     settings are checked at apply, never against a node's copy of the map.
//   - The owner and its sources are read at the same time. An owner that was read before the position behind a
//     source's last removal is read again, so a record that moves meanwhile is seen at least once (models/sourceread).
//     An unreachable source is an error, never "not found".
//   - A tombstone stays until its slot has no sources.
//   - A client request is applied at most once. A gateway that lacks the reply resolves the request's ID, which
//     also makes the set refuse a copy that is still on its way.
//   - From format version 5, a write whose client has given up cannot undo a later one: the leader has the gateway
//     confirm a write that another has overtaken (catalogserver/write_sequencer.go, models/latewrite).
//   - A record references only extents of its own set that are not dropped.
package catalog
