# A bulk upload that outran the drives got SlowDown instead of being slowed

**Found by** a model that loaded one 12+4 set at 750 MB/s on separate machines. About 140 uploads got "staging is full". Their logs are lost, so that they had this cause is inferred.

**Cause.** A member admitted long bodies by its own backlog alone, and the backlogs of all members can exceed the journals. A full journal refuses pieces in no order, and a body
that was still refused after 5 s failed, although the drives kept writing. Each refusal also ended its extent, which cost seeks.

**Fix.** While a journal is half full and a member is writing stripes, it admits bodies above 1 MiB at half the rate at which it syncs them, plus that of its shorter coded bodies. The others wait at their gateways, oldest first.
Each such body also probes one journal, because 2 s between probes were enough to fill them.

| What failed first | Why |
|---|---|
| Admit nothing until the member's stripes are written | A busy key's four members then waited for their whole backlogs. |
| Count written stripes | Only synced ones leave the journals, which filled again. |
| Apply it while a member is down | Another model saw that every long body would wait for the write that hangs. |
| Charge the shorter bodies too | It was merged. A model testing it found that a flood of 900 KB bodies then starved long ones: 1 was stored and 7 refused. |
| Ignore the shorter bodies | 12 long ones were stored in that test, and 2 refused. With a credit for them, 46 and 70 were, and 1 was refused; before any change, 52. |

**Measurement.** 12 processes with 9+3 on emulated disks of 12 MiB/s, a `catalog-dir` of 1 GB each, and `poolbench load --workload archive --connections 32` with zeros for 110 s. Three alternated runs on a busy machine, with seeds 1 to 3.

| | SlowDown | MB/s | Appends over 5 s | Uploads over 10 s |
|---|---|---|---|---|
| Before | 9, 38, 34 | 64, 52, 53 | 123, 200, 172 | 5, 20, 7 |
| Charging the shorter bodies | 0, 0, 0 | 82, 82, 87 | 0, 9, 0 | 15, 43, 30 |
| The final rule; later, not alternated, at a load average of up to 390 | 0, 0, 0 | 84, 69, 71 | 9, 0, 0 | 38, 0, 0 |

**Cost.** More long bodies wait over 10 s on disks that slow. One that waits 16 s still gets SlowDown, and so can a flood of bodies up to 1 MiB, which reserve no room.

**Tests.** `TestLongBodiesWaitAtTheGatewayBeforeTheJournalsAreFull`, `TestLongBodiesDoNotWaitForStripesWhileAMemberIsDown`, `TestShortBodiesThatKeepTheJournalsHalfFullDoNotStarveLongOnes`.
