# A long restore or transition delays the next pass of its set

**Found by** a model testing tiering with S3 clients. **Open.** It only delays work.

With a tier that sent 1 MB/s on each connection, a restore of 1 kB and a remote delete took 45 s and 44 s behind a restore of 45 MB, and 0.5 s without it.

**Cause.** `performDueTasks` ends with `waitForJobs`, so a set polls no task of a tier while one job of that tier runs, although the executor has room.
`scanSet` does the same, so a long transition delays the set's next scan.

**Considered, not built.** Passes could overlap, with a set of running jobs and one limit for their buffers. But the end of a pass is also what keeps a task from
running twice at once, resets a tier's failure count, clears the denied deletes, and sets the backoff and the failure in `status`. Rescanning within one pass
would postpone all of those for as long as any job runs. Neither is a small change to code that deletes remote objects.

**Tests.** `TestKnownIssueLongRestoreDelaysLaterTasks` and `TestKnownIssueLongTransitionDelaysLaterScans` in `internal/lifecycle` are expected to fail.
Both require the delayed work to finish after the long job.
