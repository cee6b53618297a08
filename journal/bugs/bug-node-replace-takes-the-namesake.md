# `node replace` evicted a healthy node that had reused an evicted one's name

**Found by** a model testing replacements.

**How it showed.** An evicted machine was erased and joined a new pool under its name. `node replace NAME`, which `status` advised, evicted the new node. Nothing could fill the old position.

**Cause.** A name meant the newest node that had it.

**Fix.** `node replace` prefers an evicted node of that name that still has drives in a pool which is not retired. A second command then reaches the namesake. No cost.

**Test.** `TestNodeReplacePrefersAnEvictedNamesakeThatStillHasDrives`.
