# Usage counters, and lifecycle scans that read nothing

## Usage

Each set has one key for each bucket, with its versions, markers and bytes by tier. The applier keeps the value in memory and
writes it once for each batch that changes the bucket. Counters by slot and bucket would be exact during a move too, but there are
65,536 slots for each bucket; the figures say `exact: false` while any slot has sources instead.

0.1.0 has no such keys. A replica counts its records when it opens a database without them. The result is a function of the
records alone, so replicas that do it at different log positions agree, and no log entry or background job is needed.

## Lifecycle

A scan read every record under the rules' prefixes at each change of leader and at least daily, even if nothing was due.

| Option | Cost at 130 million records and 2,500 writes a second in a set (arithmetic) |
|---|---|
| An index entry for each version, by due day | One more key for each write, and a rebuild of the index for each change of the rules |
| Evaluating each changed key in the leader | 9 million seeks an hour at about 10 µs, which is as much as a whole scan at 1 µs a record |
| The bucket's earliest due time, valid until the bucket changes | Nothing on the write path beyond the usage key, which holds the position of the last change |

The last one is built. `TestLifecycleReadsNoRecordUntilSomethingChangesOrIsDue` counts 0 records read for an unchanged bucket.
A bucket that is being written is still scanned whole, at 1% of a core. With daily writes and a rule in days, something is due every
day anyway.
