# A listing in a move omitted a key that existed throughout

**Found by** a model testing [the admission of requests](bug-requests-are-not-admitted-by-cost.md) on real processes. No release has it.

**How it showed.** ListObjectsV2 returned a complete page without a key whose only version a client had just replaced. The key had 4,500 deleted versions, and followed 300 purged keys.

**Cause.** `skipDeletedKeys` searches the versions in rounds, and a round could start inside a history. The new version lay above that start, and the old one had a tombstone by then.

**Fix.** Each round of that search starts at a key. A key that does not fit its round counts as found, so that a read decides it.

**What failed.** Counting every key in which a round ends as found sent short histories back to one read for each key, and missed the deadline of `TestDelimiterListingInAMoveKeepsItsDeadline`.

**Cost.** A round that follows a split key asks every set again.

**Test.** `TestKeyThatIsReplacedBetweenTwoRoundsIsListed`.
