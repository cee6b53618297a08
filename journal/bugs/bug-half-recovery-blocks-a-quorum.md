# A withdrawn control voter kept three intact ones from recovering

**Found by** a model testing 36c216c on real processes. That commit was in no release.

**How it showed.** Two of four voters started before their drives were mounted, and one drive was mounted 25 s later. The control group never got a leader.

**Cause.** One survivor had given up its ID by then. The rule for halves counted three voters, and the ordinary rule two.

**Fix.** The commit is [undone](bug-half-recovery-loses-commands.md), and the same test covers that.
