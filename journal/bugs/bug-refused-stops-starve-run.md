# Refused stops starved a run

**Found by:** a model running the independent check, which then sent no stops during its pauses.

**How it showed:** With a node down, each stop halted the move for the 5 s until its refusal. Stops that were retried kept a run from moving
anything.

**Cause:** A node halts its walks when it acknowledges a stop, because a partition may hide the outcome from it. The leader sent out even a
stop that could not succeed.

**Fix:** The leader first waits up to 5 s for the nodes that it knows to be down or unable to store the map, and refuses the stop without
sending it if one stays so. Only a stop that is sent before a failure is noticed still halts the move, once. The independent check sends
stops during its pauses again.

**Cost:** A stop that waits for one node while another fails is refused after up to 10 s.

**Test:** `TestRefusedStopsDoNotHaltTheRun` in `internal/control`.

`test/independent/run-devices.sh` depended on this bug. Its decommission of pool-2, which it means to reverse, now completed during the 45 s in which its stops are refused. The scenario now slows a run that lasts so long.
