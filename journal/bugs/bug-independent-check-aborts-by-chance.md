# The independent check aborted by chance

**Found by** a model reviewing the tests. It kept `run-local.sh` out of CI.

**Symptom.** On a busy machine, `independent wait` timed out although versions were moving.

**Cause.** The recorder stopped each run by its own clock. The injector had to see a moved version in the run's first 3.5 s, or in two statuses at most 1.5 s apart.

**Fix.** A handshake through the file `hold-run`. The injector creates it, the recorder writes a run's ID to it, and that run is not stopped until the fault has begun
and the file is removed. A fault still needs a newly moved version within 18 s. A run is not stopped before its first move while a fault waits for one.

**Tests.** `TestFaultNeedsANewMoveOfTheHeldRun`, `TestHoldIsGrantedOnlyBetweenItsRequestAndItsRelease`. In three simultaneous runs of `run-local.sh`, at a load
of up to 311 on 32 cores, the 27 waits took 1.5 to 12.9 s.
