# A witness without marks confirmed a restored pool

**Found by** a model reading the [fix for restored pools](bug-pool-restored-with-the-control-voters.md); reproduced in process. **It stayed open** if no voter that answers has a mark.

**How it shows.** A decommission's target, which has the control votes, is restored from a copy. Two of the source's three voters have lost `peers.mark`, and the third is 20 ms slower.
`status` lists no problem, and the target runs from the copy.

**Cause.** The query for marks ended with the reply of a witness's leader or majority, even if those replies had no mark, or an outdated one.

**Fix, in part.** The query waits for every voter, for up to its timeout of 1 s.

| Option | Why not |
|---|---|
| A reply without a mark is no answer | No mark follows an unconfirmed set that takes no write. A set that starts cold before its first mark, as after `pool add` or `cluster upgrade`, would wait for good. Nothing shows that a mark is outdated, either. |

**Cost.** One voter of a witness that drops packets now delays a cold start as a silent pool does, by 1 s.

**Tests.** `TestRestoredTargetStopsIfOnlyTheSlowestWitnessVoterHasItsMark`; `TestKnownIssueWitnessWithoutMarksConfirmsARestoredPool` is expected to fail.

**Since then,** a set that starts cold [waits for its witnesses before it serves](../cold-start-witnesses.md). That entry names the present tests.
