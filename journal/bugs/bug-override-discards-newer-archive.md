# An override discarded a newer archive

**Found by** a model that tested the disaster procedures on real processes. In 2+1, one node had been off, and the two other SSDs died. `status` advised `cluster recover`, which lost 22 of 22 archived versions. `set restore` would have lost none.

**Cause.** `set restore` compared the archive with the logs, and `cluster recover` did not.

**Fix.** The override runs the same comparison and is refused, and the CLI then restores the set. That also covers a copy of all SSDs.

An operator who puts original SSDs back, to undo an override or an unnoticed rollback, also has logs that are behind the archive. Those are a quorum's, and are of an earlier generation or contradict
the archive's log, so they still win. A checkpoint has only its last term, so a fork before it cannot be seen, and needs `--discard-archive`. A restore keeps the replicas that it supersedes.

**Cost.** The CLI runs the checks twice, which takes 3 s more.

**Tests.** `TestOverrideIsRefusedWhileTheArchiveIsNewer`. `TestOriginalSSDsOutrankTheArchiveOfARestore` guards the exception, and passed before. Tests that need an override to lose archived entries now pass `--discard-archive`.

Another model read the change. It found that a failed listing of the drives counted as the absence of an archive, and that the exception was silent. Both are fixed.
