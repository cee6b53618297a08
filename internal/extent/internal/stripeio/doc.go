// Package stripeio codes bytes and transfers them to and from a set's members. A Chunk holds stripes to write, and a
// Window what the drives and journals have of a span. StageFragments and TailReplicator write to the journals.
// It decides neither what is written nor when.
package stripeio
