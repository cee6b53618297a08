# Plain and stored size

## Problem

A record had one `Size` and one `BodyCRC`. `Size` was the `Content-Length` of a GET and also the length that a move must find in the extents. `BodyCRC`
verified a move and also served as S3's default checksum. Encryption makes both pairs differ, and moves and repair must work without a key.

## Options

| Option | Verdict |
|---|---|
| Compute the stored size from the plain size and the cipher | Moves would have to know each cipher, and a multipart version's parts. It gives no second CRC. |
| Take the stored size from the location | A tiered version and an owner's revision have none, and a damaged location could no longer be detected. |
| A flag, with a second size and CRC behind it | Chosen. Plain records do not change by a byte. |

The *stored* size keeps its position in the encoding, so parsing, counters and the walk read the same field as before. In Go, `Immutable.Size` stays the
*plain* size, because most of its uses face clients. `Value.Size` was removed, so that the compiler showed each use.

## What was missed at first

- The plan had only a second size. `getVersionChecksum` and the completion of an upload took `BodyCRC` for the client's CRC64NVME, so the record needs a plain CRC too.
- A model's review found that a placeholder would copy a flag that was itself the damage, even at format version 4.
- Each changed use was swapped for the other size, and the tests run. That showed that the test's body of 70 MiB was not moved in segments, and that nothing checked the usage of open
  uploads or a lifecycle filter. The swaps that still pass only affect a timeout, a progress figure, a message, an object's name, or whether a body is attached to a reply; the importer's sum has no transformed input yet.

## A bit flip that no digest saw

The test that flips every bit failed for the new record, in a part that had not changed. The mutable section was 32 bytes long, so one flip made its length 0.
An empty section has no digest, and this one's bytes happened to parse as ranges. The record then counted as intact without its tags, its lock and its remote object.
The old test record escaped only because its digest did not parse. `IsIntact` now adds up the ranges of a record without a mutable section, if they are long enough to hide one.
A digest for empty sections would have cost 8 bytes in most records, and a new format.
If *every* replica has that flip, the placeholder still takes the empty section for intact and gets no retention. Changing that would change how old entries apply.
