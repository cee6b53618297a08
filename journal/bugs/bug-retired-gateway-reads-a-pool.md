# "Safe to power off" ignored the GETs of retired nodes

**Found by** a model testing decommissions on real processes.

**How it showed.** A client read a deleted version through a retired node. Its pool was called safe to power off, and doing so cut the GET at 10 of 200 MiB.

**Cause.** [The check for reads](bug-safe-to-power-off-during-get.md) covered only members, although retired nodes serve S3 until they are stopped.

**Fix.** It covers every node that is not evicted, and `pool list` shows a retired node's reads.

**Cost.** A retired node that is switched off during a large GET can delay the next decommission's end by up to 75 s.

**Test.** `TestPoolIsNotSafeToPowerOffDuringAGetThroughARetiredNode` in `internal/control`.
