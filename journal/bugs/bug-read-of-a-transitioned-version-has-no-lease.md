# A GET let its pool retire without a lease on the remote object

**Found by** a model reading the code; reproduced in process.

**How it showed.** During a GET from a draining pool, its version was tiered. The GET stopped holding the decommission up, and the pool's shards were removed.
The version was then deleted, and the GET was cut short.

**Cause.** The reader relied on the tier, but neither leased the remote object nor remembered its name.

**Fix.** It does both before it releases the pool.

**Cost.** The remote object of such a version is deleted only after the GET.

**Test.** `TestReadThatHasReleasedItsPoolKeepsTheRemoteObjectOfItsDeletedVersion`.
