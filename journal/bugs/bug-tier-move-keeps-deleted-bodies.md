# The steps to move a tier left deleted bodies in the new store

**Found by** a model that followed the manual on real processes, under traffic. The new store ended with four objects for two versions, and between two steps an intact version answered `403 InvalidObjectState`.

**Cause.** The stores were copied while the cluster wrote and deleted in one of them. A second copy repaired the missing objects too late, and brought deleted ones back.

**Options.** Reading through to the previous URL and deleting in both needs two sets of credentials, and a copy in flight still brings back an object that was deleted in both.
Sweeping the new store for objects that no record names would destroy those that a recovery has yet to bring back.

**Fix.** `tier pause` stops transitions, remote deletes and expiries. It uses the guard that a new URL already had: the key's owner refuses a commit or a finished delete that was decided on other settings, so a request in flight or a stale leader changes nothing that the synchronization relies on.
An upload in flight is abandoned, and its delete waits. `tier add` refuses another store while the tier is in use and not paused. It tells another URL of the same store by reading its test object through the old one, and needs no pause if the old one does not answer.

**Cost.** Two commands, a field of the tier, and no transitions or remote deletes during the last synchronization. A cluster at format version 5 cannot pause.

Another model read this change and that for a dead tier. It found that an upload which ended during the pause kept its object in the old store, which is fixed.

**Tests.** `TestTierMovesToAnotherStoreUnderTraffic` follows the manual; `TestPausedTierCanBeCopiedBesideRequestsInFlight`.
