# A long restore or transition delays the next pass of its set

**Found by** a model testing tiering with S3 clients. It only delayed work.

With a tier that sent 1 MB/s on each connection, a restore of 1 kB and a remote delete took 45 s and 44 s behind a restore of 45 MB, and 0.5 s without it.

**Cause.** Each poll of the tasks and each scan ended by waiting for its jobs. The end of a pass was also what kept a task from running twice,
reset a tier's failure count, and set the backoff and the failure in `status`.

**Fix.** [Standing executors](../tier-executors.md) keep that state for each job, so a pass waits for none.

**Tests.** `TestLongRestoreDelaysNoLaterTask`, `TestLongTransitionDelaysNoLaterScan` and the others in `internal/lifecycle/long_jobs_test.go`.
