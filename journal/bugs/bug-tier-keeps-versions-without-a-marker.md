# A tier kept deleted versions that had no marker

**Found by** a model reading the remote delete, and reproduced with a mock.

**Cause.** `tier.Client.Delete` listed an object's versions only if the store showed a delete marker.

**Fix.** It also lists them if GetBucketVersioning says `Enabled`. Finding out in `tier add` would miss a later change of the bucket, and listing after every delete costs as much as the upload did.

**Cost.** One request in 10 s from each node that deletes. A store that refuses it counts as unversioned, as before. No real store of this kind was tried.

**Test.** `TestDeleteRemovesTheVersionsOfAStoreWithoutMarkers`.
