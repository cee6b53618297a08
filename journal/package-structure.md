# The packages of the control plane

## Problem

`control` had 8,600 lines. Its types were already divided by job, and its decisions were pure, but only by convention: any of them could reach the agent.
The only fixture with complete nodes was in its tests, so `node` had none.

## Options

| Option | Verdict |
|---|---|
| A package for each job, with its I/O | The jobs share the leader's term, the monitor and the map lock, so all of that would be exported. |
| Layers: state, assessment, decisions, I/O | Chosen. The three lower ones import no network or disk, which a test enforces. `control` keeps 5,600 lines. |
| Rewrite every caller to the new packages | Rejected: callers would import three packages for one status. `api.go` has aliases instead. |

A program moved the declarations and exported what crossed a boundary, so no logic was retyped. No field of a stored type changed its JSON name.

## What was left

- `raftLoop` still has over 80 methods. Follower tracking and vote confirmation left it, because they need no `RawNode`. The other groups each call Raft, the log and the
  appender, so a type for each would only hold a pointer to the loop.
- Three maps avoid a node after a failure: for a walk's workers, an import's steps and relays. Each records that one job has failed on a node that may be alive, with its own
  duration. Merging them would change behaviour. Whether a member of a set answers at all is known in one place, `extent`'s `memberHealth`, which the walk uses too.

## A second pass

| Suspected | Found | Done |
|---|---|---|
| Six trackers of peers' health | Three hold the same thing, a penalty for each node: relays, the walk's workers and an import's steps. The others are the liveness of a set's members (`extent`), the search for a leader, and the check of one link. | The three use `peer.Tracker`. Each keeps its own instance: a relay that lacks its link to one leader is still a good worker. The other three stay, because each probes in its own way. |
| Two hand-written token buckets | `hedgeBudget` is refilled by reads, not by time, so `x/time/rate` cannot express it. | The throttle's bucket is a `rate.Limiter`. That saved no line, because a batch may exceed the burst. |
| A hand-written signer | The SDK signs every header, and a proxy may change `Accept-Encoding`. | `auth.Signer` gives the SDK only the host and the `x-amz-*` headers, as before. |
| 25 kinds of test fixture | Those that start nodes all wrap one of four, apart from the simulation and the independent check. The wrappers hold their package's helpers. | [Testing](../docs/internals/testing.md#fixtures) names the four. Five copies of the code that runs a set's service became `catalogtest.StartService`. The wrappers stay: merged, they would make `catalogtest` import every service that it tests. |
| 1,240 pairs of similar lines | With import, constant, variable and struct blocks blanked, 38 remain in product code and 73 in tests. Most of those are rows of tables and similar steps of two scenarios. | The models' helper for actions, and three repeated set-ups of tests, are shared. Two repeats of 7 to 9 lines stay: `Close` in `extent`, and the scans of outbox and fence records. |

## Splitting `replica`

| Package | Has | Stays in `replica` |
|---|---|---|
| `raftlog` | frames, segments, the index, the cache, deferred reads, the scrub's comparison | when to write, evict and truncate, which needs the followers and the state machine |
| `snapshot` | sessions, chunks and the follower's reader | whether a snapshot may be installed, which restarts Raft |

The loop used to reach into the log's slots, segments and read windows. `raftlog.Log` now exports two fields: `State`, which Raft changes in place, and `AppliedIndex`. Work
that leaves the loop's goroutine takes a copy with one method (`DeferredRead`, `Range`, `Scrub`). `snapshot` takes a function in place of the transport, so its tests lose and repeat requests without a network.

The assertions in `invariants.go` are in every build, and stop only their replica. The node then reopens it, which would hide a violation, so the simulation searches its log for them.

- Writing them showed a wrong comment: that a leader can apply an entry before its own write. With asynchronous storage, Raft dispatches only entries that are stable locally. That is now asserted.
- "Every acknowledgement's entry is written" is false. A later leader may have replaced the entry while the acknowledgement waited, so only those of the current term are checked.
- "The log is truncated only below the last flush" is not asserted. After a restart the replica does not know that index, and the one caller tests the condition in the line before.

## Peers' health, a third pass

`peer.Tracker` now holds the penalties of relays (in `rpc.Forwarder`), the walk's workers and an import's steps. A search for maps of deadlines found three more,
which use it too: the arbiters of quotas, the owners that an outbox asks, and the URLs of a second site. For the last two it has a type parameter.
The rest of the six holds no such penalty:

| State | Why it is no `Tracker` |
|---|---|
| `extent`'s health of a member | It describes a drive and its SSD: full, slow, the journal's utilization, the age of a write. Each read and write consults it without a lock. |
| A route's `isUnresponsive` and `silentNodes` | They are the result of the last search for a leader, and the next search replaces them. No time ends them. |
| `rpc`'s check of a link | It exists only while a goroutine probes that link, and its result is a relay, not a node to avoid. |

One shared instance was rejected again: a node that has failed one job would be avoided by all, which is a change of behaviour that nothing has asked for.

## Fixtures and repeated code, a third pass

The rule that only four fixtures start nodes was in the manual, and nine test files broke it without need. They now use `nodetest.StartServerWith` or `harness.StartConfiguredCluster`, and
`test/architecture` enforces the rule, with the simulation and seven files as listed exceptions. The packages' wrappers remain, about 20 types. They hold a package's service and its
helpers, and the order of imports forbids `catalogtest` to know those services.

`waittest.WaitUntil` replaced the hand-written loops that wait for a condition, each with its timeout and interval. These stay:

- The simulation's loop, which backs off and collects garbage, and loops that work between their checks.
- 83 calls of testify's `Eventually`. It also fails if the condition blocks past the timeout, so replacing it would make those tests less strict.

With declarations blanked, product code has 34 pairs of six or more similar lines. Two are equal to the letter: a function's parameters, and the bounds of the scans of outbox and
fence records. Of the others that were read, all are rows of tables, flags of commands, or a lock or an error check around different work. The repeats that mattered
shared no lines, so the search missed them: three maps of penalties, which are described above.

One pair differs in behaviour. The catalog's `matchesETag` takes a quoted `"*"` for the wildcard, and that of `s3api` does not. They were not merged, because log entries apply the first.
