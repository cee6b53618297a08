# Deleting a version without waiting for its source

## Problem

In a move, the owner read the source and then proposed the tombstone. On 35 machines a version delete's median was 2.0 to 2.9 ms above a marker's, against 0.4 at rest.
Its p99 ratio was the worst of all writes: 1.38 in an archive run on 80 machines, and 1.39 against a marker's 1.24 in a small run on 35.

## Options

All but the last were rejected on paper.

| Design | Outcome |
|---|---|
| The gateway sends the request through the source. | It saves one of two hops, and each gateway needs connections to the sources. |
| The read counts towards the leader's pacing wait. | It bounds the longest wait, but most of the mean's rise remains. A leader of a large cluster hardly paces. |
| The tombstone at once, but only if the source has no tiered record. | An archive has them. |
| The source sends a filter of its tiered versions and markers. | It needs a scan of the whole catalog before the first delete. |
| The tombstone at once, and a second entry for a tiered version. | A crash between them loses the remote object's name, so the walk needs a rule anyway. |
| **The tombstone at once, and the import that discards a tiered record queues its remote delete.** | Chosen. |

`models/unreaddelete` shows five rules necessary. Two were not in the first sketch: after a reversal the tombstone is imported over the record, and the reclaimer removes records that it never imported.

## What it costs

- The remote object of such a version stays until its record leaves the source, as a local body does.
- A tombstone does not say whether its entry knew the record. So a tiered version that was deleted the old way, as by a lifecycle rule, gets a second remote DELETE.
  A flag would have changed the record format.
- If the source does not answer, the version is deleted and the client gets a 503, where before nothing happened. Only the source knows whether it was a marker.
- If the walk removes the record between the commit and the read, the answer is a 503 too. To make that rare, a source read now returns only the receipts for its own key range.

The usage counters need nothing: the source counts a record until it removes it, as before.

The review found that an import advanced its position only for an intact stored copy. One corrupt replica would then have assigned other version IDs than the rest.

## Gain

`TestVersionDeleteTakesNoFurtherRoundTripInAMove` counts 2 round trips, as at rest. Object Lock, imported buckets, conditions, append-only keys, null versions and slots with
several sources still take a third.

On 80 machines, one run of each shape:

| p50 / p99 in ms | No move | Rebalance | Decommission |
|---|---|---|---|
| Archive: version delete | 11.9 / 23.6 | 11.3 / 25.1 | 11.5 / 23.8 |
| Marker | 11.5 / 23.0 | 10.9 / 24.8 | 11.1 / 23.6 |
| Small: version delete | 16.4 / 36.4 | 17.7 / 46.1 | 17.2 / 45.6 |
| Marker | 16.0 / 35.8 | 17.2 / 45.6 | 16.9 / 44.5 |
