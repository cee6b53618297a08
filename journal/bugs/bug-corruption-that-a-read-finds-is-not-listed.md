# A corruption that a GET found in a tier was not listed

**Found by** a model that fixed the neighbouring bugs, by reading.

**How it showed.** A tier changed a byte of a remote object. The GET failed, but neither `status` nor `tier lost` named the version, and a scrub found nothing.

**Cause.** Only a scrub added entries, and it reads one byte of each object. It would also have removed such an entry at once, and `tier lost` would have hidden it.

**Fix.** Every reader that fails for a tier's wrong bytes lists its version at the key's owner, also those of copies, restores, transitions and replication. The entry has `IsCorrupt`, which needs format version 6.
Only a scrub that has verified the whole object removes it.

**Cost.** Such a read fails up to 2 s later. Each scrub downloads the listed objects, and looks for an entry of every object. Bytes that were changed only on their way stay listed until the next scrub.
A node lists two versions a second, after a burst of 100; the next read of another one lists it.

**Tests.** `TestCorruptionThatAReadFindsIsListedUntilAScrubHasVerifiedTheObject`, `TestCorruptionThatAGetFindsIsNamedByStatusAndTierLost`.

Another model read the change, and found no fault.
