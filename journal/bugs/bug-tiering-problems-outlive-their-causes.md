# `status` and `tier lost` kept problems whose causes had ended

**Found by** a model that tested tiering on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After lost objects were put back during a rebalance, 160 readable versions stayed listed, with the advice to delete them. | Only a scrub's visit removed an entry, and an entry could reach its new owner after that visit. | The list requests its own objects again: each new entry at once, the others in turn. `tier lost` requests each before it prints it, for up to 10 s in all. | `TestEntryOfALostVersionEndsWithoutAScrubOnceItsObjectIsBack` |
| `status` reported lost data after the last tier was removed. | Without a tier, the list was never refreshed. | The report ends with the last tier. | `TestReportOfLostObjectsEndsWithTheLastTier` |
| `lifecycle scan` kept the warning of a deleted rule. | Only a periodic scan forgot failures. | Every scan forgets those of the buckets that it has covered, and of buckets without rules. | `TestFailuresOfTransitionsEndWithTheirRule` |

**Cost.** One request a second for each set while it lists a lost version. `TestScrubThatOverlapsAMoveChecksEveryVersion` forbade any request after a scrub, and now puts the objects back first; another model found it as strict.
