# An override took handoffs out of a set's log, and nothing repeated them

**Found by** a model testing restores from a backup.

**How it showed.** One pool's SSDs were restored from a copy that was older than a rebalance, or than the latest steps of a decommission, and `cluster recover SET` succeeded.

| Restored set | Result |
|---|---|
| The source | Listings got 503 for good, or the run stalled. When the slots came back, versions that the intact set had deleted were served again. |
| The target | Half of the slots had no owner, or still depended on the retired pool. `status` said healthy. |

**Cause.** The override rolled back the set's slot table and records. The other end of each handoff and release had moved on, and only an override of the control group made anything compare the tables.

**Fix.** While a live set's generation is above 1, each control leader compares all slot tables until they agree (`control/slot_alignment.go`). The state with the highest epoch is the truth.

- `ResetSlots` seals an overridden set's slots if their holder lists it as a source, and otherwise makes them absent. The set's leader then purges their records with `PurgeAbsent`, and leaves the remote objects alone.
  A holder drops a source only after a scan has found it empty, so those records are all out of date. Only an overridden set is ever reset.
- A source that has released a slot is dropped, and slots without an owner are handed off again.
- `Acquire` is refused while a set has such records, so a run that starts in between cannot adopt them.
- The walk restarts after a reset. It removes a record whose body is gone from the source if the target's receipt covers it.

**Cost.** Both entries and the refusal need format version 4. Before `cluster upgrade` only the sources and owners are corrected. If a reset is due, `status` asks for the upgrade, and starts and stops are refused
(`TestOverrideAtTheFormatOfTheLastReleaseAsksForTheUpgrade`).

**Limits.** What a restored target had imported since the copy is lost, as the override's documentation says, and the run's account does not show that.
[Slots that return to the overridden set](bug-override-after-a-stop.md) needed further fixes.

A model reading the first fix found that `Acquire` still adopted sealed records, after a stop that preceded the override (`TestStopBeforeAnOverrideRevivesNoVersion`).
It then found that the refusal made the set count as silent, which delayed the reset by 7 to over 90 s. That test shows the delay only when it exceeds a minute.

**Tests.** `TestOverrideFromBeforeARebalanceRepeatsItsHandoffs` and `TestOverrideInMidMoveRepeatsTheReleases` (all four cases fail on c2996e1), `TestUnreadableSourceIsRemovedIfItsTargetAlreadyHasTheBody`.
