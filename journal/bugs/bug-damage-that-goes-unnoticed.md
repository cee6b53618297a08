# Open: differences and damage that go unnoticed

**Found by** the models that fixed the neighbouring bugs, by reading. The tests confirm them. No fix was tried.

| How it shows | Cause | Intended fix |
|---|---|---|
| `node check` counts a drive that has lost staged pieces. | A copy [under 3 s old](bug-rolled-back-drive-counts-as-complete.md) has the drive's current random value, and the comparison does not see staged pieces. | Verify the journal's tail with the rest of the evidence. |

**Tests.** [Known issues](../../docs/known-issues.md#wrong-answers-and-leaks) names them.
