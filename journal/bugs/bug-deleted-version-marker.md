# A deleted version as a marker restarted its key's listing

**Found by:** a model testing imports.

**How it showed:** ListObjectVersions with the old ID of a deleted imported version as `version-id-marker` began at the key's current
version. A client that prunes the versions behind a marker would delete the newest ones. A deleted null version did the same.

**Cause:** Such an ID does not encode a position, and the alias that leads to one is deleted with its version. The lister then chose to
repeat the key.

**Fix:** The request gets `400 InvalidArgument`, unless the key has no version left. Keeping the position would need a record for every
deleted version, for ever. `NextVersionIdMarker` always encodes a sequence, and stays valid.

**Cost:** A client that builds its marker from a page's last entry, and deletes that null or imported version first, gets an error.

**Test:** `TestMarkerWithoutAPositionDoesNotRestartItsKey` in `internal/s3api`.

A model that reviewed the fix found that the refusal told a key with `--prefix` whether an object outside that prefix exists. A marker outside the
listing's prefix is now not looked up.
