# A revoked key released a set's kept extents

**Found by** a model reading the code.

**How it showed.** On complete nodes, `cluster release-extents` reached a set's leader while it replicated the revocation of the command's key. The release followed
the revocation in the log, and took effect.

**Cause.** The leader checked its applied settings before it proposed, and the entry named no key.

**Fix.** From format version 4, a new entry names the key, which is checked when the entry is applied.

**Ruled out.** A stale node does not accept a revoked key for `scrub start` or `staging drain`: it confirms the key with a quorum after it has read the request.
Such a command that overlaps `key revoke` can still begin. It only brings forward work that the cluster does by itself.

**Cost.** One opcode.

**Tests.** `TestReleaseThatFollowsARevocationInTheLogIsRefused` and `TestStaleNodeStartsNothingForARevokedKey` in `internal/control`.
