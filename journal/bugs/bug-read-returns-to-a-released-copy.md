# A GET returned to a copy that it no longer leased

**Found by** a model reading the code; reproduced in process.

**How it showed.** During a GET, its version moved off a draining pool and was compacted there. The GET continued at the newest location.
The version was deleted, one read failed in a pause, and the GET was cut short although its extents were still leased.

**Cause.** The fallback for a deleted version, the location after the move, outlived the reader whose lease protected it.

**Fix.** That reader now holds the fallback, so both end together.

**Cost.** None.

**Test.** `TestReadDoesNotReturnToAMovedCopyThatItHasReleased`.
