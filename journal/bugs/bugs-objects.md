# Bugs that tests found in object operations, listings and lifecycle

## A scan ran before its set had applied the settings that caused it

Found by `TestUploadsOfDeletedBucketAreFreed` on real processes: the parts of an open upload were not
freed after DeleteBucket. A node learns new settings from the control group before its set applies them
in the log. The scanner woke on the node's copy, asked the set whether the bucket still existed, was told
yes, and then had no reason to scan again for an hour. The same race could make a set refuse the first
transitions of a new rule. The in-memory tests missed it, because they apply settings in every set first.
The scanner now waits until its set has the revision that it is about to act on.

## Overwriting an unversioned object cut off its readers

A reader that loses its extent looks its version up again, which covers moves and compaction. It does not
cover an overwrite without versioning: the version is gone, its extent was dropped within a second, and the
GET ended early (`TestSlowReadSurvivesOverwriteWithoutVersioning`). A fixed delay before each drop would
only move the limit, and would hold the space of every deleted version. Now an unreferenced extent waits 2
seconds, and a read that lasts over a second pins its extents at the set's leader once a second. Short
reads send nothing. The pins are not logged; the 2 seconds also cover a change of leader.
