# Recoveries lost a rewrap, stored plain bodies, and completed unreadable uploads

**Found by** a model that ran the recovery procedures on real processes. The last row was its lead from reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After the hard disks were restored from before a change of the root key, `cluster recover control` left every version unreadable. New keys were wrapped with the old root key. | Sets and `RecoverKeys` compared only the keys' IDs, so older copies replaced the usable ones. | A key counts its rewraps. A set refuses a lower count, and the leader takes the later copy and its root key. | `TestRecoveryKeepsTheKeysThatALaterRootKeyHasWrapped` |
| After an override from before the start of encryption, bodies were stored plain until every set had archived the recovered key. | That key is pending, and a cluster without an active key stored plain bodies. | The recovery of a key forbids plain bodies. A set that has the key takes no request before that, because it refuses the restored settings. | `TestNoBodyIsPlainOnceAKeyIsRecovered` |
| CompleteMultipartUpload returned 200 after its root key was abandoned, and replaced a readable object. | It reads no body, and so never looked the key up. | It looks the key up, as UploadPart does. | `TestClusterServesAgainAfterItsRootKeyIsAbandoned` |
| An abandoned root key that was found again was called unneeded before the nodes and archives had the rewrapped keys. | Only `encryption rotate` named a previous root key. | Every rewrap does. | `TestFoundRootKeyIsNeededUntilItsRewrapIsStored` |

Letting the leader merge the keys before it sends settings needs no new field, but gateways send settings to sets too, and a leader without a root key cannot tell which copy is newer.

**Cost.** After such an override, writes get 503 until every set has archived a key. The first two fixes need format version 6, and the first covers only root keys that were replaced at that version.

Another model read the change. It found that the settings name only one previous root key, so after a recovery in the middle of a change, `encryption status` can omit an older one that a stopped node needs. It still names the newer one until that node has the rewrap.
