# Open, and not reproduced: the lists of lost versions can be incomplete

**Suspected by** a model reading the code. Nothing was run, and nothing is fixed.

| Command | Code | Suspicion |
|---|---|---|
| `set lost --catalog` | `catalogserver.OpenStoppedReplica` | It never checks that the directory belongs to the named set. With another set's directory, the cluster has all the versions, so the command can print "0 versions are lost". |
| `set lost --catalog` | the same | It reads one replica. One that lagged omits the versions that it had not received. |
| `object lost` | `archive.Service.ListBodilessVersions` | It scans the sets in the order of their IDs. During a move, it misses a record that moves to a set which it has already scanned. |

**Cost.** An operator who takes such a list as complete may erase the drives that have the only names of the lost versions.
[The procedure](../../docs/procedures/disaster-recovery.md#a-pool-or-a-set-is-lost) called the list complete. It now states these limits before the step that erases drives.

**Test.** None.
