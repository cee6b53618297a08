# A node accepted two copies of one drive, and used either

**Found by:** a model testing drive replacements.

**How it showed:** Each disk was copied to a larger one, and both were listed in `--drives`. After writes and a restart, nodes attached the
other copy, and versions got 500.

**Cause:** Nothing compared the UUIDs of a member's drives, so both copies had the assignment, and the first to start served it.

**Fix:** The node refuses to start, and names both paths. A copy of a working drive that appears later is not opened.

**Test:** `TestNodeWithTwoCopiesOfADriveDoesNotStart` and `TestCopyOfAWorkingDriveIsNoReplacement` in `internal/node`.
