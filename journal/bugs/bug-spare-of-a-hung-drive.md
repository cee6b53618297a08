# The spare of a hung drive did not join its set until its node restarted

**Found by** a model testing frozen filesystems.

**Cause.** A node runs one drive of a set, and the spare waited for the old one to detach. That needs the old drive's I/O to return.

**Why it could not simply stop waiting.** The shard server, the catalog server, the peer marks and the report of a write error knew a drive only by its set.
An old drive that resumed while it attached or detached would have replaced or detached the spare, and its write error would have failed the spare.

**Fix.** Each drive has an attachment of its own. A spare waits 8 s for its predecessor, and then abandons that attachment without any I/O.
The old drive's store and replica leave the servers. One that finishes opening later is refused or abandoned at once, and closing removes only the object that is closed.
A write error goes to the drive that had it. The same disk, mounted at another path, still waits: a model's review noted that both would open one journal on the SSD. No test covers that case.

| Rejected | Why |
|---|---|
| Abandon only a drive that the watchdog calls hung | A drive that has also returned an error counts as failed and not as hung, but cannot close either. |
| The higher drive ID wins in each server | The servers would depend on the order of IDs, which a control override need not keep. |
| A drive ID in each request | It changes the wire format, and the node already knows which drive the map names. |

**What can still arrive late.** The old drive can answer a request that it had accepted before the abandonment, as a slow drive on another node can after its replacement.
Its replica has its own Raft ID, and the spare joins under a new one.

**Tests.** `TestSpareOfAHungDriveJoinsItsSet`, and `TestReplacedDriveThatResumesLeavesItsSpareAlone`, which blocks the old drive at five steps and resumes it with and without an error.
