# Format versions and strict decoding

## Problem

0.1.0 stopped at an unknown entry version or opcode, and at nothing else. A PUT entry with record version 2, an unknown
flag or a trailing byte stored nothing and advanced the index; the control group dropped unknown JSON fields. With two
releases in one set, the replicas would have diverged without an error. Nothing said which formats a node may write.

## Stopping without letting a request stop a set

| Option | Verdict |
|---|---|
| Stop whenever apply returns a decoding error | One malformed request from a newer gateway stops every replica, for good, because the entry is committed. |
| Dry-run each entry on the leader | Commands write to the batch while they decode, and a dry run of a key write reads the database. |
| A second, checking parser for each opcode | Two parsers drift apart. |
| Split each operation into decode and apply | Chosen. The leader calls the same decode function before it proposes. The operation table accepts nothing else, so a new opcode cannot omit it. |

Splitting found two operations that accepted trailing bytes (`FinishTask`, `CommitRestore`), one that ignored its payload
(`StartScrub`), one that applied half of a malformed list (`Relocate`), and a PUT whose value could carry ranges that were
then dropped. Booleans above 1, retention modes and checksum algorithms were unchecked.

## Which version an entry has

A node's map can be stale or ahead of its set's log, so it cannot decide how an entry is read. The set's leader logs the
raise, and stamps each entry with the version that it has applied. That version only rises, so it is never above the one
at which the entry is applied. The control group needs no step for this: any active map proves that every node has
acknowledged its version.

Replies between nodes stay lenient. Strict replies would forbid every new status field until the upgrade, and a dropped
field of a report changes no state.

## Testing two binaries

A build tag would leave hooks in the product that do nothing. The test instead builds with `-overlay`: one more format
version, at which opcodes are stored inverted. If a node wrote that version early, the rollback would stop at the entry.

0.1.0 was run against the new release by hand. It refuses the drive (`drive.id` version 2), stops at the first catalog
entry of version 2, and both sides refuse the handshake.
