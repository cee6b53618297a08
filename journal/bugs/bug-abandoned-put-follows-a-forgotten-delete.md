# Open: an abandoned PUT brings back a key that a former leader has deleted

**Found by** the model that wrote [the refusal of overtaken writes](bug-abandoned-write-with-a-hidden-close.md), in `models/latewrite`.

**How it shows.** A client gives up a PUT, and the close is hidden. It deletes the key in a bucket without versioning. After an election or a handoff the PUT arrives, and gets 200. Nothing is lost, but the key exists again.

**Cause.** A leader that does not remember the client's writes goes by the key's latest version, and such a delete leaves none.

| Fix | Why not |
|---|---|
| Refuse once every old write of a key without a version | Each upload of a new key that spans a handoff or an election would be sent twice, and a move must fail no request. |
| Store each delete for a day, as a retry is | A delete would add a row, also on a full catalog, and a purge would make every handoff depend on its source. |

**Test.** `TestKnownIssueAbandonedPutFollowsAPermanentDeleteAndAnElection`, an expected failure.
