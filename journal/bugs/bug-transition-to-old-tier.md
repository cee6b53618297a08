# Transitions committed bodies to a tier's old URL

**Found by** a model testing tiers on real processes.

**Symptom.** After `tier add` with a new URL, or `tier remove` and `tier add`, a stale leader or a slow upload committed versions whose only
body was in the old store. Up to 55 of 100 were unreadable, and `status` was healthy. A stale leader also finished remote deletes at the
old URL, which leaked the copy at the new one, and cancelled restores whose objects the old URL no longer had.

**Cause.** The entries named the tier, but not the settings of it that the node had used.

**Fix.** The begin and the commit of a transition, the end of a remote delete and the cancellation of a restore are guarded writes
([a deleted rule](bug-deleted-rule-applied.md)). The node sends a revision only if the tier has the same location in it. New credentials
discard no upload. After a refused commit, the node also deletes its upload at the old URL, once the intent is abandoned and a read has shown
that the version does not point to it.

**Cost.** Uploads in flight at a change of the URL are repeated.

**Tests.** `TestTransitionCommitsOnlyToThePresentURL` and `TestStaleNodeEndsNoTaskAtTheOldURL` in `internal/lifecycle`.
