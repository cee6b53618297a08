# A version was deleted before its noncurrent days had passed

**Found by** a model testing lifecycle rules on real processes.

**Symptom.** While a scan waited for a slow tier, a client removed the markers of keys and then overwrote them. The undeleted versions
were expired after 8 of their 30 noncurrent days. `NoncurrentVersionTransition` did the same.

**Cause.** The action required only that the version had some newer version, not the one from which its age was counted.

**Fix.** The action's guard ([a deleted rule](bug-deleted-rule-applied.md)) names a newer version that must still exist. Deleted versions never
return, so the version has then been noncurrent ever since the scan read it. That is the nearest newer version which the scan keeps.
The direct successor would not do: one scan deletes a chain of versions concurrently, and each deletion would refuse the next.
Finding the successor at apply would read the history from its top for each version.

**Cost.** One more point read for each action on a noncurrent version. The check is exact from format version 4; before, the leader makes it.

**Tests.** `TestUndeleteAndOverwriteRestartTheNoncurrentDays` and `TestOneScanExpiresALongHistory` in `internal/lifecycle`.
