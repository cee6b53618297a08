# Uploads to a set without a quorum delayed those to other sets

**Found by** a model testing large uploads, on real processes.

**How it showed.** While one client repeated PUTs of 16 MiB to a set without a quorum, such a PUT to a healthy set took 8 to 16 s through the same node, or got `SlowDown`.

**Cause.** A body is appended from its temporary file through buffers that all sets share. It held them while it waited for its set.

**Fix.** The body takes them only after its set has answered a read.

**Cost.** One catalog read for each such body, which mostly has 8 to 64 MiB. Bodies that hold buffers when their set fails keep them until their own timeout, once.

**Test.** `TestSpooledBodiesOfASetWithoutAQuorumDelayNoOtherSet`.
