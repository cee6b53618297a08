# Tiering freed no space on a sealed source, and an empty tier could not be removed

**Found by** models testing tiers, on real processes.

**How it showed.** A full pool diverted its writes, and a rule then tiered its versions. The pool stayed full.
After a stopped decommission, all versions went from WARM to COLD, and `tier remove WARM` was still refused.

**Cause.** The transition is a revision at the new owner. The sealed source kept its record, with the body or the former tier, because its reclaimer removed only what has a tombstone.

**Fix.** From format version 6, the reclaimer asks the owner for its index of uncounted revisions. It removes each record for which the owner's receipt shows a later revision that needs no body.
It then imports the owner's own revision, which makes the owner count the version and drop it from the index. So the work follows the number of transitions, and needs no scan and no new log entry.

An earlier design was rejected because records would move after a stop, and a tier scrub could miss them. Here the owner already holds the record, and its scrub visits it.

**Cost.** One query for each sealed range every 5 s, while a tier exists. A version is counted by no set between the two steps.
If the source's leader fails between them and the slot has a second source, that lasts until a run ends both.

**Left.** A record stays until a run if its revision lies on another source, after a second handoff. So does a former owner's revision, if the first source was reclaimed before it.

**Review.** Another model read the change, and found no fault.

**Tests.** `TestSourceRemovesTheRecordsThatTheOwnerHasTiered`, `TestOwnerCountsARevisionWhoseReclaimWasInterrupted`, `TestVersionOfTwoSourcesIsCountedOnceWhileTheyReclaimIt`,
and `TestReceiptSupersedesARecordOnlyByALaterRevisionWithoutABody` with two mutations.
