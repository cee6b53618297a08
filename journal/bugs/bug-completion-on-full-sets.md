# A completion got 503 instead of 507 when all sets were full

**Found by** a model testing full sets, on real processes.

**How it showed.** The parts of an upload were on a set that had diverted its slots. With the new owner full too, CompleteMultipartUpload got 503.

**Cause.** Every failure to copy the parts to the owner was reported as an unavailable set.

**Fix.** A lack of space in the last attempt is reported as such. The upload stays open.

**Cost.** None.

**Test.** `TestCompletionReportsThatTheOwnerHasNoSpaceForItsParts`.
