# A node that is cut from more than m drives stays in the load balancer

**Found by** a model testing failed links. **Fixed** by [tunnels](../tunnels.md).

**How it shows.** Large PUTs through that node get 503, although other nodes reach the drives. `serving` and `ready` answer 200.

**Cause.** Shards are not relayed, and the probes ask only the catalog.

**Tried, not merged.** The extent client reported links that only a relay could bypass, and the probes failed with more than m of them. That worked on real processes,
but in its test another node's `ready` failed too, which was not explained. Relaying shards would change the path of every write.

**Test.** `TestLargePutSucceedsThroughANodeThatIsCutFromDrives`.
