# Open: an override of the control group loses changes of access

**Found by** a model reading the procedure, and reproduced in process.

**How it showed.** The hard disks were restored from a copy. After `cluster recover control`, a key that had been revoked since the copy worked again.

**Cause.** The sets had applied the revocation, and replaced their settings by the restored ones without comparing the access keys.

**Fix.** From format version 6, a set refuses settings with an access key that it lacks although it has passed that key's revision. The control leader revokes the key again, as it recovers encryption keys; so does `set restore`, which no test covers.
Revoking the key only with the deletion hold was rejected, because the set would serve it until then.
Another model found that a second override would have revoked a key that the first had merely lost (`TestKeyThatAnEarlierRestorationLostIsNotRevoked`).

**Cost.** A set answers 503 until the revocation is logged. If it was that of the last admin key, the operator needs the cluster secret to create one.

**Not fixed.** Changes of policies, roles and providers are lost, because a set's copy does not hold enough to repeat them. So is a revocation that no surviving set has.
Until a set has been reached, the key can still change settings.

**Tests.** `TestRevocationSurvivesAnOverrideOfTheControlGroup`; `TestKnownIssueOverrideOfTheControlGroupRevivesAPolicy`, an expected failure.
