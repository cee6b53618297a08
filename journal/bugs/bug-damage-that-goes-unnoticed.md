# Open: differences and damage that go unnoticed

**Found by** the models that fixed the neighbouring bugs, by reading. The tests confirm the first four. No fix was tried.

| How it shows | Cause | Intended fix |
|---|---|---|
| A GET finds a remote object corrupt, and `tier lost` does not name its version. | Only a scrub adds entries, and it reads no bodies. | A read that proves damage adds the entry, and only a whole read that matches removes it. |
| A tier keeps the bodies of deleted versions. | `tier.Client.Delete` lists an object's versions only if the store shows a delete marker. | `tier add` finds out with its test object, and each delete in such a store lists the versions. |
| An import misorders a marker with a skewed time. | The store [lists markers last even in pages of one entry](bug-import-passes-unproven-versions.md), so times are the only evidence. | Name such keys as `unordered`, unless a listing has shown a marker before a version. |
| An import stores a proxy's fixed header. | `CompareHeaders` recognizes it on the response to GetObjectTagging, and takes a 403 there for "no proxy". | Without that response, the version is `unchecked`. |
| The console downloads other bytes than its row describes. | A null version [can be replaced after the check](bug-console-acts-on-what-it-does-not-show.md), and a read ignores conditions in its URL. | Sign the expected ETag into the URL. |
| `node check` counts a drive that has lost staged pieces. | A copy [under 3 s old](bug-rolled-back-drive-counts-as-complete.md) has the drive's current random value, and the comparison does not see staged pieces. | Verify the journal's tail with the rest of the evidence. |

**Tests.** [Known issues](../../docs/known-issues.md#wrong-answers-and-leaks) names them.
