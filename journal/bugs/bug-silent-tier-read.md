# A GET from a silent tier got its 503 after 20 s

**Found by** a model testing tiers on real processes. The documented time is 10 s.

**Cause.** The body reader tries each location twice, also after the tier's timeout, which already covers the SDK's retries.

**Fix.** After that timeout the reader looks the version up again, and goes on only if its body is now somewhere else.

**Cost.** A tier that answers between 10 and 20 s no longer gets a second attempt; the client retries the 503.

**Test.** `TestReadFromASilentTierFailsAfterOneTimeout` in `internal/lifecycle`.
