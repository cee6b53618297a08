# `tier lost` fell back to IDs that no listing shows

**Found by** a model reading [the earlier fix](bug-tier-lost-prints-a-hidden-id.md).

**How it showed.** The command printed the sequence of a null version if its lookup had failed, or if the version had just been deleted.

**Cause.** The lookups ran one after another under one timeout of 10 s, and every error selected the sequence.

**Fix.** 32 lookups run at once, each with its own timeout. A deleted version is omitted. A lookup that fails makes the command fail, as a set that does not answer already did.
Only a record that is corrupt on every voter, whose ID cannot be read, is named by its sequence.

**Cost.** A set that fails between the read of its list and the lookups now fails the command.

**Tests.** `TestTierLostNamesOnlyListedVersionIDs`, `TestTierLostFailsIfItCannotReadAVersionID`.
