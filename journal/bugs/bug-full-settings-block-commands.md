# Full settings blocked an operator's commands

**Found by** a model reading the code.

**How it showed.** On complete nodes, one bucket filled the 8 MiB of the settings. `migration pause`, `key create`, `tier add` and a console sign-out were then refused.
`key revoke` worked, because it shrinks them.

**Cause.** Every change had the same limit, which a key that is scoped to buckets can reach.

**Fix.** Keys, tiers, sign-outs and imports have 1 MiB more, which no S3 request can take. Commands whose growth is bounded have no limit,
and neither has a change that adds nothing, so buckets can still shrink while the reserve is in use.

**Cost.** The settings can have 9 MiB, in a log entry of at most 16 MiB. The previous release reads them, and as leader refuses changes that leave 8 MiB or more, as before.

**Test.** `TestBucketThatFillsTheSettingsBlocksNoOperatorCommand` in `internal/control`.
