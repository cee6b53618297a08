# A node or drive that was lost during `pool add` blocked the cluster for good

**Found by** a model testing replacements on real processes.

**How it showed.** The new set never formed. Bucket changes and runs were refused, and so was every command that could replace the member or remove the pool.

**Cause.** A group forms only when all its voters answer, and every change of a set's members needed the set's quorum.

**Fix.** A set is *unformed* if a majority of its voters runs with empty replicas, no running replica has state, and the control group has never seen a commit or a summary of it.
It holds nothing, so its working drives count as complete for evictions, replacements and the adoption of an empty drive. A replacement becomes a founder. The rule by which the group
forms is unchanged, and still checks the commit marks. `status` names the remedy. There is no cost.

**Test.** `TestSetThatNeverFormedTakesAReplacement` in `internal/control`.
