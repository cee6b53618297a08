# An admin could falsify the audit line of a command

**Found by** a model testing the audit log on real processes.

**How it showed.** With two `Credential` parameters, the second was verified and the first logged. With a byte after the JSON body, the command ran and its
line had no command or arguments.

**Cause.** The audit line came from a second parse of the header and the body.

**Fix.** The line has the verified key and the value that the route has decoded. Trailing bytes are refused. The routes of the cluster secret log the command
and permission that they execute, whatever the body claims. `force`, `fence` and `accept_unchecked` are logged. The generic route refuses `cluster recover`,
which it would only have added to the history. There is no cost.

**Test.** `TestAuditLogShowsTheAdminCommandThatRan` in `test/s3`.
