# A replica that diverged under the last release goes unnoticed

**Found by** a model following the changelog from c2996e1, on real processes.

**How it shows.** Under c2996e1 a replica could apply entries twice, [after a snapshot](bug-old-log-applied-after-a-snapshot.md) or
[after an override](bug-fenced-replica-applies-log-twice.md). After the upgrade `status` is healthy and a scrub finds nothing. The replica lists duplicate and
deleted versions, and once it leads it returns their bodies and [loses writes](bug-upgrade-steps-let-a-diverged-replica-lead.md).

**Cause.** A scrub checks each replica against its own checksums. Nothing compares two replicas.

**Test.** `TestKnownIssueReplicaThatAppliedEntriesTwiceAnswers` in `internal/node`, which is expected to fail.
