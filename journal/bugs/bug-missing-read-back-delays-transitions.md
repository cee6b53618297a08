# A 404 of a transition's read-back delays the transitions until the next scan

**Found by** seed 1419 of `TestSeeds` on f706da97. A seed repeats only on its build.

**Symptom.** A new leader uploaded a body, and its read-back got `NoSuchKey`. The version stayed local. `status` showed `lifecycle failing` until the simulation's wait for full health timed out, so that seed's audit did not run.

**Cause, by reading.** `tier.IsPermanent` accepts that error, so the executor retries only after the interval of a scan. We presume that the object was deleted as the upload of an expired intent:
the nodes' clocks differed by up to 165 s, and an intent expires after about 30 s by the wall clock. The log does not show that delete.

**Fix.** A missing object in the read-back of an upload is transient, because each attempt has a new name. A model that read the code also found that one interrupted response failed the whole upload; the read-back now continues at its offset.

**Tests.** `TestMissingReadBackIsNoPermanentError`, `TestInterruptedReadBackContinues`.
