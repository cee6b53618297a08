# An upload was completed from a part that a restore had lost

**Found by** the independent check. A part was only staged when its set lost all SSDs. After `set restore`, `CompleteMultipartUpload` returned 200, and the GET 500.

**Cause.** A completion is the only write that makes a version from stored bytes without reading them. Copies, transitions, replication and the pull of a part from a source all read.

| Option | Verdict |
|---|---|
| Read every part at each completion after a restore | Rejected: up to 5 TB, and nothing says when that may end. |
| Abort the upload | Rejected: a client that resumes would repeat hours of parts. |
| **Delete the lost parts, and refuse completions from older extents until then** | Taken. `ListParts` is right afterwards, and a lost part no longer keeps a pool from retiring. |

The deletion is a pass of its own after the list is stored. In one pass, a new leader would have listed only the parts that its predecessor had left.

**Other causes.** A part that lacked more shards than the parity for any other reason was still completed. Each gateway now asks the owner's leader for its damaged extents, at most once a second, and reads
the listed parts that lie in one. A lost one gives `InvalidPart`. Damage that no read or scrub has found stays unknown. `TestUploadIsNotCompletedFromAPartThatIsKnownToBeLost` failed before.

**Tests.** Those of `internal/archive/lost_parts_test.go` failed before.
