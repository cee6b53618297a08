# The protection of retries refused unrelated writes

**Found by** models that read the code. Each case gave 503 to SDK calls that had no retry.

| Trigger | Cause | Fix |
|---|---|---|
| A leader's clock is 24 hours ahead | It took every attempt for too old, and purged its retries. | It uses the latest signing time of its term if that is earlier. A gateway's measure of the request's age covers a term without other writes. |
| One client sends 2,000 retried bucket changes | Every attempt that a dropped retry could supersede was refused, for up to an hour. | The refusal of [overtaken writes](bug-abandoned-write-with-a-hidden-close.md) covers those attempts, with its exceptions. |
| A source fails just after a handoff | The owner asked it about every attempt, for up to 40 minutes. | The handoff names the calls of its recent retries. |
| The copy of a source's retries fails | It began again with the first. | It continues at its page. This one has no test. |

For the failed source, I first let the owner decide by the request's timing. That admits a first attempt whose client has corrected its clock, which the simulation forbids, so I removed it.

**Cost.** A seal reads up to 65,536 retries, and its output grows by up to 6 KiB. A source with more retries still blocks SDK writes while it is down, which is never a wrong answer.
A set that gets no SDK writes keeps its retries until it does.

**Tests.** `TestLeaderWhoseClockIsAheadNeitherRefusesAttemptsNorForgetsRetries`, `TestLateBucketChangeIsRefusedAfterTheLaterOneHasLeftTheHistory`, `TestSourceThatFailsBeforeItsRetriesAreCopiedBlocksNoNewCall`.
