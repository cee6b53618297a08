# `staging drain` returned before the bodies were written

**Found by** the independent check, which relied on it and lost 1,586 staged bodies with the SSDs. The command only asked the writers to close their extents.

| Option | Verdict |
|---|---|
| Wait until `poolstore_extent_staged_bytes` is 0 | Rejected: it never is while clients write, nor for seven days after a power loss. |
| Wait until the open extents are closed | Not enough: a writer that fails closes its extent, and leaves the tail to repair. |
| **Wait until no extent from before the command is open or in a journal** | Taken. It leaves out extents without records, which slow uploads keep open, and those that a restore has lost. |

The command then waits for the archive, since a body without its record would be lost as well.

**Tests.** `internal/archive/staging_drain_test.go`. `TestSSDsMayBeLostAsSoonAsADrainReturns` fails without the wait.

**A later race,** fixed in 4e6d4625. A poll judged its reports by the worker's shared state of the members, which a concurrent poll could have changed.
`TestDrainIgnoresTheReportsOfAConcurrentPoll` puts such a poll between the two steps. With that commit reverted, it failed in 20 of 20 runs.
