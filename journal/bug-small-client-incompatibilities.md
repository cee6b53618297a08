# Three small differences from what mc, Terraform and the S3 reference expect

**Found by** a model testing real clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `mc ilm rule add` got `MalformedXML` in a bucket that had a transition after 0 days | mc omits days that are zero | A transition without a time has 0 days. An expiration still needs one. | `TestTransitionWithoutATimeHasZeroDays` |
| Terraform planned a change after each apply of `mfa_delete = "Disabled"` | GetBucketVersioning omitted it | **Open.** Returning it with every status changed the replies that the format fixtures record. Storing it was not tried. | `TestKnownIssueDisabledMFADeleteIsNotReturned` |
| CopyObject copied `x-amz-website-redirect-location` | It was treated as any other header | It comes only from the request | `TestCopyTakesItsRedirectLocationFromTheRequest` |

The same model found that Terraform meets the [refusal of an ambiguous copy source](bug-plus-in-copy-source.md). That stays: a client that means the missing key `a+b` must not get a copy of `a b`.
