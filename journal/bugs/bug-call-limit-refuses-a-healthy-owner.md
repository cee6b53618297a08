# The limit for an unavailable set refused a healthy owner's keys

**Found by** a model testing [that limit](bug-unavailable-set-holds-request-slots.md), on real processes. It was in no release.

**How it showed.** While a draining pool had no quorum, half of the GETs of keys at rest in its target got 503.

**Cause.** The owner's answer that its source is unavailable was taken for the owner's own silence.

**Fix.** The limit applies only if no leader has answered a call or a probe for as long as a call retries.

**Cost.** A probe while calls wait for admission.

**Test.** `TestOwnerWhoseSourceIsDownIsNotTakenForUnavailable`.
