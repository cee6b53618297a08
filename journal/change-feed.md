# Events and the second site, on one outbox

[Events](../docs/procedures/events.md) and [replication](../docs/procedures/second-site.md) both start from a record that commits with its change and moves with its slot.

## The outbox

| Question | Decision |
|---|---|
| How does a deliverer find records? | The applier hands new ones to the leader in memory, and a count for each queue says whether any other exists. Only then does it scan. A persistent index would have doubled the writes, and the walk would have had to maintain it. |
| How are targets kept apart? | The target's name starts the record's key, so each queue is one range in each partition. |
| What happens after a failure? | The batch size and the concurrency restart at 1, and the scan continues where it was. A record that is always refused so holds up no other. |
| How is a backlog dropped? | The settings hold a revision, and each record has the revision of its change. So the command is one entry, and covers the records that are moving. |
| Batches | 100 events by default. S3 sends one, and receivers that read only the first record need `--batch-size 1`. |
| `mc event add` | It asks for `s3:ObjectAccessed:*` by default, so that name is accepted beside another. |

**The cost of an event is Pebble's, on each of six replicas.** The first version cost 46, 64 and 76% more CPU for a PUT in three successive phases, against a target of a third.
A profile showed two avoidable parts of similar size: reading the record again to remove it, and compacting its tombstone, which grew from phase to phase.
The applier now remembers the records that it has set exactly once, and removes those with `SingleDelete`.

| Measured on 32 cores, before that change | Result |
|---|---|
| Server CPU of a PUT without a rule, before and after events (`poolbench serve put`, medians of 3) | 221 and 217 µs |
| Commit to delivery at 40,000 PUTs/s (`BenchmarkEvents`, 3 phases of 10 s) | p99 19, 19 and 25 ms; no repeated event |
| Server CPU of a PUT in those phases, without and with a rule | 289 and 421, 284 and 465, 289 and 508 µs |
| A backlog of 400,000 after an outage, once | the first event after 5.3 s of retry delay, and the last after 8.9 s |

After it, in one run, the phases took 375 and 421, 326 and 424, and 317 and 452 µs: 12, 30 and 43% more, and 27% in sum. The delay's p99 was 17 to 18 ms.
That is no clear pass. The phases without a rule had become slower meanwhile, for a reason that was not traced, and the cost with one still grows.

## Replication

| Question | Decision |
|---|---|
| What does a message carry? | The changed versions and the ID of their predecessor. If the replica lacks that, the sender widens the range downwards. The [model](second-site-model.md) first sent whole keys. |
| Deletes | They need no read, and raise the key's fence above their own position. |
| Existing versions, failing back, repair | One scan of both sites' keys. It quarantines what only the replica has, and queues a resync record for each key that differs. |
| The quarantine | An ordinary bucket, so listings, reads, moves and repair need no new code. |
| After a forced promotion | Nothing is logged until the old site returns, because that may be never, and its scan finds every difference anyway. |
| Copying back to a primary | By a promotion without the comparison, whose scan runs in the other direction. A primary that took mirrored versions would have had to reorder its history under its clients' writes. |
| Settings | `site sync` runs the operators' own commands at the other site, one for each difference. Nothing is copied continuously. |

### Speed of the first version

The target is a p99 lag under 5 s at 20,000 small writes a second. One run of `BenchmarkReplication`: two sets of 4+2 at each site, all on 32 cores, with a round trip of 80 ms.

| | Result |
|---|---|
| Age of the oldest undelivered change, in 3 phases of 10 s at 20,000 PUTs/s | median 3.1, 3.4 and 4.1 s; maximum 7.7, 7.9 and 22.5 s |
| Server CPU of a PUT | 392 µs without a replica; with one 557 to 602 µs, and 425 to 478 µs at the replica, not counting the backlog that remained |
| 400,000 existing versions, and a backlog of 200,000 | 8,100 and 7,800 a second |
| `replication compare` of 1.2 million versions | unknown: the run's time limit ended it |

A backlog drains slower than those writes arrive, so that rate cannot be sustained. [Round trips](replication-round-trips.md) has the cause and the present figures.

### What the tests and a review found

- **7 of 60 seeds ended with different histories,** and none after this fix. A log entry carries a source's records without their locations. During a move at the replica, that looked like a lost body,
  so the version was stored again, as the newest. The dry run, which has the locations, decided otherwise. `TestMoveAtTheReplicaCausesNoSecondCopy`.
- The traced seed also showed that the repair of that order was not durable: after a lost reply, the repeated update found its one version and stopped. It now queues a resync. `TestInterruptedCopyOfALostVersionEndsInOrder`.
- On real processes, three keys ended out of order after a forced promotion under load, which no seed had shown. A resync read the newest page again after it had moved older versions up, and a new write had pushed a version out of that page.
  The page now reaches down to the older one. `TestWritesDuringTheReorderingOfAKeyKeepTheirOrder`.
- After a restore from the archive, the sites compared as equal although one had lost the bodies that were only staged. A scan now starts by marking those at the replica.
- A lost reply to the first step of a promotion left the primary without writes. The step now resumes them.
- A bucket's manager could name any empty bucket of the other site, and reach it with the site's admin key. Changing replication now needs an unscoped admin key.
- A primary could replace a retained body at the replica, by sending the version out of order with another body and a matching CRC, or by planting its ID in the quarantine. Both now take only the replica's own copy.
- The status called a backlog empty if its changes reached their new owner after that had answered, and left their source before that answered. A promotion without the comparison
  then quarantined them. It now needs two empty rounds on one map. `TestBacklogCountsTheChangesThatMoveBetweenTwoAnswers`.
- A version whose time was after the start of a scan showed `COMPLETED`, although a set might not have logged it. All versions are now `PENDING` during a scan.

### Not done

| Gap | Next step |
|---|---|
| After a restore, an override or an abandoned pool, nothing compares the sites by itself. Only the restore has a test. | Let `status` name the replicated buckets after each. |
| A replica's body that is damaged in another way than by a restore is not sent again, until a move and `accept-loss` have given it up. | Let repair mark it, as the scan does. |
| A version that the primary cannot read holds up its key's newer ones. | Send it as a lost body once repair has given up. |
| A site's key is a full admin key. | A permission for the routes between sites alone. |
| `ObjectRestore:Delete` has no test, and no test runs the hourly sweep of fences on a cluster. | |
