# The packages of `extent`

## The problem

The root of `extent` had over 8,000 lines. Reads, streams, appends and repairs shared one `Client`, one struct for each set and one for each extent, and
each used the others' fields. Nothing kept a reader from the Packer's memory, or the Packer from a member's health record.

## Options

| Option | Verdict |
|---|---|
| The root keeps the shared types, and callers import the clients | Rejected. Callers would need a bundle of the clients anyway, and all of `members` would be visible to them. |
| **The root assembles packages below `extent/internal`, and has aliases for what callers need** | Chosen. No caller changed, and the compiler hides the rest. The price is a file of aliases. |

| Package | Lines | Has |
|---|---|---|
| the root | 200 | `Client`, aliases, and the argument for durability |
| `packer` | 2,400 | shared extents, their routing and admission |
| `writer` | 1,200 | extents of one stream, temporary files, `Copy` |
| `rebuild` | 1,100 | the `Maintainer` |
| `reader` | 1,100 | ranges, streams and bulk reads |
| `stripeio` | 900 | chunks, windows, and writes to the journals |
| `members` | 1,500 | requests, health, hedging, layouts and leases |
| `tail`, `base` | 600 | data structures without I/O |

The plan named four packages. All four clients code stripes, so `stripeio` lies below them, and the Writer belongs to none of the four.

The first commit gave each client its own state within the one package. The second moved the files with a script that exports exactly the names which another package uses.
The packages moved together, because the tests' fixture imports every client. The names of all tests are the same before and after.

## What was not split

- **`members` is wide:** its `Set` and `Extent` export some 70 fields and methods. Every request updates the health that the next choice of members reads, and opening an extent
  needs both. A package for health alone would have exported the same methods once more.
- **`members.Extent` has the Packer's tail and its index of journals.** A reader on the same node takes bytes from them without a request. An interface there would only hide that.
- **The Packer keeps both protocols,** with and without SSDs. They share the order of acknowledgements, on which safety rests, and removing one would change behaviour.
- **The tests of `packer`, `writer`, `rebuild` and `reader` are mostly external,** since their fixture imports them. Each reaches a few private names through `export_test.go`.

## Copies of a body

A move, a compaction and an upload that changes its owner already use `extent.Copy`; see [read-by-position](read-by-position.md). What remains in each is its own:
permits and verdicts, the request to another node, and the upload's CRC. A Writer that fails over also reads bytes back, with a `Reader`. Those continue the same stream, in the
middle of a `Write`, and have no location or CRC of their own, so that stays apart.
