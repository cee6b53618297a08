# Bugs that tests found in object operations, listings and lifecycle

## A scan ran before its set had applied the settings that caused it

Found by `TestUploadsOfDeletedBucketAreFreed` on real processes: the parts of an open upload were not
freed after DeleteBucket. A node learns new settings from the control group before its set applies them
in the log. The scanner woke on the node's copy, asked the set whether the bucket still existed, was told
yes, and then had no reason to scan again for an hour. The same race could make a set refuse the first
transitions of a new rule. The in-memory tests missed it, because they apply settings in every set first.
The scanner now waits until its set has the revision that it is about to act on.
