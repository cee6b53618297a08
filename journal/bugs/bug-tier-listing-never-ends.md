# A tier whose listing did not advance was listed without end

**Found by** a model reading every loop for the mistake of a [diversion's retries](bug-diversion-loop-after-leadership.md). It was shown with a mock, and on no real store.

**Symptom.** The delete of a remote object requested the same page of uploads or versions again and again, without a delay or an error. It kept each page's version IDs in memory.

**Cause.** The SDK's paginators continue while a page has `IsTruncated`, even if its markers are missing or unchanged. The delete has no deadline except the end of the leadership.

**Fix.** Such a page fails the delete, whose task stays queued. The SDK's `StopOnDuplicateToken` compares only the key, so it would end a valid listing of one key early.

**Cost.** None.

**Test.** `TestDeleteFailsIfAListingOfTheTierDoesNotAdvance`.
