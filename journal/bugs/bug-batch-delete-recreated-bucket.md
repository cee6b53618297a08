# DeleteObjects denied that a recreated bucket exists

**Found by** a model checking histories with a partitioned gateway.

**Symptom.** Through a node with old settings, DeleteObjects in a recreated bucket got 200 with `NoSuchBucket` for each key.

**Cause.** The node used the old bucket's ID. Other operations then refresh the settings, but this one had turned the error into entries of its response.

**Fix.** That error fails the request, which gets 503 if the name has a new bucket and 404 if not. It has no cost.

**Test.** `TestBatchDeleteNoticesARecreatedBucket`.
