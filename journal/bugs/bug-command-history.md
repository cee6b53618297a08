# Long arguments broke the history, and a reused operation ID reported another command's outcome

**Found by** a model testing the admin API with bad input; the reused ID by reading the code.

**How it showed.** After twenty refused commands with names of 1 MB, `migration history` failed, also after a restart. `key revoke` with the ID of an earlier revocation
answered `applied` and revoked nothing. `scrub start` with such an ID overwrote the earlier record.

**Cause.** A record held the request's texts at any length, and a repetition was recognized by its ID and kind alone.

**Fix.** The leader truncates a record's kind, subject and message before it logs it, and again when it lists records, which repairs an existing history. From format version 4 a
record has a digest of its request, and another request under its ID is refused. Before that, the kind and a revocation's key are compared. The cost is 43 bytes a record.

A review found that the digest of `tier add` covered a field that the gateway derives, so that the CLI's own retry was refused. It is left out
(`TestRetryOfATierAdditionIsTheSameCommand`).

A tester also found that `scrub start`, `staging drain` and `cluster release-extents` acted before their ID was validated or looked up, so a refused or repeated request had an effect.
The gateway now does both first (`TestCommandOfTheGatewayChecksItsOperationIDBeforeItActs`). A repetition that arrives before the first attempt is recorded still acts again.

**Tests.** `TestHistoryStaysSmallWhateverCommandsName` and `TestOperationIDOfAnotherCommandIsRefused` in `internal/control`.
