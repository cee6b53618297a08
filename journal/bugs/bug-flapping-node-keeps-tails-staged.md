# A node that kept returning kept bodies on the SSDs

**Found by** a model reading the code; reproduced in the repair queue.

**Cause.** A tail is rewritten without its missing drive after 4 minutes of failed repairs. That time was inferred from the retry delay, which every returning drive resets.

**Fix.** The queue keeps the deadline from the first failure. It costs nothing. A new leader still starts it again.

**Test.** `TestTailBecomesStuckAlthoughADriveKeepsReturning`.
