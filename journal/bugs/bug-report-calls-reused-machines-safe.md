# A decommission's report called reused machines safe to power off

**Found by** a model that reviewed [the same fix for `status`](bug-reused-machines-safe-to-power-off.md).

**How it showed.** A retired pool's machines were erased and added as a new pool. `migration report` and `decommission status` still called the old pool safe to power off.

**Cause.** The verdict looked for a reused pool name, but not for reused machines.

**Fix.** It is withheld while a member has the name or the address of one of the pool's nodes, and the report names those members. `pool remove` deletes the nodes from the map,
so from format version 4 the run records them, at its start and at the removal. (The first fix did so only at the start, and a reviewing model found that it missed a replacement node.) The reuse goes unnoticed only if a pool was removed before that version.

**Cost.** A name and an address for each node, in each decommission's record.

**Tests.** `TestReportDoesNotCallReusedMachinesSafeToPowerOff` and `TestReportNamesAReusedReplacementMachine` in `internal/control`.
