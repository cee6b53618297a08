# A second override of the control group from the same copy leaves the sets down

**Open.** Found by a model that tested overrides on real processes, in 6 of 6 runs. Commit 86652148 has it too.

**How it showed.** The hard disks were restored twice from one copy, each time with `cluster recover control`. The second command exited with 0, but the set stayed unavailable with
`control_rolled_back`. A third override, which `status` advises, restored the service. No data was lost.

**Cause.** `applyRestoration` always skips 10,000 epochs, revisions and bucket IDs, so both histories use the same ones. A new bucket might then get a lost one's ID; three runs did not show that.

**Intended fix.** Continue above the numbers that the sets report, or let the skip grow with the time. It has not been tried.

**Test.** `TestKnownIssueSecondRestorationOfOneCopyRepeatsItsEpochs` shows the cause.
