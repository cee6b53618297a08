# A scrub read the page cache on ext4 with data=journal

**Found by** a model that damaged a shard below such a filesystem. The scrub reported nothing, and a move's read-back would have approved the copy too.

**Cause.** The fallback for filesystems without direct I/O ran only if `open` refused `O_DIRECT`. This one accepts the flag and ignores it.

Measured on loop devices, after a direct write and a direct read of 1 MiB:

| Filesystem | Unaligned read | Pages cached | Evicted by `FADV_DONTNEED` |
|---|---|---|---|
| XFS, ext4 | `EINVAL` | 0 | |
| ext4, `data=journal`, synced | succeeds | 256 | at once |
| ext4, `data=journal`, not synced | succeeds | 256 | after 5 s, at the next commit |
| btrfs, with and without compression | succeeds | 4 | at once |
| tmpfs | succeeds | 256 | never |

| Option | Result |
|---|---|
| Refuse such a filesystem at the start | Stops a node after an upgrade, and misses `chattr +j`. |
| `statx` with `STATX_DIOALIGN` | Needs Linux 6.1. |
| Evict before every direct read | Would also drop the cached small bodies on XFS. |
| One unaligned read for each open file, which direct I/O refuses | Chosen. It costs one system call. |

One eviction proves nothing, because it skips dirty pages. So the read waits until `mincore` has shown each page absent, and fails as inconclusive after 6 s.
A sync of the directory forces the commit. A sync of the file would consume a writeback error that belongs to its writer.
A filesystem without a block device of its own, which includes btrfs and tmpfs, gets one eviction and no wait.

**Limit.** A cache inside the filesystem, as in ZFS, is not bypassed. The node warns at its start.

**Test.** `TestDirectReadSeesDamageOnTheDevice` overwrites the blocks in the device's image. It failed on `data=journal` before the fix. btrfs has no test.
