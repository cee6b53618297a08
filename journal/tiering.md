# Tiering

## Problem

A version's local body may be freed only when its remote copy is right, and no crash, move or outage
of the tier may lose track of a remote object.

## Decisions

**Verify by reading back.** The alternative is to send the CRC with the PUT and trust the reply. An endpoint
that ignores checksum headers would then pass without a check, and multipart checksums differ between
implementations. Reading back costs one download per transition and works everywhere.

**All pending work is a record under its key.** Intents, remote deletes and restores therefore move with the
walk, with no code of their own. A queue per set would need a second migration at decommission. The cost is a
poll of 64 seeks a second per set while a tier exists.

**Abandon checks the version, not only the intent.** A commit with an unknown outcome is followed by an abandon.
If the version points to the object, the abandon does nothing. Otherwise it always queues a delete, even when the
intent is gone, because a slow upload can recreate an object that another leader has already deleted.

**Sets refuse transitions to a tier that no rule names.** `tier remove` scans for references. Without this check, a
scanner with old settings could begin a transition after that scan, and the version would point to a removed tier.

**During a move, rules see the merged history.** A set reads its own records only for keys at rest. For other keys it asks
the owner, one request per key, and transitions only the bodies that it holds, so source and owner do not both upload.

## Measurements

- 3 sets transition 3,000 versions of 1 KiB a second to a second cluster, during a decommission, on a shared machine.
- MinIO RELEASE.2025-01-20 works as a tier, with a versioned bucket: objects of 0 bytes to 600 MiB transitioned and read back equal,
  one was restored, and deleting them left no remote version or marker.
- A 20 GiB object in four parts (`go test ./test/features -run FlatMemory -object-mib 20480`, with the pools changed to 7+1 to fit
  tmpfs) was uploaded, moved and downloaded with a peak of 260 MiB resident in any node. At 768 MiB and 2+1 the peak is 159 MiB.
