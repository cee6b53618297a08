# Can this release stop a retired node of c2996e1 from answering a stale ListBuckets?

**Examined by** a model that read both releases. **No.**

c2996e1 ignores a failed fetch of the settings in `authorizeRequest`, and answers ListBuckets from its own copy. Behind a partition it needs no reply from any other node, so no reply or refusal of this release can stop it.

Bucket changes and revocations could wait for that node. But a retired node that is cut off looks like one that was switched off, as it should be, so they would wait forever.

Stop or upgrade such a node. This release [confirms its settings](../bugs/bug-retired-set-confirms-a-revoked-key.md) or answers 503.
