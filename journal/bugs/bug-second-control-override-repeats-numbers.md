# A second override of the control group from the same copy left the sets down

**Found by** a model that tested overrides on real processes, in 6 of 6 runs. Commit 86652148 has it too.

**How it showed.** The hard disks were restored twice from one copy, each time with `cluster recover control`. The second command exited with 0, but the set stayed unavailable with
`control_rolled_back`. A third override, which `status` advises, restored the service. No data was lost.

**Cause.** `applyRestoration` always skipped 10,000 epochs, revisions and bucket IDs, so both histories used the same ones. If the second had overtaken the first while the sets were down,
a new bucket would have got a lost one's ID, and no set would have asked for a deletion hold.

| Option | Why not alone |
|---|---|
| Ask the sets before the restoration | After a cold start they wait for the control group. |
| Repeat the restoration when a set turns out to be ahead | The second history can overtake the first before any set answers. |
| Continue from the Unix time | After one override with a clock that is ahead, no later one would catch up. |
| A random skip | The later of two overrides would be behind in half of the cases, also for nodes that were off. |

**Fix.** From format version 6 the skip grows with the time, modulo 12 days. Until every set has answered after a restoration, one that is ahead makes the leader repeat it above that set's numbers.
The settings' record of a restoration has a name of its own for each, so the sets ask for their hold.

**Cost.** Drive and run IDs have up to seven digits after an override. A rollback to a copy that was taken between an override and the answer of the last set is taken for part of that override:
its lost changes are given up, with a deletion hold, and without `control_rolled_back`.

**Tests.** `TestSecondOverrideFromOneCopyContinuesAboveTheFirst`, `TestLaterRestorationOfOneCopyUsesHigherNumbers`.

Another model read the change, and found no fault.
