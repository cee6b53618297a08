# The Raft runtime

## Recovery: the first rule was not enough

The first rule: a restarted replica polls m+1 other recovered voters, ignores leaders below their term and casts no vote
that its lost state could have forbidden. I worked through it on paper before writing the code, and wrote the explorer
(`models/recovery`) after the code. The explorer reproduces each of these three counterexamples.

1. **Forgotten acknowledgement.** R acknowledges entry e, rolls back, and polls three voters that lack e. The leader
   gets one more copy and commits. R and two others elect a leader without e. Fix: the leader of the highest term must
   be among the respondents, as in Viewstamped Replication.
2. **Forgotten vote that no respondent has seen.** R votes for C in term 2, rolls back, polls three voters that are still
   in term 1, and helps the old leader commit. C then collects its third vote. Options:
   - Always move to term T+1: forces an election at every restart, and PreVote does not bound a candidate's term.
   - Wait out an election timeout after a restart: depends on clocks.
   - Chosen: a candidate with a quorum asks each voter whether it has restarted since it voted. All confirmed votes
     existed at one instant, so any later poll sees the term. It costs one round trip per election.
3. **Cold start beside a live, absent leader.** As in 1, but the leader cannot be asked. Fix: raise the respondents'
   terms first, then read their logs.

Wrong guess: I expected "no vote in the polled term" to be necessary. With it disabled the explorer finds nothing,
because the log floor already excludes those candidates. The code keeps it.

The search with two candidacies and two restarts has 13,487,381 states and no violation. It treats a poll as atomic and
has no membership changes; `TestRandomFaults` covers both on the real code.

A later change: a voter whose node answers "I have no state" counts as having answered a cold start. Otherwise
one corrupt or emptied drive of a 3-voter group needed an override after every power loss (see `bugs-simulation.md`).
The fault model is unchanged: that voter is one of the m.

etcd's Raft has a second hazard besides the panic. A rolled-back follower may hold an old, divergent suffix below the
leader's `Match`, and a heartbeat would commit it. Heartbeats therefore carry the term of `Match`.

## Log

Every frame repeats the whole hard state and membership. The frame is padded to 4 KiB anyway, and it leaves one record
type, no manifest and one replay rule. I did not build a buffered variant; the unit costs (0.6 against 4 ms of CPU per
MiB) decided for direct overwrites.

Followers pull snapshots and then rebuild their `RawNode` from storage. That avoids feeding a restore that has already
happened through Raft's asynchronous snapshot path.

## Pacing

Five voters, one process, busy machine, one run each.

| Change | Load per second | Cores |
|---|---|---|
| one entry per proposal | 1,000 proposals | 1.83 |
| entries 3 ms apart | 3,000 proposals | 1.20 |
| entries 3 ms apart | 40,000 proposals | 1.12 |
| read heartbeats to all followers | 40,000 barriers | 0.78 |
| to the fastest quorum, hedged after 4 ms | 40,000 barriers | 0.55 |

A round costs about 1.8 ms of CPU over five voters whatever it carries, so the rate of rounds is what matters. The
pacer follows the mean batch size, so that a sequential client is never delayed. The price is the first row: at about
one proposal per round, the group is unpaced and costs more than at 40 times the load.

## A slow new leader was never found

On 80 saturated two-core machines, one set answered "not the leader" for 20 s although its logs show one stable leader.
A gateway's search ended 30 ms after a majority had answered, which a busy leader can miss every time. It now waits its
full second once a voter names a successor. A test with a 450 ms delay reproduces the error; the 80-machine run was not
repeated for this change.
