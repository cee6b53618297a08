# The audit log and scoped keys

## Problem

Nothing recorded who had deleted a version, and every key that could write could also destroy. The log may cost 5% of
the peak PUT rate, which is about 13 µs of the 270 that a PUT takes.

## Where a line is written

| Option | Verdict |
|---|---|
| In the set's Raft log, with the change | Atomic and replicated, but every voter pays for it, refused requests never reach a set, and it needs its own retention and query. Not built. |
| One `write` for each request, before the response | Survives a killed process. A hung or slow system disk would then stop all writes of the node. Not built. |
| **A bounded buffer that one goroutine writes every 20 ms** | Chosen. A kill loses up to 20 ms of lines, which the docs state. Every other loss is counted. |

The file is opened for each batch. That costs nothing at 50 batches a second, and removes all state that an error, `logrotate` or a
deleted file could invalidate.

A client that swaps its two credentials sends its secret as the key ID. So an unknown ID is logged only if it is short and contains no stored secret.
An admin command's arguments pass through a list of the harmless ones, so a new secret argument is left out by default.

## Cost

`poolbench serve put --duration 8s --versions 100000 --connections 1024`, without and with `--audit-log`: 18 nodes on a quiet 32-vCPU
machine, six alternating runs each.

| | PUTs a second: median (range) | Server CPU each, µs | Bytes written each |
|---|---|---|---|
| Without | 64,800 (60,800 to 66,700) | 242 | 6,310 |
| With | 63,000 (62,600 to 65,300) | 253 | 6,580 |

That is 2.8% of the rate. Encoding a line takes 1 µs in a loop (`BenchmarkWriteEntry`), so most of the 11 µs is cold caches and the file.

## Append keys

A gateway cannot decide whether a PUT overwrites: versioning can be suspended, or another PUT can create the key, between its check and the
commit. The set's settings therefore list the append keys, and the one function that removes a version refuses for them. That covers PUT,
copy, complete, forms and both deletes, and changes no log entry. `If-None-Match: *` added by the gateway would have been simpler, but it
is wrong for a suspended bucket, where the `null` version need not be the latest.

An append key cannot change tags, because a tag can select a lifecycle rule that expires the version.
