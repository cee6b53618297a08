# Do two replicas, or two builds, apply an entry differently?

**Raised by** a model, after a [diverged replica](../bugs/bug-fenced-replica-applies-log-twice.md) had gone unnoticed. The simulation compares the replicas' records only at its end.

**Method.** A temporary patch of 8a6609e and c2996e1 recorded each command's writes, reply and error. It did not cover what a batch writes at its end: the counters and the extent index.

| Comparison | Commands | Different writes |
|---|---|---|
| The replicas of 24 simulation seeds | 261,721 | 0 |
| The replicas of `run-upgrade.sh` | 730,013, of which 359,213 across the builds | 0 |
| The logs of the unit tests at format 4, replayed in random batches and with random restores | 904,055 of 51 opcodes | 37 |
| Those at format 3, replayed by c2996e1 | 854,520 of 44 opcodes | 37 |

The 37 are refusals of corrupt records and their placeholders: those tests corrupt records outside the log. Six replies to the closing of an extent with a test's empty layout differed too; their writes did not.

**Result.** Ruled out for these workloads.
