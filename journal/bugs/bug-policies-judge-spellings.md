# Policies judged a request's spelling instead of its effect

**Found by** models testing access control on real processes. The ETag's permission and the letter case of condition keys were checked against AWS's user guides; nobody ran AWS.

| How it showed | Cause | Fix |
|---|---|---|
| A version ID in upper case passed a Deny and deleted the version. | `ParseID` took both cases. | It takes only what `FormatID` writes. |
| So did the `NextVersionIdMarker` of an imported version. | Only a mirror's lookup refused the sequence of such a version. | From format 6, every bucket with external IDs does. |
| `If-None-Match` with any ETag passed a write-once policy. An entry's ETag in DeleteObjects was no `s3:if-match`. | Both keys came from the raw headers. | They come from the `catalog.Conditions` that the owner decides. A write has `s3:if-none-match` only for the wildcard. |
| `If-Match` confirmed guesses of a body that the key could not read. | No action was required. | `authorization.evaluate` requires `s3:GetObject` whenever the conditions compare an ETag, so no route can forget it. |
| The tag `embargo` passed a Deny on `Embargo`. | Tag keys were compared exactly. | They match in any case. With several matches an Allow needs all and a Deny one; otherwise a second tag would earn an Allow for the first. A model that read the fix found that `ForAnyValue` and `ForAllValues` bypassed this; they no longer do. |
| A presigned PUT passed a Deny of `UNSIGNED-PAYLOAD`. | The value was the header. | It is the hash that the body's reader enforces. |
| Parts were denied for an encryption header that nobody sent. | They were judged by the upload's key. | From format 6 the upload records what was asked for. |
| Forged continuation tokens revealed a key below a common prefix by binary search. | A resume position was plain text. | From format 6 it is sealed with AES-GCM, bound to the bucket, prefix and delimiter. Signing would not do: the position itself can be a hidden key's name. |

The other condition keys were read for the same mistake: `max-keys`, the directives, the storage class and the lock's values are parsed by the code that acts on them, or refuse other spellings.

**Cost.** Two header lookups for each decision of a write. A repeated complete is allowed if either reading of its encryption is, because the version does not keep the difference; it changes nothing.

**Tests.** Those in `s3api/policy_values_test.go`, and `TestImportedVersionDoesNotAnswerToItsSequence`. All failed first.
