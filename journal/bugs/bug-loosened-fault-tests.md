# Fault tests that had been loosened

**Found by** a model reading the history. A model that wrote none of those changes restored them.

| Test | What it had come to accept | Now |
|---|---|---|
| `run-upgrade.sh` (6dad81e) | Restarts and `cluster upgrade` without a move | Each of them waits for a moved version again. It keeps the later check of each phase, and passed from c2996e1. |
| Loads and audits (fbe9d31) | `SlowDown` for as long as any connection made progress | Only benchmarks and the demo back off. In tests and in `poolbench chaos`, `SlowDown` is an error, and the session's timeout bounds its retries (`TestSlowDownInvalidatesTheLoadOfAFaultTest`). |
| `TestPoolIsNotSafeToPowerOffWhileADeletedVersionIsRead` (38b66db) | It paused the run until the gateway had reported its read, which hid [a bug](bug-safe-to-power-off-during-get.md). | The run starts at once again. The test asserts the verdict, which is the promise, instead of the delayed retirement. |
| `TestSlowReadSurvivesOverwriteWithoutVersioning` (38b66db) | It waits for the drop of an unread body instead of 6 s. | Kept: it now proves that a collection ran. `TestReadKeepsItsExtentWhileItsGatewayIsSilent` covers a read of 6 minutes. |
| `poolbench chaos` | `waitForResources` ignored a failed run, and `completeMove` started one again. | A failed run fails the test, after every fault and at the end. |
| `checkAvailability` | Any failure while any set had more than m faults | If the error names sets, one of those must have them (`TestFailureNeedsAFaultOfItsNodeOrOfMoreNodesThanTheParity`). |
| `TestUnreadDeleteDescribesItsMarkerAfterALostReply` (c748b65) | A reply that the test made up | It sends the requests of c2996e1, pauses the leader before its reply, and resolves the request at the next leader. It fails if that leader has no record of the request. |

**One gap remains.** `checkAvailability` still excuses an error that names no set while some set has more than m faults, because a client does not know which sets hold a key during a move.
