# Journal

Why poolstore is built as it is: the options, their numbers, and what failed. Each entry describes the code at the time
of writing; [docs/](../docs) describes the current product.

## Decisions

| Entry | Subject |
|---|---|
| [abandon](abandon.md) | Abandoning a set or pool |
| [accept-loss](accept-loss.md) | Moving a version without its body |
| [archived-intents](archived-intents.md) | A transition waits for the archive, with its intent logged ahead |
| [extent-packages](extent-packages.md) | The packages of `extent`, and what was not split |
| [budgets](budgets.md) | Budgets for links and capped volumes |
| [where-the-time-goes](where-the-time-goes.md) | The main job on 80 machines beside its limits: what machines do and wait for |
| [moves-at-the-limits](moves-at-the-limits.md) | The same with format version 6, up to 300 million versions on 1,000 nodes |
| [spaced-reads](spaced-reads.md) | Bursts that passed the links' gates |
| [cheaper-bytes](cheaper-bytes.md) | The CPU time of a moved byte |
| [work-costs](work-costs.md) | Which nodes do a move's work |
| [move-garbage](move-garbage.md) | What a moved version allocates |
| [least-busy-shards](least-busy-shards.md) | Reading any k shards, and a model of 80 machines on one |
| [redundant-calls](redundant-calls.md) | Hedges and wider quorums do not hide a move from clients on starved machines |
| [link-pieces](link-pieces.md) | Why a move delays clients on virtual machines; pieces, late timers and slow nodes |
| [write-cache-drift](write-cache-drift.md) | A hard disk that alternated between reads and cached writes |
| [loaded-hard-disks](loaded-hard-disks.md) | What limits a decommission on emulated hard disks: streams, both ends of a move, and shared cores |
| [ends-of-a-move](ends-of-a-move.md) | The start and the long tail of a move of large bodies; 10 streams for a hard disk instead of 15 |
| [earlier-hard-disk-figures](earlier-hard-disk-figures.md) | Superseded figures of short moves on emulated hard disks |
| [cache-size](cache-size.md) | The default size of the catalog cache |
| [change-feed](change-feed.md) | Events and the second site, on one outbox |
| [replication-round-trips](replication-round-trips.md) | A replication backlog waited for round trips |
| [replication-costs](replication-costs.md) | What replication costs, for a busy site and for a long history |
| [lost-aliases](lost-aliases.md) | Versions that had lost the aliases of their IDs in an abandonment |
| [even-voters](even-voters.md) | 2m+2 voters, so that a set starts with m absent |
| [installation](installation.md) | Installation that converges |
| [log-admission](log-admission.md) | Admitting a set's background entries by their cost |
| [cpu-steal](cpu-steal.md) | Leaders and relays leave a host that withholds CPU time |
| [small-move-latency](small-move-latency.md) | Where clients wait during a move of small versions |
| [paced-copies](paced-copies.md) | Pacing the copies of small bodies, and keeping the logs supplied |
| [table-pacing](table-pacing.md) | Pacing the catalog's flushes and compactions |
| [encryption](encryption.md) | Encryption at rest: keys, wrapped secrets, and its cost |
| [policies](policies.md) | Policies and sessions |
| [quotas-and-traffic](quotas-and-traffic.md) | Quotas and traffic |
| [manual](manual.md) | The arrangement of the manual, and following it from a fresh clone |
| [renames](renames.md) | Technical terms for the metaphors among the identifiers; not applied yet |
| [several-pools](several-pools.md) | One run for several pools, into named pools |
| [tunnels](tunnels.md) | One way around a failed link |
| [final-comparison](final-comparison.md) | Format 5 against f5cd6ea, the first working version and MinIO, with every run |
| [cold-clusters](cold-clusters.md) | Connections ahead of requests, and searches that slow dials cause |
| [small-version-costs](small-version-costs.md) | What a small version costs by stage; deferred compactions, and a flow's start in stages |
| [table-costs](table-costs.md) | Sublevels, block sizes and buffers of the catalog's tables |
| [unread-removals](unread-removals.md) | Removing moved records unread |
| [catalog-archive](catalog-archive.md) | Archiving the catalog, and restoring a set from it |
| [import-tables](import-tables.md) | Importing tables in place of log entries |
| [read-by-position](read-by-position.md) | Reading a source by position |
| [late-writes](late-writes.md) | The leader has a late write confirmed by its gateway; the cost for hot keys |
| [sdk-retries](sdk-retries.md) | Stored retries refuse an SDK's earlier attempts; what each client sends; why nginx is no longer shipped |
| [cold-start-witnesses](cold-start-witnesses.md) | One pure decision before a restarted set serves; every detected rollback; even numbers of voters |
| [deferred-deletions](deferred-deletions.md) | Seven days of quarantine after a cold start, and the queue that holds them |
| [divergence](divergence.md) | What a set does when its catalogs differ, and why the leader does not log its position |
| [settings-deltas](settings-deltas.md) | Keyed settings, digests against other histories, and why revoked key IDs stay |
| [set-budgets](set-budgets.md) | A request that waits for a stalled set moves to that set's budget |
| [move-benchmarks](move-benchmarks.md) | Benchmarks of long moves, dense partitions and one full-size partition, and their baselines |
| [tier-executors](tier-executors.md) | Standing executors for lifecycle jobs, size classes and backlog scans |
| [override-authority](override-authority.md) | Why an override needs the cluster secret and a majority, and why `--powered-off` revokes the admin keys |
| [kept-replicas](kept-replicas.md) | Renaming a superseded replica, and how it knows the fork |
| [control-votes](control-votes.md) | Control votes in every pool, and why two pools share them 4 to 1 |
| [node-addresses](node-addresses.md) | A node is the process at its address; why a move needs a command |
| [oldest-active-format](oldest-active-format.md) | Why formats 1 to 3 upgrade by a stop and start, and how their logs are raised |
| [json-names](json-names.md) | Explicit JSON tags, and the test that finds every JSON struct |
| [stored-size](stored-size.md) | A body's plain size and CRC apart from its stored ones |
| [write-arguments](write-arguments.md) | Which arguments of a write are refused, after a refusal truncated files on s3fs |
| [presigned-urls](presigned-urls.md) | What a presigned URL's parameters mean, for aws-sdk-js and boto3 |
| [import-hidden-keys](import-hidden-keys.md) | Scanning MinIO's drives, where large key lists live, and when a manifest is current |
| [import-source-checks](import-source-checks.md) | Encrypted sources, settings that are not copied, and markers that are listed apart |
| [table-models](table-models.md) | Models of unread removals and imported tables, before they are built |
| [lost-set-model](lost-set-model.md) | A model of restoring and abandoning a set, and two rules that the design lacked |
| [second-site-model](second-site-model.md) | A model of replication to a second site |
| [admission](admission.md) | Background work admitted by each resource's own queueing delay |
| [cheaper-versions](cheaper-versions.md) | Prototypes of unread removals and shipped tables: 20 µs for each version is reachable, and not built |
| [one-machine-moves](one-machine-moves.md) | Why no move of small versions is valid on one SSD |
| [freeing-space](freeing-space.md) | Freeing the blocks of deleted files as background work |
| [relays](relays.md) | Joining the requests of many gateways before they reach a leader |
| [archive-moves](archive-moves.md) | Repacking against shipping extents, and what limits a move of large bodies |
| [audit-log](audit-log.md) | A log that never blocks a request, and where append keys are enforced |
| [catalog-design](catalog-design.md) | Merged key operations, request IDs, counters and long histories |
| [format-versions](format-versions.md) | Strict decoding, the cluster format version, and testing two releases |
| [format-6](format-6.md) | The fixtures of 86652148, and the releases from which a rolling upgrade works |
| [compaction](compaction.md) | An index of extents, record lists, and a year of churn |
| [drive-scheduler](drive-scheduler.md) | Clients first on a hard disk; telling one from an SSD; hung drives |
| [import](import.md) | Foreign version IDs, reconciling a live source, splitting its keys, and speed |
| [import-proof](import-proof.md) | Listings that skip keys, the comparison in `finish`, and results with three real stores |
| [import-splits](import-splits.md) | MinIO's listing caches, and dividing a bucket by pages |
| [review-import-proof.md](reviews/review-import-proof.md) | A model's review of that proof: five fixes, and its cost with MinIO |
| [console](console.md) | One text for the CLI and the console; sign-out; the object browser; viewers |
| [replica-deletion](replica-deletion.md) | The proof before a replica is deleted, and the fence before an override |
| [catalog-space](catalog-space.md) | A held reserve, so that a full catalog still reads, deletes and restarts |
| [control-plane](control-plane.md) | Map changes, health at 1,000 nodes, the ETA and the control voters |
| [full-sets](full-sets.md) | Why a full set diverts only its new writes |
| [source-reads](source-reads.md) | Reading an owner and its sources at the same time; followers, hedges and handoffs |
| [staging](staging.md) | Staging on the SSD: long extents with staged tails against rewriting; cell and write sizes |
| [steady-moves](steady-moves.md) | The slow start and the slow end of a run; windows, batches and the urgency of a set |
| [leaders-and-bodies](leaders-and-bodies.md) | Keeping bodies off the leaders; finding staged bytes; slow journal holders; bulk uploads |
| [bulk-uploads](bulk-uploads.md) | One timeout for an upload; reservations at the packing members |
| [staged-cells](staged-cells.md) | Coding a multipart upload once, so that each member writes its own cells |
| [leaders-only-order](leaders-only-order.md) | Imports that bypass the leader's link and yield in its log; slow leaders; the CPU time of a version |
| [slow-leaders](slow-leaders.md) | Replace a leader by its commits' tail, choose the successor by probe delay, and keep the history in the map. |
| [retained-tails](retained-tails.md) | Room for the tails that wait for a dead drive |
| [commit-marks](commit-marks.md) | A catalog that is rolled back on every SSD; the proof before each deletion |
| [extents](extents.md) | The tail journal for small bodies; direct against buffered I/O |
| [failover](failover.md) | Latency when a node is killed, paused or starved of CPU |
| [hard-disk-moves](hard-disk-moves.md) | The write queue of a drive, a throttle for CPU and network, and what limits a move on hard disks |
| [hard-disk-pipeline](hard-disk-pipeline.md) | Traces of a move on emulated hard disks: source seeks, the start of streams, and the queue of slow PUTs |
| [large-bodies](large-bodies.md) | The CPU time of a 64 MiB PUT, and its roofline |
| [latency-during-moves](latency-during-moves.md) | What a move leaves behind, pacing, source reads and compactions |
| [listing-tail](listing-tail.md) | What a move costs a listing on many sets, and pages that need no leader |
| [unread-deletes](unread-deletes.md) | A version delete that does not wait for its source |
| [listing](listing.md) | Complete listing pages across sets and sources |
| [pause](pause.md) | Suspending a run in place, and a daily window without log entries |
| [planner](planner.md) | Where a rebalance cuts the slots |
| [poolbench](poolbench.md) | Recording and auditing from many machines |
| [paused-and-running](paused-and-running.md) | Alternating a paused and a running move, queue waits and the verdict; every run made with them |
| [racks-and-voters](racks-and-voters.md) | Placing and moving votes; changed addresses; rotating the secret |
| [rebuild](rebuild.md) | The rate and pacing of a drive's rebuild |
| [replica](replica.md) | Raft recovery after a rollback, the log and pacing |
| [run-progress](run-progress.md) | A percentage and a remaining time that hold with mixed sizes; the dry run |
| [s3-http-layer](s3-http-layer.md) | The first fast path and its deletion; shares of the request and buffer budgets |
| [request-cost](request-cost.md) | The CPU that a request gained since 0.1.0; the second fast path; why the governor stays |
| [request-cost-2](request-cost-2.md) | Raw socket calls, the write pause and page faults against 0.1.0; each part with an SDK; why the poller stays out |
| [simulation-replay](simulation-replay.md) | Making a seed repeat exactly |
| [scale](scale.md) | The bottlenecks met on 80 and 1,000 nodes |
| [serving-speed](serving-speed.md) | The roofline of small requests, and each change's gain |
| [throttle](throttle.md) | Controlling a move's rate by client latency |
| [tier-health](tier-health.md) | Probing tiers, and the scrub of remote objects |
| [tiering](tiering.md) | Verified transitions that never lose track of a remote object |
| [tiny-bodies](tiny-bodies.md) | Bodies in extents against bodies in the Raft log |
| [transport](transport.md) | Thin frames against gRPC |
| [usage-counters](usage-counters.md) | Usage by bucket, and lifecycle scans that read nothing |
| [hard-disks-on-80-machines](hard-disks-on-80-machines.md) | The main job with an archive and capped disks |
| [performance-0.1.0](performance-0.1.0.md) | Every figure of release 0.1.0 |
| [baseline](baseline.md) | The commit that later versions are measured against |
| [walk](walk.md) | Key order, batches against ingestion, and range deletes |
| [walk-handover](walk-handover.md) | Copies that outlive a change of the source's leader |
| [walk-retries](walk-retries.md) | Deadlines without progress, segments that survive failures, and the remaining time |

## Checks and reviews

| Entry | Subject |
|---|---|
| [review-changed-fault-tests](reviews/review-changed-fault-tests.md) | Are the changed fault tests as strict as before? |
| [review-manual](reviews/review-manual.md) | Following the manual word for word |
| [moves-and-recovery](reviews/moves-and-recovery.md) | A model's reading of the new moves, the archive and the ways out |
| [final-check](reviews/final-check.md) | A model's check of the final build on real processes, with disasters, and what nobody tested |
| [access-sites-and-faults](reviews/access-sites-and-faults.md) | A model's review of access, the archive and the second site, and its runs under faults on real processes |
| [encryption-speed-and-archive](reviews/encryption-speed-and-archive.md) | A model's review of encryption, the faster moves and the archive's files |
| [routes-and-encryption](reviews/routes-and-encryption.md) | A model's check of every route against every kind of principal, and its review of encryption and the console |
| [byte-path](reviews/byte-path.md) | A model's review of least busy shards, the retry without parity and slow nodes |
| [last-changes-of-format-5](reviews/last-changes-of-format-5.md) | A model's review of the last changes, and a test run that was starved |
| [format-5](reviews/format-5.md) | A model's review of each change for format version 5, and of each changed fault test |
| [format-5-faults](reviews/format-5-faults.md) | A model's check of the promises on real processes, after the changes for format version 5 |
| [independent-check](independent-check.md) | A second client and checker for the promises, and its runs |
| [new-user-trial](new-user-trial.md) | The runbook, followed from the docs alone |
| [review-bodies-and-admission](reviews/review-bodies-and-admission.md) | A model's review of the body paths, admission and relays: seven fixes, and what stays open |
| [review-control-and-api](reviews/review-control-and-api.md) | Defects found by reading the control plane, lifecycle and the S3 API |
| [review-final](reviews/review-final.md) | The findings that the other reviews left open, corrupt records, and the last commits |
| [review-overrides-and-http](reviews/review-overrides-and-http.md) | A model's review of the override fixes, the HTTP fast path behind proxies, and splits by pages: three fixes |
| [review-staging-and-import](reviews/review-staging-and-import.md) | Defects in recovery and the watchdog, and a verdict on each test that 0.2.0 changed |
| [review-storage](reviews/review-storage.md) | Defects found by reading the storage packages |
| [review-stored-state](reviews/review-stored-state.md) | Ways around the proofs before a deletion or an override; an upgrade from c9eed71 and a rollback |
| [padding-as-data](padding-as-data.md) | A GET that returned zeros after an override |
| [package-structure](package-structure.md) | The layers of `control`, and what was not split |
| [drive-states](drive-states.md) | Why intact drives showed as recovering |
| [override-gaps](override-gaps.md) | What an override keeps, and when a recovered set takes writes |
| [review-proofs-and-protocols](reviews/review-proofs-and-protocols.md) | Ways around the import's proof and the replacement of drives; hedged listings, unread deletes and staged cells |
| [review-reads-and-imports](reviews/review-reads-and-imports.md) | Concurrent source reads, imports that bypass the leader, and the rolling upgrade |
| [review-tests-and-libraries](reviews/review-tests-and-libraries.md) | Whether corrected tests are as strict as before; the use of Raft and Pebble against their sources |
| [splits-and-races](reviews/splits-and-races.md) | A model's review of the splits of `replica` and `extent`, a quoted `"*"`, and which packages ran with the race detector |
| [tests-changed-for-format-6](reviews/tests-changed-for-format-6.md) | Whether the fault tests that changed with format 6 are as strict as before |

## Bugs and their causes

Each bug since commit c2996e1 has a file in [bugs/](bugs). Suspicions that were ruled out have one too, most of them in [leads/](leads). The [known issues](../docs/known-issues.md) are the open ones.
[cost-of-the-fixes](cost-of-the-fixes.md) has their measured cost. Earlier bugs are grouped:

| Entry | Subject |
|---|---|
| [bugs-control](bugs/bugs-control.md) | The control plane |
| [bugs-extent](bugs/bugs-extent.md) | Extents and repair |
| [bugs-objects](bugs/bugs-objects.md) | Object operations and lifecycle |
| [bugs-platform](bugs/bugs-platform.md) | Node wiring |
| [bugs-s3](bugs/bugs-s3.md) | Those found by S3 clients and ceph/s3-tests |
| [bugs-simulation](bugs/bugs-simulation.md) | Those found by the simulation and the Raft fault test |
