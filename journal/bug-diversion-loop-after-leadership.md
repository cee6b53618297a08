# A request for a diversion looped without a delay once its leader had stopped

**Found by** the simulation: one seed never ended, and took all memory.

**Cause.** The loop repeats for a minimum time, and its delay returns at once when the leadership has ended. A real clock ends that; a simulated one never advances.

**Fix.** The loop also ends with the leadership.

**Test.** Seed 279 of `TestSeeds` showed it. It has no test of its own.
