# Deletes did not free a full set of small drives

**Found by** a model testing full sets.

**Symptom.** Drives of 500 MiB were filled with versions of one key, and 3 of 5 were deleted. Nothing was freed in 300 s, and every rewrite failed with "drive is full".

**Cause.** Compaction frees an extent only after it has copied all of its live bytes. On a full drive it has half of the reserve for that,
here 32 MiB, but a shard file had up to 128 MiB, and a rewrite joined extents up to 48 MiB a shard.

**Fix.** Packed extents and rewrites are limited to shard files of 3/8 of the smallest reserve. The same run now frees its space in about 35 s.
Copying an extent in parts would not help, because nothing is freed before the last part.

The limit does not apply to extents that already exist, or to those that a move writes. On a small, full drive, such an extent is
compacted only once its live bytes fit, or other extents have made room.
Limiting a move's batches as well was considered, and not tried. It would leave the existing extents, and the reclaimer relies on a body of up to 48 MiB having no segments.

**Cost.** More and smaller shard files on drives below about 20 GB, and none on larger ones.

**Tests.** `TestCompactionFreesAFullSetOfSmallDrives`. `TestCompactionFreesALargeExtentOfAFullSet` is expected to fail, and shows what remains.
