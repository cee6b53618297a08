# Open: space and counts around a move

**Found by** models that ran moves and upgrades on real processes. [Known issues](../../docs/known-issues.md) names the tests of those that have one. The intended fixes come from reading, and none was tried.

| How it shows | Cause | Intended fix |
|---|---|---|
| A large PUT gets 507 just after a run. | Its gateway stages it, and does not learn that [a purge is making room](bug-tombstones-fill-the-target.md). | Answer SlowDown there too. |
| A follower stops briefly under a fast purge of a full catalog. | It needs a second snapshot while its former tables are pinned. | Receive a snapshot only once those are deleted. |
| After an upgrade, catalogs above 45% of their SSDs refuse new versions. | The reserve holds [room for a second copy](../catalog-space.md#room-for-a-second-copy). | Replace a catalog in place, range by range. |
| `bucket usage` counts a moving version twice, or in its former tier. | It adds the sets' counters, and a source counts a version until it removes it. | Subtract the copies, as a [quota does](bug-quota-counts-deleted-versions-during-a-move.md) deleted versions. |
| The first remaining time is up to ten times too long. | No version counts as moved while its body is being copied. | Count copied bytes. |
| A report counts a version twice after a stop and a start. | It [adds the moves of each run](bug-reports-read-a-bounded-history.md). | Subtract the moves between targets. |
| A stop leaves the saved segments of a large body on the target. | A later run continues from them, so only that run or the version's delete drops them. | Let the reclaimer drop those of a stopped run after a day. |

Staged bytes that stay for a week after a power loss are no leak: they are [deferred deletions](../deferred-deletions.md), which end when space is short.
