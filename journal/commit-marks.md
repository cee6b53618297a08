# A catalog that is rolled back on every SSD

## Problem

All SSDs of a set were restored from a copy that was two minutes old. The set took writes with no warning, 267 versions vanished, 150
older ones became unreadable, and the original SSDs no longer helped. Reading the code gave this chain, and a test on real processes
showed its first step:

1. A cold start asked the control group's witness only if a voter was missing. Voters from one copy vouched for each other.
2. The catalog assigned extent IDs again. A drive refused the first stripe, because the file existed, but it had taken the staged pieces.
   The writer left the extent to repair, which fenced the old file and overwrote it.
3. Extents that were open in the copy were closed at their old length, and the fence truncated them.
4. Reused extents that stayed empty were dropped, with the old files.

## Options

| Option | Verdict |
|---|---|
| Always ask the control group | Taken, but it cannot be required: a set must start without a control quorum. It waits 2 s for an answer. |
| A mark on each voter's hard disk, every 10 s and at a stop | Taken. The polls carry it, so it needs no request of its own. |
| A mark on every member, sent by the leader | Not built. A cold start hears m+1 voters anyway. |
| A mark before each acknowledgement | Not built. No write may wait for a hard disk. |
| Each new extent claims its ID on k+m drives | Not built: a round of requests for each extent, and step 3 remains. |
| A leader asks the drives for their highest ID, once in a term | Taken. A rollback always begins a term. It waits for all but m. |

- **The generation.** The control group kept only the highest index. After an override the log is shorter, so always asking it would have
  stopped the next cold start. At format version 2 its index has no generation, so a complete poll applies it only to the first.
- **An override with a quorum and no known loss keeps its generation.** A new one makes all voters but one discard an intact log.
- **Kept extents need a release.** They can be a day of uploads. Only an operator knows that no newer catalog will turn up.

## What remains

- A rollback of less than about 10 s passes both witnesses. If it opened no extent, nothing notices it.
- After an override, the set compacts and drops the closed extents that it knows, and releases the pieces of those that were open. A catalog that
  turns up later may reference either.

## Every other path that destroys something

Each now states its proof in a comment. Five had none, and each has a test that failed first:

| Path | Destroyed |
|---|---|
| Journal compaction | intact pieces behind a corrupt batch header |
| A journal segment that was missing at one check | the segment, after it had returned |
| A fence whose `stat` met a device error | an upload's whole shard, truncated to the size 0 |
| A drive that had lost only `drive.id` | the copy of its identity |
| An intent in a set that has lost entries | the remote object, which a lost commit may have made the only copy |
