# PUTs got 507 although a new pool had room

**Found by** `TestFullPoolIsRebalancedAndRetired/catalogs_refuse_writes`, in 2 of 12 runs at a load of about 160, and in 2 of 40 with four copies on three cores.

**Wrong guesses.** A checkpoint's snapshot that fills the old set again, and the moment after `pool add`. Both came from the last lines of the logs.
The whole logs of both failures showed a `slot return` 0.5 to 0.9 s before the first 507, and the next diversion only 1.3 to 2.1 s after it.

**Causes.**

1. A catalog's room travels in whole MiB, rounded down, and zero also meant "not measured", which the planner takes as unlimited. A rebalance empties a full
   catalog gradually, so it passes through that last MiB. If the control leader looked then, it returned the slots to a set that had no room.
2. The leader judged a refusal by the same measurements. It diverted only to a set with twice the room, and the refusing set's seemed unlimited.
   Any cause that is not measured had this effect between equal pools, such as an SSD with room for records but not for staging.

**Fix.** Room is rounded up, and a new leader reports its own replica's until its voters have. A refusal outranks the measurements: the set diverts to
every set that is not low. Slots cannot oscillate, because a set receives none for 15 s after its own refusal.
A gateway no longer blames the set that owned the key before the write, if the owner has changed since.

A first version let a set count as refusing for those 15 s. When two sets had refused, the first to be forgotten then received the other's slots.

**Tests.** `TestCatalogWithLessThanAMebibyteOfRoomDoesNotGetItsSlotsBack` and `TestRefusingSetDivertsToASetWithTheSameMeasurementsUnlessThatRefusesToo` failed before.

**Afterwards,** 24 of 24 runs passed, two at a time on two cores. With three copies of the whole package on three cores, one rebalance then missed the test's 60 s.
Its slots had returned and been diverted again every 15 s: staging leaves more of an SSD free than a catalog does, so the set had room for records and none for bodies.
Slots now stay away while more than m members report `staging_full` (`TestSetWhoseSSDsHaveRoomOnlyForRecordsDoesNotGetItsSlotsBack`).
