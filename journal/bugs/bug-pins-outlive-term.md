# A leader that returned dropped an extent that a GET was reading

**Found by:** a model testing the core under pauses.

**How it showed:** A slow GET read a deleted version while the set's leader paused for 13 s. When it led again, the GET ended early.

**Cause:** The replica kept the grace periods of its earlier term. They had ended, and the reader's pins had gone to the other leader.

**Fix:** Each term starts new grace periods. [Leases](bug-get-cut-after-pause.md) cover the case too, but gateways of the previous release
take none.

**Test:** `TestReturningLeaderWaitsForPinsAgain` in `internal/catalog/catalogserver`.
