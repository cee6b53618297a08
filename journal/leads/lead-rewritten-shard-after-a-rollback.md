# A shard file changed after a rollback

**Found by** a CI run under load, in which `TestRollbackThatNoMarkCoversReusesNoExtentID` failed.

**Symptom.** Shard 12 of one node had another hash after the rollback. The old catalog knew that extent (its next ID was 35), and no other node had a file for it before.

**Cause.** The test was wrong. That node stopped last, and wrote the extent's stripe when only its own drive was left. One shard of a 2+1 stripe cannot be decoded,
so repair replaces it by the version in the journals. No ID was reused, and all bodies were intact. Stopping one node a second after the others changed a file in 1 of 4 runs.

**Fix.** The test omits a file only if it is the only shard of an extent that the old catalog knows. All four runs pass with that.

**Again,** under heavier load: one node had a shard of a known extent, and another an empty file, which repair then filled. The test counted that file as a second shard.
It now omits the empty files of known extents too. The failure's output was truncated before the last files of the third node, so those were not compared by hand.
