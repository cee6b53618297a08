# A slow drive delayed PUTs after the first four seconds

**Open.** `TestOneSlowDriveIsWrittenAround` failed in one of four runs of `make test`, on e0d0d902.

**Symptom.** Three PUTs, 4.0 to 5.6 s after the fault, took 700 to 800 ms in simulated time, against a limit of 500 ms. None failed.

**Cause.** Not traced. The changes that keep pieces off slow nodes (b221de84 and 46eee1bd) are the first to check. The test is unchanged.
