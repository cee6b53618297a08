# Remote deletes left every body in a MinIO bucket with suspended versioning

**Found by** a model testing tiers on MinIO.

**How it showed.** 20 versions were tiered to a versioned bucket, whose versioning was then suspended. After they were deleted, `tier remove` succeeded, and the bucket had 20 bodies and 20 markers.

**Cause.** The versions of an object were deleted only if the reply to its DELETE reported a marker. MinIO does not report a null marker there.

**Fix.** Without that report, a HEAD looks for the marker, which MinIO does show. Unlike a listing of versions, it needs no further permission.
The first version of this fix broke stores that do not implement HEAD; their refusal now counts as no marker.

**Cost.** One more request for each remote delete in an unversioned bucket.

**Test.** `TestDeleteRemovesTheVersionsBelowAnUnreportedMarker`.
