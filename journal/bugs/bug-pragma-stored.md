# Pragma: no-cache stored a Cache-Control header

**Found by** a model comparing the two HTTP paths, and reproduced by the test.

**Symptom.** An object that was uploaded with `Pragma: no-cache` was served with `Cache-Control: no-cache`.

**Cause.** net/http adds that header to such a request, and the gateway stores it.

**Fix.** The server removes the added value. It has the same text as one that a client sends, so it is recognized by its address.
The alternative, parsing each head a second time, needs request boundaries that the server does not always know.

**Test.** `TestPragmaIsNotStoredAsCacheControl`, which also fails if net/http stops adding a constant.
