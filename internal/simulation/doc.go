// Package simulation tests whole clusters in one process. Its tests run the
// production nodes in simulated time (testing/synctest), over a network and disks
// that inject faults from a seed, under S3 traffic and random starts and stops of
// runs. Checkers then compare the outcome with the promises in docs/guarantees.md.
// docs/internals/testing.md describes the flags.
package simulation
