# Why can a change of address take 40 s?

**Suspected by** a model that read the refresh loop. **Open.**

A node that returns to an earlier address with an outdated map finds its own address there. If its first fetch fails, it waits 31 s for the next, while the leader polls the other address.

**Tried.** A test moved a node of three, and restarted it at its first address on a copy of its drive from before the move, cut off for 10 s. The test never ended, so the delay was not measured.
With a retry of the first fetch every 5 s, the map had the address 2 s after the partition. Simulated time then stopped advancing, which suggests a loop without a delay. It was not found.

**Not changed.** The retry has no test that passes.
