# The limit of a request head was not the documented one

**Found by** a model testing the limits at their values: a head of 19 KB was accepted, and the manual said 16 KiB.

**Cause.** `net/http` adds 4 KiB to `MaxHeaderBytes`. On a reused connection it also reads up to 4 KiB before it starts to count.

**Fix.** The manual has the measured figures: 20 KiB always passes, and more than 24 KiB never does. Enforcing 16 KiB would refuse requests that the last release accepts.

**Test.** `TestHeadLimitsAreThoseOfTheManual`, on new and reused connections. The code is unchanged, so it only pins the figures.
