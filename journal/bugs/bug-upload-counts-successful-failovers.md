# A streamed upload failed at the seventh restart of a member

**Found by** a model checking a recorded history, with two members in a crash loop.

**How it showed.** A PUT of 220 MiB got 503 while the members of its 6+2 set restarted one at a time.

**Cause.** A Writer gives up after six failovers without progress, and only a sync counted as progress. With 12+4, a sync comes every 384 MiB.

**Fix.** The count restarts if the Writer has taken new bytes since its last failover. It holds only two chunks, so it still ends if no write succeeds.

**Cost.** None.

**Test.** `TestLargeUploadSurvivesMoreThanMaxFailoversBetweenTwoSyncs`.
