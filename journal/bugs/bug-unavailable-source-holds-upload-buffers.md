# Uploads that waited for a failed source held the buffers of all others

**Found by** a model following a lead from the [overloaded owner](bug-unavailable-source-overloads-its-owner.md), on real processes.

**How it showed.** Beside nine conditional PUTs of 16 MiB whose source was down, such a PUT of a healthy key got `SlowDown` after 16 s.

**Cause.** A spooled body kept its buffers during its commit, which waited for the source.

**Fix.** It holds them only while it is appended.

**Cost.** A body that must be appended again waits for buffers again.

**Test.** `TestSpooledBodiesThatWaitForASourceDelayNoOtherKey`.
