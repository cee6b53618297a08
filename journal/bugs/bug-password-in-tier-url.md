# A password in a tier's URL was printed

**Found by** a model reading the code. `tier add` accepted `https://user:password@host`, and `tier list` and the remedy in `status` showed it.

**Cause.** Nothing looked at the URL's user information, which signed requests never use.

**Fix.** Such a URL is refused without being repeated. One that is already stored is shown and used without its credentials. There is no cost.

**Test.** `TestTierURLShowsNoPassword` in `internal/clustermap`.
