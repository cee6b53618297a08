# An unrecoverable extent failed `node check` for good

**Found by:** a model testing more failures than the parity.

**How it showed:** With every drive up, `node check` said that the set "is checking or rebuilding", so a rolling restart would never begin.

**Cause:** It waited for an empty repair queue, in which an unrecoverable extent stays.

**Fix:** Such extents do not count while every member is complete, which is the rule of evictions and replacements.

**Cost:** None.

**Test:** `TestUnrecoverableExtentDoesNotBlockNodeCheck` in `test/e2e`.
