// Package replica runs a state machine on a Raft group. The control group and
// the catalog of every erasure set use it.
//
// # Why this is safe
//
// etcd's Raft library commits one sequence of entries, provided that no voter forgets a vote or an
// acknowledgement, and that no two processes act as one voter. This package, with package rpc, provides both:
//
//   - An acknowledgement reaches Raft only after the fsync of its entry. pipeline.go has the invariants of that path,
//     invariants.go asserts them, and package raftlog stores the entries.
//   - A disk can be rolled back without knowing it. So a restarted replica sends no Raft message until package recovery
//     has bounded what it may have forgotten. One that has lost its state returns as a learner with a new ID.
//   - The transport admits one process for each node.
//
// Reads rely on no clock. A leader answers after a quorum has confirmed its term, and after it has applied what was committed when
// the read began. A follower answers a majority read only if most voters have no later entry that conflicts with it.
//
// The state machine has no log of its own, so the log is truncated only below its last flush. A follower that is behind
// that point fetches the leader's state through package snapshot, and installs it only if it is past its own commit index.
// A replica's files are deleted only after its group has removed its vote, and enough other voters have stored that entry.
//
// An operator's override is the only step that can lose a committed entry. It starts a higher generation. A replica that meets
// one starts anew, and keeps its files under another name if they may hold an entry that the new generation lacks.
package replica
