# Protecting kept pieces held up the drives' reports

**Found by** a model reading the repair worker.

**How it showed.** After an override, one journal's reads stall. A corrupt frame that a read found meanwhile was not queued for repair. Each attempt can last a minute.

**Cause.** `protectKeptTail` ran in the loop that polls the drives.

**Fix.** It has a loop of its own, which takes the next poll's reports when it is idle. **Cost.** None.

**Test.** `TestSlowProtectionOfKeptPiecesDelaysNoRepair`.
