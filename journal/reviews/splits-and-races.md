# A model's review of the splits of replica and extent, and a run of the race detector

A model that wrote none of the code read these commits. To compare the splits, it diffed each declaration with package qualifiers and letter case removed.

| Subject | What was checked | Verdict |
|---|---|---|
| a8f34f5a, the split of `replica` | Moved code. Each assertion after a snapshot, an override, a new ID, a copied tail and a replay. | **One miss:** an assertion fired in a replica that was stopping. The review saw that path and took it for harmless. The simulation found it, and ddbcad3b fixes it. |
| fe8b137f and 42531831, the split of `extent` | Locks, budgets and the order of closing. | One change of behaviour, which is harmless: a delegate finds a write to promote by its extent's ID, not through the cache of handles. |
| e3c7949f and f1ca18c7, `Forwarder` and `Tracker` | The count of indirect calls, and the penalties. | no defect |
| 81e418b8, relays and steal | A relay declines before it sends, so the caller gets `ErrNotSent`. | no defect |
| `poolbench report`, except its plot | Merging, states, ratios and the verdict. | no defect |
| `staging drain` | It took the extents from its own poll, and the count of silent drives from any poll. | fixed in 4e6d4625, without a test |
| Changed lines of tests, from a5cfc29d to badf887e | Assertions, limits and workloads. The renames of 2b098185 were not read. | `TestSlowVoterOfAFullSetHasRoomForMassDeletes` now lifts its delay for 1 ms at each stall, which would otherwise stop the simulated clock. It ran only on request before. No other is less strict. |
| The rewording of [the guarantees](../../docs/guarantees.md) | A diff of words, and the names of the tests. | no promise has changed |

## A quoted asterisk

A PUT, complete or delete took `If-Match: "*"` for the wildcard, and a GET took it for an entity tag, as RFC 9110 does.

| Option | Verdict |
|---|---|
| Change the catalog's comparison | It runs when an entry is applied, so it would need a new opcode. |
| Let the gateway rewrite `"*"` into a tag that matches nothing | Chosen. Reads and writes now share `catalog.MatchesETag`. |
| Do that for a write's `If-None-Match` too | Rejected. MinIO accepts both forms, so a client that asks to create only would start to overwrite. The S3 reference defines only `*` there. |

## The race detector

`GOMAXPROCS=1 go test -race -short` reported no race.

| Commit | Packages |
|---|---|
| df8531ba | `migration`, `replication`. One test of `replication` failed for the bug that 7269e457 fixes, and was not run again with the detector. |
| cc434d3a | `rpc`, `catalog/catalogclient`, `outbox`, and every package of `extent` that has tests |

`lifecycle` and `archive` were stopped unfinished, because the machine was overloaded. No other package ran.
