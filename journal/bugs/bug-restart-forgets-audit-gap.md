# A restart forgot dropped audit lines

**Found by:** a model testing the audit log on a full disk.

**How it showed:** A node dropped 188 lines and was restarted before the disk had room. Its log never got an `AuditLogGap` line.

**Cause:** The count was only in memory.

**Fix:** It is also the length of a sparse file beside the log. The file is created at the start, so a full disk accepts the change.

**Cost:** One hidden file. A kill directly after the gap line repeats that line. The length is not synced, so a power loss can leave an older count,
and a disk that refuses every change cannot carry the count across a restart.

**Test:** `TestGapIsLoggedOnceAfterARestart` in `internal/audit`.
