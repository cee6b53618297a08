# On Btrfs, a direct read of a compressed file could come from the page cache

**Found by** a model reading the code; reproduced on a loop device, for about one freshly written file in six.

**Cause.** The wait until the pages have left the cache was skipped for the device major 0, which was meant for tmpfs. Btrfs has that major too.

**Fix.** Btrfs is recognized by its magic number. Each direct read there now costs an `mmap` and a `mincore`.

**Test.** `TestDirectReadOfACompressedFileReachesTheDevice`, which needs root and `mkfs.btrfs`.
