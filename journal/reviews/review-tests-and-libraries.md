# Review of corrected tests and of library use

A model that wrote none of this code read each change in the git history, and the libraries' sources.

## Is each corrected test as strict as before?

| Change | Verdict | Evidence or action |
|---|---|---|
| Simulation, seed 24: fault-free traffic uses members only | As strict | It omits only nodes that some map does not list as a member. Any client error still fails. The earlier form was never committed. |
| Simulation, seeds 133 and 288: retry the draining pool (9b4e5d7) | As strict | That decommission must complete, with the same checks. |
| Simulation, seed 6020: wait after the scrub (61df839) | As strict | It removes only fault m+1. The wait fails at its timeout, and m nodes are still destroyed. |
| The linearizability search stops at 2 million steps | **Was weaker** | `poolbench` prints undecided keys, but the simulation passed them silently. See below. |
| The override test ignores divergence (4ba0795) | **Was weaker** | Node 1's hash was never compared. Now every replica must have node 3's hash from before the others returned, and three more commands run with the check on. 200 of 200 runs pass. |
| The starvation test denies reads instead of deleting objects (e95038b) | As strict | A lost object now cancels its task, so the old form had no permanent failure. With the resume index disabled, the new form fails 5 of 5 runs. |
| Independent check: the latest flag per page (42d4220) | Correct | A second flag needs a page boundary and a delete of every newer version; a unit test covers all four cases. The delete is compared with the end of the listing, because pages have no times. The commit also lengthens a pause from 10 to 13 s, which is harsher. |
| Independent check: page ends (4991145) | Stricter | It removes an exemption for whole listings. A search timeout is a violation there. |

### Undecided keys

With an assertion that no key is undecided, 7 of seeds 1 to 300 failed (28, 48, 96, 136, 218, 234, 276), each with one key.
So about 2% of the 10,000 seeds probably passed with such a key. The audit's other rules still applied to it.

An undecided key now fails the seed. Where porcupine reaches the limit, a second search applies each possible read at once
and branches only on writes and deletes. Its first form compared visited states one by one and decided 9 of 10 such keys.
With hashed states it proved 6 of 6, in 35 runs of those seeds. It agrees with porcupine on 20,000 random histories.
Seeds 1 to 300 then passed, with no undecided key.

### The pruning of e6b6ae0

A model that wrote none of the checker reviewed it. **It is exactly as strict as before.** The search returns "linearizable" only after
it has applied every real transition in an order that respects real time, so a wrong pruning rule could raise a false alarm, but could
not hide a violation. Neither rule is wrong. A version above an expected one must be deleted before the read ends. Neighbours that
no remaining read expects differ only in marker status, which the rule keeps apart, and the applied set fixes the order of the listed ones.

The commit's own test had no marker, no "not found", no read by ID, no unknown outcome and no final listing, and it shared its transitions
with the search. `TestSearchesAgreeWithAnUnprunedSearch` replaces it. Its reference works on the raw events, shares no code with the checker,
and lets each unknown operation happen or not. On e6b6ae0's search, all 40,000 histories agreed: 28,618 legal ones, and 2,796 illegal ones
that only a search can refute. Four deliberate errors in the search each failed the test.

The second branch order was still of use, because two kinds of dead end were not pruned: deleting a version that a remaining read found, and
starting with a version that is not the oldest of the final listing. Undecided keys among 800 legal, stalled histories of 70 operations, with the
limit lowered to 10,000 steps:

| Search | By call | By reply | Either |
|---|---|---|---|
| e6b6ae0 | 73 | 101 | 30 |
| with those two rules | 1 | 1 | 0 |

So the rules were added and the second order was removed. The same test covers them, and fails for each of five deliberate errors.

## `go.etcd.io/raft/v3` v3.7.0 in `internal/replica`

No defect was found.

| Subject | The library | The code |
|---|---|---|
| Asynchronous writes | Responses follow durability, in order. `MustSync` ignores the commit index. | Responses wait for every earlier frame. Only a bare commit index is not written, and start-up raises it to the applied index. |
| `ReadIndex` | A sole voter answers before it has committed in its term. Acknowledgements are cumulative, and an empty context confirms nothing. | The index is raised to the term's first entry. Dropped heartbeats and the synthetic `MsgHeartbeatResp` cannot confirm a read. |
| Configuration changes | A second pending change becomes an empty entry, without an error. | It proposes one at a time, and plans again from the applied membership. |
| Snapshots | `Entries` may fail only with `ErrCompacted`, which leads to `Snapshot`, and never for unapplied entries. | Only applied entries are deferred. `MsgSnap` is never stepped; a restore creates a new `RawNode`. |
| Buffers | `appendEntry` clones proposals. The caller owns the slice from `Entries`. | `Entries` allocates. Reusing the proposal buffer relies on that clone: check it at each upgrade. |

## Pebble v2.1.7 in `internal/catalog`

| Subject | The library | The code |
|---|---|---|
| No WAL | A synced commit is an error. `OnlyReadGuaranteedDurable` ignores memtables, which flush in order. | The applied index is in the batch of its commands, and is read before `AsyncFlush`. Hidden write errors are checked after the flush. |
| Ingestion | The caller syncs the tables. An ingestion can be queued as a flushable. | Closing the writer syncs, and flushable ingestion is off. |
| Excise | It removes data from open snapshots, but not from open iterators. | **Latent race**, fixed in the [final review](review-final.md): `snapshot.WriteTo` opens its iterator on a new goroutine. If the leader were deposed and restored before that goroutine ran, it would stream the wrong state. Opening the iterator in `OpenSnapshot` would prevent that. |
| Comparer | Prefixes order keys before suffixes. | The first terminator ends the prefix and zero bytes are escaped, so the three rules of `Split` hold. Prefixes do not stay valid without their leading bytes, which only synthetic prefixes need; those are unused. |
| Iterators and batches | A seek clears the error. `Value` is valid until the next move. | Retained values are cloned, and the filesystem and the corruption listener fail the store. `Apply` checks that only at entry, so a read error in a sparse `Remove` can return `ErrSpanChanged` before the replica stops. The caller is told only to read again. |
| Table format | | The simulation wrote columnar blocks, because the row writer keeps channels in a global pool that synctest bubbles cannot share. It now runs one seed at a time, empties the pool in between, and writes row blocks as production does. Package tests with parallel bubbles still write columnar ones. |
