# An override test raced with the start of its own nodes

**Found by** a test run under load: `TestVoterThatHasNotAppliedTheNewGenerationKeepsItsLog` failed 1 of 25 runs with "the voters on nodes [3] may hold acknowledged writes".

**Cause.** The harness started one node after another. If node 2 polled before node 3 listened, the refused dial failed its calls for the next 50 ms.
The test's override came within them, and was rightly refused: node 3 did not answer.

**Fix.** The harness makes all the nodes of one `start` listen first. No assertion or timing has changed.

**Test.** With `synctest.Wait` after each node's start, which forces that order, the test failed 3 of 3 runs before the fix and 0 of 10 after it.
