# Open: a restore of a suspended archive leaks remote objects

**Found by** a model reviewing the wait of a transition for its intent, and reproduced in process.

**Cause.** A set whose drives have no room for its archive suspends it, so that it can free space. Transitions free space, so they go on without an archived intent.
If the set then loses all SSDs, the restored catalog has neither the intents nor the pointers, and nothing knows the objects' names.

**Not fixed.** Making those transitions wait would keep a full set from freeing space. Listing the tier after such a restore would find the objects; that was not tried.

**Test.** `TestKnownIssueRestoreOfASuspendedArchiveLeaksRemoteObjects`, an expected failure.
