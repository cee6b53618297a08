# The report of a run ignored what an override had lost

**Found by** a model testing restores on real processes. It is beyond the fault model, because every SSD of a set is rolled back.

**How it showed.** A target's SSDs were restored in mid-move, and the set was overridden. The run ended balanced, with 1,500 versions moved and verified, of which 789 existed.
After the same on a source nothing was lost, but `moved_versions` fell from 638 to 0.

**Cause.** The whole account is in the sources' catalogs. It records that a version was verified when it moved, and goes back with its own set only.

**Fix.** An account does not balance if the history has an override of a set for its duration, and the ended run names that set. A first fix only named it, so a script that read `balanced` still had a false proof.
From format version 4, the control group keeps the highest `moved_versions` and `moved_bytes`.

Failing the run would bring nothing back. The final scan still proves the pool empty, so it is safe to power off.

**An override that lost nothing** at first left the account unbalanced too. Counts cannot prove the opposite, because any version that a client deletes in mid-move can hide a lost one, and a source's
override takes its own total back. But an override with a quorum of the voters, behind no commit mark, loses nothing unless more than m are absent or rolled back. That is the account's assumption anyway.
So the history marks such an override, and it unbalances the account only if versions are missing. The mark is in memory until the control leader has seen it; without it, the account does not balance.

**Limits.** The lost versions are [counted separately](bug-report-counts-lost-versions.md), from format version 4.
An override is no longer seen once 2,000 commands have displaced it from [the history](bug-override-missing-from-history.md).

**Tests.** `TestAccountBalancesAfterAnOverrideThatKeptAQuorum`, `TestAccountDoesNotBalanceAfterAnOverrideHasLostMovedVersions`, `TestMovedCountsDoNotFallAfterAnOverrideOfTheSource`, `TestReportNamesASetThatWasOverriddenDuringTheRun`.

## An override after the run

**Found by** a model reading the code, and then shown by `TestAccountShowsTheLossOfAnOverrideAfterTheRun`. **Fixed.** An account looked only at the overrides that were dated before the run's end. A target that was
overridden later, or first seen so, and had lost moved versions, left it balanced. The lowered counts were already logged. Now any later override makes the account use them, for the last 32 runs.

That needs counts that are not merely stale, so a target's imports after its last report are taken from its start of the next run. Versions that were abandoned, or moved without their bodies, are not counted as missing too.
