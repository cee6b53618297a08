# A fence did not stop a writer whose shard had no file yet

**Found by** a model testing stored bodies, on real processes.

**How it showed.** A packer of a 4+2 set was paused past its lease, and resumed while repair read its journals. Every drive accepted its last stripe, so it released the pieces.
Repair then overwrote three shards with its shorter version, and all nodes crashed. Neither version had k shards, and the loss of one drive made 5 of 15 acknowledged versions unreadable.

**Cause.** A fence only ended the appends to an existing file. With `catalog-dir`, an open extent usually has none.

**Fix.** Repair overwrites a longer last stripe only while the pieces are safe:

- A fenced drive refuses to create the file.
- That refusal ends with a restart. So repair first has every drive that answers create and sync the file, with an empty rewrite. The writer needs all drives before it releases anything.
- If a drive does not answer, the writer may have finished, and the pieces may be some that a restart has brought back. Repair then stages them again first. It leaves the stripe alone if that fails, or if more than m drives do not answer.

Creating the file at every fence would be simpler, but adds a directory sync to each extent of a rebuild. Never shortening a stripe while a drive is down would make all drives count as incomplete, which blocks that drive's replacement.

**Cost.** Two more syncs for each shard of an extent whose writer failed within its last write. No request is new; a drive of an earlier release still admits the writer until the file exists.

**Tests.** `internal/extent/fence_test.go`.
