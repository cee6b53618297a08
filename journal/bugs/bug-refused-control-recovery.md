# A refused `cluster recover control` took effect later

**Found by** a model testing the operator's commands on real processes, and by reading the code.

**How it showed.** The command was refused for lack of `--fence`, with "nothing was changed". When the voters returned, the leader nevertheless replaced its
state by a restoration, which drops the pending map and the handoffs.

**Cause.** The voters were told to distrust their log before the fence was checked.

**Fix.** All checks come first. An error after the first step that can take effect is an unknown outcome (exit 3), which the CLI does not repeat by itself.

A restoration had two more faults. It could assign the IDs of lost nodes, sets, pools, drives and runs again. It now continues above those of the undecided map, which
every node stores before an operator's change is activated, and skips 10,000 drives and runs. And it recorded a command with a lost outcome as refused; that command now stays `pending`,
with a message, and exits with 3. The leader puts both into the entry, so every build applies it alike.

**Cost.** One more poll of the voters. `TestForcedRecoveryAfterLosingMostControlVoters` counted three replacements by an absolute drive ID, and now by a difference.

**Tests.** `TestRefusedControlRecoveryHasNoLaterEffect` and `TestControlRecoveryAccountsForAnUndecidedMap` in `internal/control`.
