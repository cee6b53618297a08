# An empty null version from SeaweedFS failed every pass

**Found by** a model testing imports, and reproduced with SeaweedFS 4.18: `its GET returned ETag "d41d8cd9...", not ""`.

**Cause.** SeaweedFS lists such a version with the ETag `""`, and answers its GET with the MD5 of no bytes.

**Fix.** A listed version of size 0 with that ETag gets the MD5. Two buckets with five such versions then finished from the real store. There is no cost.

**Test.** `TestImportFromStoresThatDifferFromAWS/empty-etag`.
