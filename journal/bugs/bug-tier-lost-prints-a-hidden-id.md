# `tier lost` printed an ID that no listing shows

**Found by** a model testing the fix of [a null version's hidden ID](bug-null-version-has-a-hidden-id.md).

**How it showed.** With the ID that the command printed for a null version, HEAD got 404, and DELETE deleted nothing.

**Cause.** It printed the version's sequence, which until that fix had selected the version.

**Fix.** It reads each version and prints its listed ID. The node's log, and the audit line of a lifecycle action, still name the sequence.

**Cost.** One read for each entry.

**Test.** `TestLostNullVersionIsNamedByItsListedID`.
