# Compaction never freed an extent of many versions with many parts

**Found by** a model reading the compactor.

**How it showed.** 128 versions of 10,000 parts each had one part in a sparse extent. Every rewrite copied those parts, and failed with "proposal exceeds 16 MiB".

**Cause.** A relocation carries a version's whole old and new location, and an entry was limited only to 128 relocations.

**Fix.** An entry also ends at 65,536 ranges. The walk's entries already had a limit in bytes. **Cost.** None.

**Test.** `TestCompactionRelocatesManyVersionsOfTenThousandParts`.
