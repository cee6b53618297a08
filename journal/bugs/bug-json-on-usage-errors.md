# `--json` printed nothing for a wrong argument or flag

**Found by** a model testing the CLI. An operator command with a missing argument or an invalid flag exited with 2 and an empty standard output.

**Cause.** Only a command's own function printed the JSON error, and these errors precede it.

**Fix.** The root prints it if that function never ran and the arguments have `--json`. There is no cost.

**Test.** `TestUsageErrorIsOneJSONValue` in `internal/cli`.
