# The drives of an encrypting cluster confirmed a guessed secret

**Found by** a model reviewing the encryption.

**Cause.** The history kept a SHA-256 of each command, with its secrets, and the slots' hash key was one of the first admin secret.

**Fix.** With a root key, both are HMACs under a key derived from it. A digest begins with the root key's ID, and digests under different keys are not compared.
Keying them by the cluster secret was rejected: that may be hand-chosen too, and a digest of a known command would confirm it. A random hash key would differ between two attempts of `cluster init`.

**Cost.** After a change of the root key, an operation ID that is reused for other arguments of the same command counts as a retry.
An existing cluster keeps its hash key, so a hand-chosen first admin secret must be replaced. ETags still confirm a guess of a whole body, because clients need the MD5.

**Test.** `TestDrivesOfAnEncryptingClusterConfirmNoGuessOfASecret`.
