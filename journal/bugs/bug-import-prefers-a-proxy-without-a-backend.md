# An import preferred a proxy without a backend to a slow URL

**Found by** a model testing the fix of [a silent URL](bug-import-waits-for-a-silent-url.md).

**How it showed.** A proxy's quick 502 took all of a command's attempts.

**Cause.** Any reply counted as the answer of a working URL.

**Fix.** A 5xx is no answer.

**Cost.** None.

**Test.** `TestCommandPrefersASlowURLToAProxyWithoutABackend`.
