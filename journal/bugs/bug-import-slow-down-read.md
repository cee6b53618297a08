# One unreadable version at a MinIO source stalled an import

**Found by** a model testing imports, on real processes.

**How it showed.** One of 20 objects had 3 of 4 shards corrupt. After 5 minutes the pass was still stalled, and nothing named the key.

**Cause.** MinIO answers `503 SlowDownRead` for an object without a read quorum. Every code with the prefix `SlowDown` counted as throttling, which is retried without a limit.

**Fix.** `SlowDownRead` is an ordinary failure: after 5 minutes, if the source answers listings, the pass names the version and goes on.

**Cost.** A version whose drives at the source are down for that long is named too, and needs another pass.

**Test.** `TestVersionWithoutAReadQuorumFails`.
