// Package knownissue marks the tests of the bugs in docs/known-issues.md as expected to fail.
package knownissue

import "testing"

// ExpectFailure ends the test of an open bug, which journalEntry (a file name in journal/bugs/) describes. violation is the
// broken promise that the test has observed. If it is nil, the bug is gone and the test fails, so that it is turned
// into an ordinary test. A failure of the test's setup is reported as usual, and is never expected.
func ExpectFailure(t testing.TB, journalEntry string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("the bug in journal/bugs/%s no longer shows: assert the correct behavior, and remove it from docs/known-issues.md",
			journalEntry)
	}
	t.Logf("expected failure (journal/bugs/%s): %v", journalEntry, violation)
}
