# An override ignored a learner that had the best log

**Found by** a model reviewing overrides; reproduced in process.

**How it showed.** A learner held 20 acknowledged commands that the only surviving voter lacked. The override continued from the voter, and the learner discarded them.
With no surviving voter, the override did nothing.

**Cause.** The best log was chosen among the voters alone.

**Fix.** A learner whose log is better than every running voter's becomes the only voter. If it is intact but cannot run, the override is refused.

**Cost.** In that case the other survivors copy the catalog again, even if they are a quorum.

**Test.** `TestOverrideContinuesFromALearnerWithTheBestLog`.
