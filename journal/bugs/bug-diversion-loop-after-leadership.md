# A request for a diversion looped without a delay once its leader had stopped

**Found by** the simulation: one seed never ended, and took all memory.

**Cause.** The loop repeats for a minimum time, and its delay returns at once when the leadership has ended. A real clock ends that; a simulated one never advances.

**Fix.** The loop also ends with the leadership.

**Test.** Seed 279 of `TestSeeds` showed it. `TestRetriesOfADiversionEndWithTheLeadership` fails without the fix.

**Other loops.** A model read the server's and the CLI's 252 loops that have no condition, or that name a context, a wait, a time or an attempt. No other one outlives its context.
Two could repeat without end or delay, both in [a tier's listings](bug-tier-listing-never-ends.md). Three repeat without a delay, but only after a change:

| Loop | Repeats at once only if |
|---|---|
| `UpdateBucket` | another change of the bucket has committed |
| `retryOnFullSet` | the key has another owner |
| `retryOnLeader` | the node that led at the probe has then refused or dropped the call. It also has a deadline. |
