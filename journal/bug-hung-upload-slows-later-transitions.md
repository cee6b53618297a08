# Open: a few objects whose PUTs hang slow down a set's other transitions

**Found by** a model testing the adaptive concurrency of transitions, which causes it.

**How it shows.** A tier never answers the PUTs of 10 objects. Of 600 others, 192 were still local after 240 s; without the adaptation all were tiered in 15 s.

**Cause.** A timeout lowers the limit to a quarter of the uploads that were running, so to 1 on an idle set.

**Not tried yet.** Dividing only the limit when the failed upload ran alone. The adaptation stays, because without it a slow link tiered almost nothing, with no fault at all.

**Test.** `TestKnownIssueOneHungUploadEndsTheConcurrencyOfAnIdleSet`, an expected failure.
