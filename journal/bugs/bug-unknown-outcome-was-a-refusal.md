# An unknown outcome was reported as a refusal

**Found by** models that paused a gateway, interrupted the CLI and dropped replies in a proxy.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `operation status` said "not executed" of a command that then took effect. | A command has no record while it waits on the leader, or in a paused gateway. | The leader reports a running command as pending. Otherwise it logs a refusal under the ID before it answers. A command that acts on its gateway is logged as pending first. | `TestCommandThatWasReportedAsNotExecutedNeverTakesEffect`, `TestCommandThatActsOnItsGatewayIsPendingMeanwhile` |
| By reading, it said the same of a command that the history had dropped, and exited with 1 if the look-up failed. | No record counted as proof. | An ID carries its time, so the leader knows whether the history reaches back to it. Otherwise the outcome is unknown. | `TestHistoryKnowsWhichOperationsItMayHaveForgotten` |
| After a lost reply, `set restore` and `encryption abandon-root-key` exited with 1, having taken effect. | Only four routes remembered an earlier attempt. | Every request that changes something does. | `TestRefusalAfterALostReplyIsAnUnknownOutcomeUnlessTheRequestChangesNothing` |
| An interrupted `start --wait` exited with 1 and `Refused`. | Any other error counted as a refusal. | The client remembers that it has changed something, and every command's error passes one check for that. | `TestCommandThatIsCutOffAfterItsChangeIsNoRefusal` |

The route `operations` still only reads, because a script may look an ID up before it sends the command.

**Cost.** Looking up an unknown ID adds an entry to the history. `scrub start`, `staging drain` and `release-extents` take one more log entry. Below format version 6, an ID without a record gives exit status 3.

Another model read this change and [that of the reports](bug-reports-read-a-bounded-history.md). It found that an import's command acts before its record, which a refusal under its ID would have hidden;
that the list of bucket changes must keep its exact length; and that a start must not wait for an abandoned source. All three are corrected. The CLI shows no ID for an import's command, and its outcome is in `import status`.
