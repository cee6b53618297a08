// Package catalogserver hosts the catalog replicas of one node. A Server receives requests, and
// a Set is the handle of one replica: its Raft group, its state machine and its leader's leases.
package catalogserver
