// Package clusterhealth turns what the control leader has observed into the state of each node, drive and set,
// and into the problems that an operator sees. Everything is a function of a Snapshot, and performs no I/O.
//
//	node_report.go, observations.go   what nodes and sets have answered
//	snapshot.go, drives.go            the assessment of members and sets
//	find_problems.go                  the causes and remedies
//	describe_cluster.go               the ClusterStatus
package clusterhealth
