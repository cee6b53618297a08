# The runbook, tried from the docs alone

A model that had not read the code installed poolstore from the Debian package and from a git clone, ran the README's
local cluster commands, and then followed the runbook with `server`, `cluster init` and `pool add`: three 2+1 pools on
one machine, 1.5 million versions and 2,000 requests a second. It killed a source node during the decommission and ran
every operator command, with `--wait` in tmux and in a pipe. The second pass ended with a clean audit of 1,752,000 versions.
The systemd unit was checked only with `systemd-analyze verify`.

## Stumbles

| Stumble | Cause | Fix |
|---|---|---|
| After `drive replace` of a working drive by a spare of its node, the set stayed degraded. | The spare attached first, and the old drive's detach removed it. | A spare waits for that detach. |
| With one node of a 2+1 set down and another restarted, the run waited for a quorum although two nodes ran. | A restarted voter cannot vote until a leader has confirmed its log. | The stall names it, and the docs explain it. |
| A moving run read `stalled` after one source node died. | One failed attempt counted until its throttled retry ended. | Only repeated failures count. |
| Without a control leader, `status` took 36 s to fail. | It asked all nine endpoints in turn. | It stops after two slow answers. |
| The README's decommission moved no version. | Its one object was on the other pool. | The example uploads a directory. |
| Pool capacity was a sixth of the truth after drives moved to other filesystems. | The filesystem ID came from `pool add`. | It is measured. |
| The docs had no installation from source, nor several servers on one machine. | | Added. |

## ETA at 20%, with the default throttle

| Rebalance | ETA | True | Error | At 50%: ETA, true |
|---|---|---|---|---|
| 767,920 versions in 59 s | 49.4 s | 45.7 s | +8% | 46 s, 13 s |
| 765,580 versions in 172 s | 153.3 s | 133.5 s | +15% | 138 s, 32 s |

Both meet the 20% target, but they are weak evidence. Other jobs moved the machine's load average between 25 and 140,
the throttle followed the latency that they caused, and the rate ranged from 1,000 to 69,000 versions a second. No
estimator can predict that, so it is unchanged.

## Gaps that were closed

| Gap | Decision | Rejected |
|---|---|---|
| A set that was cut off after acknowledging a stop kept walking. | A node halts its walks when it acknowledges. A refused stop pauses the run for 5 s. | Halting when the outcome is overdue: a restart resets that timer. |
| A forced control recovery ignored newer maps. | The leader restores the newest node's map, skips 10,000 epochs, and derives the handoffs from the sets' slot tables. | Replaying the difference of two maps: the sets may have executed a map that no survivor saw. |
| A late upload could orphan a remote object. | The deletion is repeated after an hour, when the upload's signature has expired. | Sweeping the remote bucket needs an index from objects to records. |
| A second tier was never used. | A transition reads from the first tier, and its commit queues the old object's deletion. | Refusing such rules, which are common on AWS. |
| A slow copy lost its version ID. | `100 Continue` keeps the client waiting. The aws CLI, mc and rclone each accepted eight from a mock server. | Status 102, which Python takes for the final response. |
| Overload allocated 2.8 GiB. | Smaller budgets and a soft memory limit gave 1,150 MiB, and smaller fallback and medium buffers then 958 MiB. The cost in throughput was not measured. | |
| Slow forms and idle connections could exclude clients. | Forms get 256 slots and 10 s. At 8,192 connections, an idle one is closed. | A listener that stops accepting, which idle connections would block. |
| A full cluster stayed ready. | `ready` fails, and the new `serving` probe does not. On 200 MiB tmpfs drives, handoff, 507, reads and deletes already worked. | One probe: a load balancer would block the deletes that make room. |
| Progress decreased when a rebalance extended itself. | The logged maximum is shown, at most 99% until the end. | |

## Test failures

| Failure | Cause | Fix |
|---|---|---|
| `address already in use` | Two test clusters chose the same ports before either had bound them. | A cluster holds the UDP ports of the same numbers. |
| `send on synctest channel from outside bubble` | Pebble's row writer pools channels globally. | Simulated drives use columnar blocks. |
| The overload test reached 1,230 MiB on a busy machine. | With slow drives an upload holds two stripes, and refused connections waited for bodies that were never sent. | An upload reserves 2 MiB, and those connections close at once: 841 to 864 MiB. |
| A full set reset the connection instead of answering 507. | The server closed it while the client was still sending. | It first discards the rest of the body. |
