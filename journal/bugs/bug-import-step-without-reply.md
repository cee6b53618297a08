# The deletions of an import step without a reply were not counted

**Found by** a model reading [the limit on deletions](bug-import-finishes-with-differences.md).

**How it showed.** In a test of the coordinator, ten steps whose replies were lost were each granted the pass's whole limit.

**Cause.** Only a reply added to the deleted versions, and a failed step returned its grant.

**Fix.** The grant of a step that was sent and has not replied stays spent. A pass with one range no longer gets the whole limit unasked, so such a step costs little more than it needed.
From format version 4, each checkpoint has the open grants, and one is logged before a step gets its deferred deletions, so a new control leader counts them too.

**Cost.** A step that deletes more than ten versions of a small bucket runs twice. After a crash, a pass can reach its limit early and ask for `--force`.
The small shares that steps get unasked are logged up to a second late.

**Tests.** `TestStepsWithoutAReplyStayWithinTheDeletionLimit`, `TestStepThatWasNotSentReturnsItsDeletions`. No test changes the control leader during a deletion.
