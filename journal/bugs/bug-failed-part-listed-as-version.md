# `migration failures` listed a part of an open upload as a version

**Found by** a model testing the runbook's procedure for a failed run.

**How it showed.** A damaged part had a version ID, for which `object inspect` found nothing. Nothing said to abort the upload.

**Cause.** The list formatted every record's sequence as a version ID.

**Fix.** An upload or part has the upload's ID instead, and the advice says to abort it. Only a query's reply changes. A node of an earlier build that relays it shows no ID.

**Tests.** `TestDamagedPartIsListedWithItsUploadID`, `TestFailureTableNamesAnUpload`.
