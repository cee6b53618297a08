# The simulation's combined faults had lost a case

**Found by** a model reading the history of the fault tests.

To catch a mutation, `combineDeviceFaults` was changed to roll the leader's device back at once. That dropped the case in which the rollback follows the full replicas'
attempts to reopen, or the move of their votes. The change hid no bug: with the old order restored, the 50 seeds up to 150 that combine faults pass.

`TestRollbackAfterFullReplicas` now runs the dropped case, with the same checks, and leaves the existing seeds as they are. Its first 60 seeds pass.
