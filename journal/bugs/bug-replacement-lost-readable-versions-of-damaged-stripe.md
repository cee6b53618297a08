# A replacement lost the readable versions of a damaged stripe

**Found by** a model following the procedure for more failures than the parity, on real processes.

**How it showed.** A 3+1 set had lost two drives. The bodies that lay wholly on the other two stayed readable. The later replacement of one of those, without `--force`, lost them.

**Cause.** A stripe that cannot be decoded cannot be rebuilt, so these bodies had one copy. Their extent counted as complete, so that it would not block replacements for good, and was rewritten only once it had garbage.

**Fix.** Compaction rewrites an unrecoverable extent at once. The extent counts as salvaged when all of its remaining references are to lost ranges. Until then, the replacement of a working drive is refused. `node check` passes, because a restart discards nothing and the check cannot be forced.

**Cost.** The readable bodies take their space twice until the lost versions are deleted. A set with a full drive therefore does not copy them, and needs `--force`. A new leader reads the lost ranges again.

**Limit.** A lost body that an old drive makes readable again, in an extent that stays unrecoverable, is copied only at the next retry of the rewrite, and no replacement waits for that.

Another model read the change. It found that the delete of a lost version during the rewrite could mark an extent as salvaged too early; the lost references are now counted afterwards.

**Test.** `TestReadableBodiesLeaveAnUnrecoverableExtent`, `TestWorkingDriveIsKeptUntilReadableBodiesHaveLeftADamagedStripe`.
