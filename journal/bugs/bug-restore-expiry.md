# A restore's days counted from its request

**Found by** a model reading the tiering code.

**Symptom.** If the tier was down for longer than the requested days, the copy was freed as soon as it was made. The S3 user guide counts from the restore's completion.

**Cause.** The request logs an absolute expiry, and no record kept the number of days or the time of the request.

**Fix.** From format version 4 the restore's task keeps the time of the request, and the commit of the copy postpones the expiry by the time since.

**Cost.** It needs `cluster upgrade`, and a restore that was requested before keeps its expiry. No version is at risk: GET reads through to the tier.

**Test.** `TestRestoreDaysCountFromTheCopy` in `internal/lifecycle`.
