# A dropped extent kept its set degraded

**Found by** a model reading the code; reproduced in process.

**How it showed.** The repair of an extent had failed repeatedly, and its versions were then deleted. The set had no extent left, but showed one as pending and a drive as incomplete.

**Cause.** The queue learned of a drop only at the entry's next retry, which is up to 30 minutes later.

**Fix.** Each second, the leader looks up 512 waiting entries in the extent table, and removes those that are gone. Unlike a removal at each drop, that covers a drop whose reply is lost.

**Cost.** Those lookups, while the queue is not empty.

**Test.** `TestDroppedExtentLeavesTheStatusBeforeItsNextRetry`.
