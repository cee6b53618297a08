# After a loss, each write in a suspended bucket read its key's whole history

**Found by** a model testing real processes.

**How it showed.** After a `set restore`, a PUT to a key with 100,000 versions took 320 ms instead of 3 ms, every time.

**Cause.** The [search for orphaned null versions](bug-aftermath-of-a-loss.md) followed every such write, although only a loss creates one.

**Fix.** A node remembers its finished searches of long histories, for up to 10,000 keys, until the next loss.

Skipping the search if the replaced null version is newer than the loss needs no memory, but the retry of a write whose search had failed would skip it too.

**Cost.** Each node still searches a key once after a loss or its own start.

**Test.** `TestGatewaySearchesALongHistoryOnce`.
