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
