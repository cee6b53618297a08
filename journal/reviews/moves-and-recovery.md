# A model's reading of the new moves, the archive and the ways out

A model that wrote none of this code read each change before it merged. It read only, and ran none of their tests.

| Change | Not read | Result |
|---|---|---|
| The hold on deletions after a loss | | no defect that blocked it |
| Unread removals | | no defect that blocked it |
| `extent.Copy`, and reading by position | | no defect that blocked it |
| Copying bodies ahead of their records | the fix | **One defect.** A damaged offset in a record could be translated into a saved copy with no check of its body. bd24b72c binds each saved copy to its bodies. |
| The head of a flow's first dense range | | no defect that blocked it |
| The archive and the restore | the block format, the store, the writer, repair, `set lost` and the limit on staging's age | accepted, with a request for tests of a full drive and of the sync of moved bodies |
| `set abandon`, `pool abandon` and `migration accept-loss` | | no defect that blocked it |
| One run for several pools | the CLI | no defect that blocked it |
| Policies | the parser | no defect that blocked it |
| Events | the webhook client and the CLI | no defect that blocked it |

**What reading missed.** Tests on real processes and the simulation later found, in code that this reading had passed: two live null versions after an abandoned pool, and a walk that crashed when its target was abandoned.

The image, the chart, the role and the repeatable commands had no review.
