# Are the changed fault tests as strict as before?

A model that wrote none of the changes read the differences between c2996e1 and 41755b9. The verdicts come from reading alone.

| File | Verdict | Reason |
|---|---|---|
| `bench/chaos`: `chaos.go`, `operator.go`, `resources.go` | stricter | No backoff on `SlowDown`. A failed run fails the test and is not started again. |
| `simulation`: `cluster_test.go`, `replay_test.go` | as strict | An extracted function and new parameters; the random draws are the same. |
| `combined_faults_test.go` | stricter | A new scenario with a delayed rollback; `TestSeeds` keeps its cases. |
| `guard_mutations_test.go` | stricter | Five more guards; one pattern follows a changed expression. |
| `simulation_test.go` | stricter | Every third seed uploads without parity, including all that did. |
| `steady_staging_test.go` | stricter than c2996e1, **less strict than 979a1e5** | Two new scenarios. `TestUploadsFollowAPowerLossWithFullJournals` runs 60 seeds in CI; as an expected failure it tried up to 200. It rejects only `SlowDown`. |
| `mutation_test.go` | **less strict** for one mutation | "retained tails" may be caught by seeds up to 298 instead of 100. Four mutations are new; "unchecked settings revision" disables two guards, and a guard mutation covers the revision check alone. |
| `test/clients/proxies_test.go` | stricter | nginx has `gzip on`; refused PUTs and HTML bodies are checked. |
| `test/features/format_mid_move_test.go` | stricter | A fixture with a tier must finish its transition. |
| `import_sources_test.go` | stricter | Six more cases, and exactly 400 versions instead of 380 to 400. `testSkippedKeys` now refuses listings by prefix and delimiter, so it no longer runs against a source that answers them. |
| `streaming_test.go` | stricter | The run no longer waits for the gateway's report. No test checks the status text "pool still read" any more. |
| `test/independent/check_faults.go` and its test | stricter | An error that names sets needs more than m faults in one of them. One that names none is excused by any set, as before. |
| `tier_audit.go`, `check_lifecycle_test.go` | stricter | Bodies of 1 MiB or more are audited. Only their leaked objects get a longer timeout. |
| `run-upgrade.sh` | stricter | Restarts and the upgrade need a moved version. |
| `run-operator.sh`, `main.go` | stricter | Stops continue during a pause. |
| `scenario.go` | as strict, with a changed workload | No checker or timeout changed. A run that outlasts half of its phase's target time is throttled further. |
| `test/upgrade/released_test.go` | stricter | It upgrades from two releases; format 2 keeps every assertion. |

## Less strict at 41755b9

- The seed count of the power loss scenario, and the seed range of "retained tails".
- `TestOverriddenTargetLosesNoVersionThatItsSourceStillHas` only lists after the second override, and reads no body.
- `TestNoPartOfAnImportedVersionIsTakenForAnother` accepts a failed download of the parts from 1 to their count, and expects a refusal for a first part numbered 2.
- `checkAvailability` excuses an error that names no set.

## Restored since

- The power loss scenario runs 200 seeds, and all pass.
- The override test reads the bodies, also with a delay of 30, 100 or 170 s added before the second override.
- "pool still read" is checked again, and skipped keys are imported from a source that answers listings by prefix.
- A download by positions works [unless a number is ambiguous](../bugs/bug-imported-parts-with-gaps.md).
- In `run-local.sh`, only a fault of the request's own node excuses a failure. Eight runs pass that rule. The other scripts keep the old one:
  while `run-operator.sh` had a whole pool down, no reply named a set.
- "retained tails" tries 34 of the seeds up to 100 again.

## From 41755b9 to 8a6609e

Another model that wrote none of the changes checked these. It read the first three, and ran the others against broken builds.

| Change | Verdict | Reason |
|---|---|---|
| `mutation_test.go` | as strict as c2996e1 | Its seeds are a subset of the former ones, and no symptom changed. |
| `released_test.go`, 2fc6bbc | stricter | They only add checks. |
| `TestInterruptedRestoreLeavesNoVotersInTheNextGeneration` | as strict | Without the fix, 10 of 10 runs fail. |
| `TestNewOwnerWaitsForLeasesBeforeItDeletesRemoteObjects` | less strict, and restored | It passed with half of the wait. With the reviewer's correction, 20 of 20 such runs fail. |
