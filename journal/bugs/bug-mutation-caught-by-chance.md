# The simulation caught one broken build only by chance

**Found by** a model running the broken builds after a change of staging.

**How it showed.** No seed up to 100 that uploads without parity caught "retained tails fill the journals".

**Cause.** Only 11 of those seeds ran that phase, and each catches the build about one time in ten: 3 of 25 at commit e86d26f, and 2 of 25 at 914490b. Which ones do changes with the code.

**Fix.** Every third seed runs the phase, including all that did. The limit of 100 seeds stays. 3 of those 34 then caught the build, and the correct build passed all 100 such seeds up to 300.

**Second failure.** A later run missed it again, although seed 1 then caught the same product code in another build of the test; why was not traced.
That mutation now tries 100 seeds that run its phase, and seeds run in parallel batches.

The same run missed "unchecked settings revision", because a leader with an outdated view now starts no background work. That mutation also disables this second guard.
