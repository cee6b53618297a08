# Commands took 26 s to fail without a control quorum

**Found by** a model testing the control group on real processes, with two of five voters down and a third restarted.

**Cause.** Only silent voters counted against the quorum, so each step of a command waited for an election that could not succeed.

**Fix.** While a voter is silent, those that wait to recover count too, once that has lasted 1.5 s.

**Cost.** A command that is sent during a cold start with an absent voter now fails, and no longer waits for the 10 s of that start.

**Test.** `TestAdminRequestsFailQuicklyWhileARestartedControlVoterWaits`.
