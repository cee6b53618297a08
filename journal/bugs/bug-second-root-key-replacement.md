# A second replacement of the root key forgot the oldest key

**Found by** a model's [review](../reviews/routes-and-encryption.md), and then reproduced in memory, in 40 of 40 runs.

**How it showed.** A pool was down while the root key was replaced twice, from A to B and from B to C. After the second rotation, `encryption status` named only B, although the pool's named keys were still wrapped by A.

**Cost.** An operator who finished each step of the [procedure](../../docs/procedures/encryption.md#rotate) never got there, and the status did not say that no other root key was needed.
But `encryption rotate` accepted the second replacement, and tells the operator to keep a key "until `poolstore encryption status` no longer says so". Without A:

| Next | Result |
|---|---|
| A set whose archive had only A lost its SSDs | `set restore` lost nothing, because the control group had every key under C. |
| Every node with newer settings was lost, and the stopped pool was recovered | **Its encrypted bodies were lost:** with B and C its keys stayed wrapped. With A, every body was readable. |

**Cause.** The settings have one `PreviousRootKeyID`, which `RotateKeys` overwrote. It refused only while the control group's own secrets were being rewrapped, and not until `ReleasePreviousRootKey`.

| Fix | Verdict |
|---|---|
| **`RotateKeys` refuses a third root key while `PreviousRootKeyID` is set.** | Taken. It changes no format. A stopped node now delays a second replacement, also that of a leaked key. |
| The settings list every unreleased root key. | It would avoid that delay, but needs a new stored field. |

**Test.** `TestSecondRootKeyReplacementWaitsForTheFirst`.
