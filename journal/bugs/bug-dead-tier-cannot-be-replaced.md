# A tier without versions, whose store was gone, could be neither moved nor removed

**Found by** a model that tested tiering on real processes. After one failed transition, `tier add` with a new URL said that the tier "holds versions", and `tier remove` was refused too.

**Cause.** Both counted the pending delete and the intent of that failed upload, which can end only at a store that answers.

**Fix.** For a new URL only versions count, with a new query of format version 6. The deletes then succeed at the new store, and the tier can be removed; the refusal of `tier remove` says so.
While the old store answers, its pending deletes still count unless the tier is paused, so that a mistyped URL leaks nothing.

**Cost.** If the old store returns, it keeps the objects of those deletes.

**Test.** `TestTierWithoutVersionsAcceptsANewURLWhenItsStoreIsGone`.
