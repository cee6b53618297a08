# A model's review of the changes for format version 5

Each change was read before it was merged, by a model that had not written it. The reviews are by reading, unless they say otherwise.
They looked for a schedule that loses an acknowledged write, gives a wrong answer, lets someone in or blocks for ever.

## Changes

### The oldest active format version is 4

**Examined:** a raised map with an unchanged stamp, also on only one of a node's drives; an upgrade that is pending at the stop; a cluster split into old and new nodes; a set with too few voters; which version selects how an entry is applied.
**Found:** the control log's raise could activate a map over unfinished handoffs, after a kill between the activation and the acquisition.
**Verdict:** approved after that fix.

### Writes of a recently written key wait for a confirmation

**Examined:** late and duplicate confirmations, a second round for source records, the ownership of the request's buffer, the order of the position and the callbacks, new terms, slots that leave and return, the lock order.
**Found:** no such schedule. A gateway whose round trip exceeds 250 ms loses every attempt while others write the same key.
**Verdict:** approved.

### An override needs the cluster secret and a majority

**Examined:** partitions during the checks, crashes between the override and the revocation, each release as the gateway.
**Found:**
1. A fenced node that answered only the ping was exempt from the check and counted for the majority. A link that returned for that moment let an isolated node override.
2. The command named the keys as revoked without checking. The review also claimed that an override with a surviving quorum revokes none; a test showed that to be wrong.
3. After a failed override, the stored list of keys stayed in force, and a later override without `--powered-off` would have revoked them.
4. A former control voter with a stopped, intact replica no longer blocked the override.

**Verdict:** approved after those fixes.

### Control votes are spread over pools

**Examined:** termination, the end of a decommission when the vote's move raises the epoch, a leader of the previous release, evictions.
**Found:** no such schedule. With three pools and five votes, a pool with two votes that stays off after a power loss blocks the control group.
**Verdict:** approved.

### A node changes its address only after `node readdress`

**Examined:** a false duplicate at a restart, a peer whose map lacks the caller, relays, votes and polls between the releases, going back.
**Found:** the permission was removed even if no drive had stored the new address. Former drives at the former address need no permission, and a voter with an old map admits them.
**Verdict:** approved after a fix of the first, and a statement of the second in the guarantees.

### The protocols and writers of versions 2 and 3 are deleted

**Examined:** each deleted form against what the source of f5cd6ea sends at version 4; method numbers; whether a changed function runs when an entry is applied.
**Found:** nothing.
**Verdict:** approved.

### Headers in presigned URLs, and a plus sign in a copy's source

Read after they were merged.
**Examined:** what the holder of a URL can add, remove or override under each signature version; the unsigned subresource `attributes`.
**Found:** an unsigned `If-Match: *` lifted the signed `If-Match` of a URL, because the two formed one list. A test confirmed it: `TestUnsignedHeaderDoesNotWidenTheIfMatchOfAPresignedURL`.
**Verdict:** approved with that fix.

### An SDK's retry does not undo a later write

**Examined:** chains and reversals of attempts, the filter of attempts, the trailer.
**Found:** `listRetries` had no bound on its scan. While a node that may hold an earlier attempt is down, a retry gets 503, which was neither documented nor tested. A leader whose clock is more than 24 hours ahead refuses SDK writes.
**Verdict:** approved after a bound, a test and the documentation.

### A version's plain size and stored size differ

**Examined:** decoding at both format versions, damaged records, placeholders.
**Found:** damage to one flag bit made `NewPlaceholder` store a transformed record at version 4.
**Verdict:** approved after a fix.

### Imports keep parts and encryption, and order grouped delete markers

**Examined:** the order of versions and markers, resumed passes, mixed releases.
**Found:** no loss. On a store that groups markers, a noncurrent marker with a skewed time is ordered without a warning. An import from AWS fails during a rolling upgrade.
**Verdict:** approved.

### An override keeps the replicas that it replaces

**Examined:** which replicas a fork covers, and each path that deletes a replica.
**Found:** `Fork.Covers` accepted a lower term, which discarded the originals. `Storage.Delete` deleted a replica after any error in reading its log.
**Verdict:** approved after fixes of both.

### A cold start needs witnesses against a rollback

**Examined:** starts from old copies of disks, the resume command, mixed releases.
**Found:** the documentation omitted that a resume can cause irreversible deletions, and that one disk of another history stops its set. A comment overstated `IsCurrent`.
**Verdict:** approved after corrections of the text.

### Deletions that do not read the version are removed

**Examined:** callers, and the application of old log entries.
**Found:** nothing.
**Verdict:** approved.

### Settings change by deltas

**Examined:** application of old entries, snapshots, mixed releases, damaged files.
**Found:** no such schedule. A delta with the wrong base stops every control replica, so safety relies on one commit of settings at a time. A node with one drive and a damaged settings file drops its identity.
**Verdict:** approved.

### Imports take key lists and manifests of MinIO's drives

**Examined:** paging and continuation across chunks, deletion of unused lists, hiding of the internal bucket, the conditions of `finish`.
**Found:** a scanned version that the source delivered with another time counted as deleted, and was not copied. A hidden key written after the scan cannot be detected.
**Verdict:** approved after a fix of the first, and a statement of the second.

### HAProxy replaces nginx as the documented proxy

**Examined:** the tests; no product code changed.
**Found:** nothing.
**Verdict:** approved.

### A catalog serves only after the voters have matched it

**Examined:** each path that answers or deletes, waits without an exit, snapshots, `cluster recover --keep`, mixed releases.
**Found:** a dispute ended when the differing voter lost its vote, and its catalog was then deleted. `--keep` reported success before the old quorum had stopped. An unreadable marker allowed extents to be dropped.
**Verdict:** approved after fixes of all three.

### An override that kept a quorum leaves the account balanced

**Examined:** several overrides between contacts, restarts, an old control leader, drains of several runs.
**Found:** an override that the control group first sees after the run's end no longer unbalanced it.
**Verdict:** approved, with that remark.

### A cold start quarantines the open extents for seven days

**Examined:** repair that keeps bytes past an extent's length, the queue, the order of a new leader's entries, old logs, leader changes.
**Found:** no loss. With a member offline, blocked staging never ended the quarantine. The simulation's 30 s left almost no fault inside a quarantine.
**Verdict:** approved after a timeout for the first, and seeds with a long quarantine.

### More branches of versions 2 and 3 are deleted

**Examined:** whether a log below version 4 can still take an acquisition; the importer's requests from f5cd6ea.
**Found:** nothing.
**Verdict:** approved.

### A mutable section whose length was damaged to zero is detected

**Examined:** each writer of a location, for a legitimate record whose ranges do not add up to its size.
**Found:** no such record. If every copy has that damage, the placeholder gets no retention and takes the section's bytes for ranges.
**Verdict:** approved, with that remark.

### An abandoned bucket change does not follow a later one

**Examined:** updates without effect, the revisions of a freeze, resends, termination, format version 4.
**Found:** one retry signed with a clock far ahead, once dropped from the list, refused every SDK's bucket changes until that time. A later request that is refused fences nothing.
**Verdict:** approved after a bound for the first, and a statement of the second.

### Lifecycle jobs run in standing executors

**Examined:** jobs that start long after their checks: read leases, lost commits, handoffs, changed rules; duplicates; starvation.
**Found:** the check for lost commits ran only when an intent's job was queued. Under a reduced upload limit, a large body can wait for the whole backlog of small ones.
**Verdict:** approved after a second check in the job.

### A control snapshot streams its settings

**Examined:** snapshots from and to f5cd6ea, truncated and damaged streams, the bound of a record's size.
**Found:** nothing.
**Verdict:** approved.

### The last control branches of versions 2 and 3 are deleted

**Examined:** each against what f5cd6ea sends and serves at version 4; method numbers.
**Found:** nothing.
**Verdict:** approved.

### Requests that wait for a stalled set have their own budget

**Examined:** refusals after a sent write, the locking of a request's grants, whether a live source can stay marked as silent.
**Found:** on a slow link, probes queue behind a listing's pages, so every replica counted as silent and the page was requested again without end.
**Verdict:** approved after a fix.

### A settings file is rewritten over several changes

**Examined:** crashes, commits with an unknown outcome, another history, reuse of file numbers, full drives.
**Found:** on a drive that filled during a rewrite, the successor took the reserve and no change could be committed.
**Verdict:** approved after a fix.

### A spare abandons the attachment of a hung drive

**Examined:** the old drive resuming at each step: late replies, registrations, marks of stopped replicas, peer marks.
**Found:** a failed drive that was mounted again at another path abandoned its own attachment, and opened a journal that was still in use.
**Verdict:** approved after a fix.

### A node links the history of its settings

**Examined:** whether the added step covers every difference; each user of the history as evidence of a rollback.
**Found:** nothing. Only the control log's settings serve as that evidence, and they are never linked.
**Verdict:** approved.

## Changed fault tests

| Test | Change | As strict? |
|---|---|---|
| Overrides in `test/upgrade` with format version 3 | five ported to a stop and start; five with mixed releases deleted | Yes. Such nodes can no longer connect. |
| `TestLegacyDriveIsNotConvertedWhileAPeerRunsTheFirstRelease` | became `TestOutdatedFormatIsRaisedOnlyIfNoPeerRunsAtIt` | Stricter. |
| Cases of versions 2 and 3 in unit tests | deleted, or run at versions 4 and 5 | Yes, for every state that can still arise. |
| The known issue of a delayed PUT | became `TestDelayedPutDoesNotReplaceItsClientsLaterWrite` | Yes. The old one demanded the impossible. |
| Two tests of abandoned relayed writes | run only at version 4 | **No.** At version 5 an abandoned PUT may commit late, if no write of its key follows. |
| Two tests of revoked keys in `cluster recover` | replaced in `last_resort_test.go` | Stricter. |
| Eight tests of overrides | pass `--powered-off` | Yes. |
| Four tests that assumed all control votes in one pool | adapted to the spread | Yes. |
| Three tests of a clone that votes twice | replaced by three | Yes, unless an operator readdresses a copy whose original runs. That case has **less** protection than before. |
| `TestClientsWorkAcrossDecommission` | its Go client escapes a plus sign in a copy's source | Yes. The keys, faults and assertions are the same. |
| The overwriting clients of the simulations | retry as an SDK does | Stricter. |
| Import tests of multipart versions | demand the source's parts | Stricter. |
| The known issue of an override with a fenced majority | replaced | Yes. The old one demanded the impossible. |
| The known issue of an override with a flapping node | replaced | Stricter. |
| Three known issues of rolled-back disks | became regular tests | Stricter. |
| A cold start of one intact pool | expects no service until the control group or another pool answers | **No**, by design: less availability. No test shows that a serving copy deletes no remote object. |
| `unconfirmed_transfer_test.go` | deleted with its mechanism | Yes. |
| Three tests of deletions that do not read | deleted with that path | Yes. |
| The import of an always hidden key | passes with a manifest; other imports from MinIO pass `--accept-unlisted-keys` | Stricter; the others are as strict. |
| The tests behind nginx | run behind HAProxy; an abandoned PUT must never arrive complete | Stricter for HAProxy. nginx is no longer tested. |
| The known issue of a majority that diverged alike | became a regular test | Stricter. |
| Other tests of diverged replicas | replaced; a diverged replica with the only complete log now means 503 | **No** at first: the refusals of `node check` and of a disputed set's snapshot lost their assertions. Both were restored. |
| `TestOverrideInMidMoveRepeatsTheReleases` | checks all 60 versions and the missing count | Stricter. |
| The independent import check | uses manifests; expects parts numbered from 1; its writer continues after MinIO refuses an expired retention | Yes, except that it **no longer** demands the source's gaps in part numbers. |
| The known issue of a short rollback | became a regular test | Stricter. |
| The known issue of an undetected restore of all drives | expects 500 on the original drives, the advice of `status`, and the body on the drives that ran last | **No.** The limit remains, and the guarantees must state it. |
| `TestStopHaltsSetsThatAreCutOffAfterAcknowledgingIt` | waits for the first moved version, which took 3.3 to 5.3 s, instead of sleeping for 5 s | Yes. |
| `TestNoSetDivertsWhileAnOverrideNeedsTheUpgrade` | deleted with its state | Yes. Only version 3 reached it. |
| `TestUndeleteAndOverwriteRestartTheNoncurrentDays` | delays expirations by stale settings; all 200 keys must be edited | Stricter. Its author saw both variants fail without the guard. |
| `TestLeaderIgnoresAnAddressThatWasCheckedAgainstAnOutdatedMap` | deleted | Yes. Its sender can no longer connect. |
| Two known issues of unavailable sets and sources | became regular tests | Stricter. |
| `TestStoredSettingsSurviveAPowerLossAtAnyOperation` | no power loss before an open; a second run with several pages | Yes, and stricter for rewrites. |
| The known issue of a hung drive's spare | became a regular test; another no longer expects the advice to restart | Stricter. |
| `TestDeposedLeaderDoesNotMissAVersionThatMovesAfterItsBarrier` | delays the query by 800 ms, as a source is now silent after 1 s; the leader resigns | Yes, for the present guards: its author saw both mutations fail. It no longer has a leader that is unaware of its successor. |
| The mutation "full replica deleted without proof" | follows a changed signature | Yes. |
