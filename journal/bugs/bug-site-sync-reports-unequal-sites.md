# `site sync` exited with 0 although the sites decided differently

**Found by** models, on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A revoked admin key still worked at the other site. | It signed the sync, and was skipped. | It is a failed item. | `TestSyncFailsForARevokedKeyThatSignsIt` |
| A revoked key read from a cut-off pool. | A repetition compared with the logged settings, and found nothing to do. | The receiver confirms that every set has the changes. | `TestSyncFailsWhileASetLacksARevocation` |
| A key and a role read at the replica what a Deny forbade. | Their policies named the primary's bucket, and the replica had another name. | They are withheld unless each statement covers both names alike. | `TestSyncWithholdsIdentitiesThatNameARenamedBucket` |
| An unrelated key read the replica. | Its namesake failed, and the bucket's policy was copied anyway. | That bucket is withheld. | `TestSyncGrantsNothingToANamesake` |
| Above 32 MiB nothing was copied, and no key revoked. | All settings were one request. | Revocations, identities and buckets go in that order, in pages of 4 MiB. | `TestSyncSendsRevocationsFirstAndTheRestInPages` |

The sender makes all checks but the second, so they also hold for a site of commit 86652148. That site takes every request for the whole list of identities, so it gets those in one.

**Cost.** A sync takes at least three requests. A withheld bucket gets none of its settings. A revocation that is older than the last 10,000 is still not sent. Once that can be the case, a key that only the other site has fails the sync, also if it is that site's own: `TestKeyOfTheOtherSiteFailsASyncOnceRevocationsMayBeForgotten`.

Another model read the change, and found no fault. It noted that a withheld bucket does not get a new Deny either.
