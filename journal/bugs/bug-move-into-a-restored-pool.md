# A run moved intact versions into a restored pool, where its originals then lacked them

**Found by** a model testing the fixes for restored pools, on real processes.

**Symptom.** A target was restored from a copy, and started 20 s before the control voters. After the original drives were put back, as `status` advised, 174 of 2,500 versions of the intact source got 404, and the report balanced.

**Cause.** A set serves without the control group, which alone can tell that all of its drives are copies. It also gave receipts, against which the source removed its records.
A restored source could likewise import deleted versions again, and a restored set could delete remote objects that its originals need.

**Fix.** Until its replica has been compared with the control group's mark, a leader gives no receipt, and runs neither the walk nor lifecycle actions. Clients and repair do not wait.
A model testing the fix stalled a run by restarting a preferred leader without its link to the control leader, so a confirmed leader no longer hands over to an unconfirmed one. Such a replica can still win an election.

**Cost.** Those start up to a second later after a restart. If the control group is down as well, they wait for it, and so do restores from a tier.

**Tests.** `TestRunMovesNothingIntoARestoredPoolBeforeTheControlGroupReturns`, `TestRestoredPoolDeletesNoRemoteObjectBeforeTheControlGroupReturns`, `TestRunContinuesAfterItsSourcesLeaderRestartsWithoutALinkToTheControlLeader`.

**Since then,** a set that starts cold [waits for its witnesses before it serves](../cold-start-witnesses.md). That entry names the present tests.
