# `set restore` did not say that it waited for another pool

**Found by** a model testing recoveries on real processes.

**How it showed.** While another pool was off, the command printed "The restored catalog is starting" without end.

**Cause.** The restored set starts cold, and waits for its witnesses. Only `status` named `cluster resume`, which ends that wait.

**Fix.** The restore's status carries that problem's cause and remedy, and the command prints them. Resuming by itself would waive a check that only the operator can judge.

**Test.** `TestRestoreNamesTheCommandThatEndsTheWaitForAnotherPool`.
