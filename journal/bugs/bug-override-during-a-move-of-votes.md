# The control group could not be overridden while its votes moved

**Found by** a model testing membership changes on real processes.

**How it showed.** Three of five voters were lost just after `decommission start`. `cluster recover control` answered that every running replica was empty, although two intact ones ran.

**Cause.** The override polled only the map's voters. They were the new ones, whose empty logs name no other member.

**Fix.** It also polls every other node that runs a control replica.

**Cost.** One more round of calls before an override of the control group.

**Test.** `TestOverrideContinuesFromTheFormerControlVoters` in `internal/control`.
