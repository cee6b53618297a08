# `cluster init` made a second cluster of a new pool's servers

**Found by** a model testing operators' mistakes.

**How it showed.** The command succeeded on servers that waited for `pool add`. The first cluster lost nothing, but its `pool add` then found no server, and named neither cause nor remedy.

**Cause.** A server did not consider where its `--join` leads.

**Fix.** The command is refused if one of those addresses passes the server's announcement to a control leader. If that cluster is unreachable, a second
one still forms, so the refusal of `pool add` now names that possibility and its remedy.

**Cost.** A silent address in `--join` delays `cluster init` by a second.

**Tests.** `TestClusterInitIsRefusedOnServersThatWaitToJoinACluster` and `TestPoolAddExplainsServersOfASecondCluster` in `internal/control`.
