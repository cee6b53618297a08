# A start directly after `cluster recover control` was refused

**Found by:** a model testing overrides.

**How it showed:** `status` was healthy, but `decommission start` waited 5 s and said that the control group "must first hear from every set".

**Cause:** The command waited for the handoffs to be rebuilt while it held the map's lock, which the rebuild needs.

**Fix:** A start or a stop waits for the rebuild before it takes the lock.

**Cost:** None. While a set is unavailable, the refusal takes as long as before.

**Test:** `TestStartIsAcceptedDirectlyAfterAControlOverride` in `internal/control`.
