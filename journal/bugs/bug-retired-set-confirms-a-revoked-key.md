# A retired node accepted a revoked key on the word of a retired set

**Found by** a model testing histories of requests on real processes.

**How it showed.** A retired node was down while a second pool was decommissioned. Both pools were then cut off from the third, and an admin key was revoked.
After its restart, the node gave that key `key list` and an outdated ListBuckets.

**Cause.** [Any set that the node's map shows as active](bug-revoked-key-on-stale-node.md) could confirm its settings, because every node stores the map that
starts a drain. Retired nodes need not, and a retired set receives no settings.

**Fix.** A set counts only if the node's map has reached the set's epoch, and still shows its pool as neither draining nor retired. A drained set has applied the epoch of
its run. The node fetches a newer map from the set's members, as it did newer settings. No message or format changes.

**Cost.** Without a control leader, a node answers 503 if no member of a set can give it that set's map.

**Test.** `TestRetiredSetConfirmsNoKeyForANodeThatMissedItsDecommission` in `internal/control`.
