# Open: a move yields anew after each restart of its leader

**Found by** a model that tested real processes. While clients kept the target overloaded, it restarted the source's leader every 12 s, and nothing moved.

**Cause.** A move [yields](bug-move-overload.md) for 15 s before it takes its share, and each process counts that time by itself.

**Intended fix.** The coordinator states how long the overload has lasted, and a leader counts that as yielded. That changes the reply's encoding. It may not suffice: after a start, the first import took two of the move's turns, which are 7 s apart.

**Test.** `TestKnownIssueMoveHasNoShareOfAnOverloadIfItsLeaderKeepsRestarting` is expected to fail.
