# Open: an abandonment leaves remote objects

**Found by** a model reading the procedure, and reproduced in process.

**Cause.** Only a version's record names its remote object, and the abandoned set had the records.

**Not fixed.** A listing of the tier could find the objects that no record names. But each is the last copy of a lost version, so nothing may delete it unasked, and no command lists them yet.

**Test.** `TestKnownIssueAbandonmentLeavesRemoteObjects`, an expected failure.
