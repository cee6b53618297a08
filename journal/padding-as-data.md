# A GET that returned zeros after an override

`TestOverrideKeepsTheExtentsThatItDoesNotKnow` failed once on a loaded machine: a GET succeeded with 2,000 zero bytes.
That run's files were gone, so the sequence comes from the code, and the first test below reproduces it.
A shutdown left the late bodies of an open extent in the journals alone. Under the old SSDs, repair wrote the last stripe at the
old catalog's length, and padded its last frame. The original catalog then pointed into that padding.

Each test failed before its fix.

| Defect | Fix | Rejected | Test |
|---|---|---|---|
| A drive returned any payload of a valid frame. Only degraded reads compared the stripe fill. | A request names the fill that each piece needs. A shorter stripe counts as absent, so the reader asks the journals. | Inferring it on the drive, which does not know the cell size. | `TestPaddingOfAShortStripeIsNeverReadAsData` |
| A body that came with its record skipped the CRC check of streamed ones. | The gateway checks it. | Reading it again: a range of it would be unchecked. | `TestLookupWithholdsCorruptInlineBody` |
| The repair or the drop of a kept extent released all of its pieces. | Those past the stored length stay until the operator's release, with those of the stripe that they continue. | Writing them as stripes: a dropped extent has no layout. | `TestRepairThatKeepsExcessReleasesNoPieceOfIt`, `TestOverrideKeepsTheStagedBodiesOfLostEntries` |

The repair of a kept extent also stops if more than m drives fail during its read, because it would overwrite a longer
last stripe that it cannot decode. `TestRepairThatKeepsExcessStopsIfItCannotReadTheLastStripe` fails without that check.

A catalog that has lost no entry refuses a location past a closed length, so no record points into padding.
An upload that reads its rejected location again compares the CRC.

## Limits

- At format version 2 a request has no fills, because the previous release would refuse it. The reader
  checks a piece's first and last frame if its bytes there end in a zero, with one more read, which is not hedged. That is at most 1 in 128
  pieces of random data. It misses a cut in an inner frame that stale frames follow, which needs one range across two bodies.
- Kept pieces past the stored length are not protected again after the loss of an SSD.

## A model's review

A model that wrote none of the change found two defects, both at format version 2. Each test failed before the fix.

| Defect | Fix | Test |
|---|---|---|
| A range that began in padding and ended in a stale frame of the longer stripe was served with zeros. | The first frame is checked too. | `TestPaddingBeforeStaleFramesIsNeverReadAsData` |
| 400 adjacent bodies that end in zeros took 403 disk reads. | Checks share windows: at most 4 reads. | `TestAdjacentBodiesThatEndInZerosShareOneCheckOfTheFill` |

Checking every frame that ends in a zero was rejected: by calculation it adds two reads to each 2 MB cell of random data.

From the code alone, it found no defect in narrow or 0.1.0 extents, in the CRC check (0.1.0 already stored that CRC, and streamed reads
compare it), with a map that lags in an upgrade (a drive accepts both requests whatever its map says), or in the release of kept pieces.
It ran no cluster with the previous release.
