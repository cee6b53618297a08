# `mc ilm rule add` failed in a bucket that had a transition after 0 days

**Found by** a model testing real clients.

**Symptom.** `MalformedXML`, for any new rule.

**Cause.** mc rewrites all rules, and omits days that are zero.

**Fix.** A transition without a time has 0 days. An expiration still needs one.

**Test.** `TestTransitionWithoutATimeHasZeroDays`.
