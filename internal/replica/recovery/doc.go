// Package recovery decides when a restarted replica may take part in its group again.
//
// A disk that was rolled back cannot know it, so every restarted replica assumes
// that it has forgotten votes and acknowledgements. It stays silent until it has
// a floor that covers them, by one of two rules. models/recovery explores both.
//
// Warm: a quorum of other, recovered voters answers, and one of them leads in
// the highest of their terms. Any election in which a forgotten vote counted is
// visible in those terms. Any forgotten acknowledgement that can still count is
// in that leader's log.
//
// Cold: every voter answers or, after a grace period, a quorum of others. Their
// terms are raised first, so that no absent leader can commit with their help
// and a forgotten acknowledgement. Then the best of their logs holds every
// committed entry, unless a majority is lost, rolled back or absent.
// Beyond that, commit_mark.go still detects the loss of all but the last seconds.
//
// Only a lost voter, a failed drive and an evicted node, which count against the fault model, are
// not waited for. A replica that lacks a resource has lost nothing: it answers
// from its log if it can read that, and is otherwise absent.
package recovery
