# A lost connection during a source's error document failed a version

**Found by** a model reading the importer, and reproduced by the test.

**Symptom.** A version that the source had deleted was reported as a failure, so the pass had to be repeated.

**Cause.** A 404 or 403 whose body could not be read was taken for an answer without a code, which is final.

**Fix.** It counts as no answer, and the request is repeated.

**Test.** `TestTruncatedErrorDocumentIsRequestedAgain`.
