# The spare of a hung drive took no control vote until its node restarted

**Found by** a model testing frozen filesystems.

**Symptom.** After `drive replace` onto a spare of the same node, the loss of a second node of three stopped the control group.

**Cause.** The node moves its control replica by closing and copying it. On a hung drive, neither returns.

**Fix.** If the map no longer has the hung drive, and gives the vote to a working drive of the node, the node stops the replica without waiting for its I/O, and starts an empty one on the spare.
That joins under a new ID, as after the failure of a drive. The old files are ignored until their replica has closed, and are then deleted with the usual proof.

A [later fix](bug-spare-of-a-hung-drive.md) lets the spare join its set too.

**Tests.** `TestSpareOfAHungDriveTakesItsControlVote`, `TestReplacedDriveThatResumesLosesItsControlReplica`.
