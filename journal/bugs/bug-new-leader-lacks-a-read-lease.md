# A leader that lacked a GET's lease dropped its extent

**Found by** a model reading the code; reproduced in process.

**How it showed.** A gateway paused during a GET of a deleted version. The set's leader restarted and led again, and the extent could be dropped 2 s later, although the lease had about a minute left.

**Cause.** Leases are in each voter's memory, and a leader used only its own.

**Fix.** When it starts the grace periods of its term, a leader asks the other voters for their leases and merges them. The request is no log entry, and builds without it refuse it, so it needs no format version.

**Cost.** One call to each voter in each term. A lease whose release a voter has missed can delay a drop by up to 75 s.

**Limit.** The leader does not wait beyond the grace period of 2 s. A silent gateway still loses its GET if no voter with its lease answers in that time, or if a leader misses the lease within its term.

**Test.** `TestNewLeaderLearnsOfALeaseThatItHasMissed`.
