# An SSD whose reads hung stayed in service

**Found by** a model testing device faults on real processes, with a FUSE filesystem that blocks only reads.

**How it showed.** On a set's leader, listings and deletes failed through every node while `status` said healthy. On a source's leader or follower, a decommission made no progress.

**Cause.** The SSD's watchdog timed only its own probe, which reads nothing. Pebble's reads bypassed a hard disk's watchdog too.

**Fix.** Each open and read of a `catalog-dir` or a drive, including Pebble's, is an operation of its watchdog. The rule is unchanged: 8 ticks in which no slow operation ends. So neither a long queue nor a paused process counts.
The watchdog counts operations with atomics, because its mutex would have been taken for each block that a catalog reads.

**Cost.** Two atomic additions for each read system call; not measured. The requests that meet the hang wait about 10 s. A hang is noticed only once something reads from the device.

**Tests.** `TestDriveIsHungWhileAPebbleReadBlocks` and `TestLongQueueOfPebbleReadsIsNoHang` in `internal/drive`. The handover was shown only on real processes: a test of whole nodes in one process deadlocked, which was not traced.
