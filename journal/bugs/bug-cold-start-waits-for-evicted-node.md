# A cold start waited for an evicted node

**Found by** a model testing node replacements on real processes.

**How it showed.** All nodes lost power just after `node replace`. The set and the control group then waited for the evicted voter until they were overridden.

**Cause.** The transport refuses to call an evicted node, and a poll took that for an absent voter, which may return.

**Fix.** The refusal has its own error, and the voter counts like one with a failed drive: it is one of the m failures, and can acknowledge nothing. m+1 intact voters must still answer.

**Cost.** None. Such a start still takes the grace period of 10 s.

**Test.** `TestColdStartDoesNotWaitForAnEvictedNode`.
