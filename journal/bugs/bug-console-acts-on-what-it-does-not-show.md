# The object browser acted on other versions than it showed

**Found by** a model testing the console in a real browser.

**How it showed.** A double click on Undelete also undeleted the row above. After another client's overwrite, Undelete reported success, or removed a marker that the page had never shown.
Download returned other bytes than its row described, and failed for an object with `Content-Encoding: gzip`.

**Cause.** Both actions named only the key, and resolved it again. The notice of a result was above the table, and moved it by about a row. The browser decoded the one byte that a download reads first.

**Fix.** Undelete compares a fresh listing with the shown entries, removes only shown markers, and checks afterwards that the expected version is current. A row that hides further markers opens the versions.
Download reads its first byte with the row's ETag as `If-Match`, then names the version that answered, and asks for the encoding `identity`. The notice is below the table, and the second click of a double click is ignored.

**Cost.** Undelete sends one more listing, and an object with several markers needs a second click.

A null version, or one that the key may read only as the current one, could still be replaced between that byte and the download, because a read ignores `If-Match` in its URL, as on AWS.
The URL now has the ETag in a signed parameter of poolstore's own, `x-poolstore-if-match`, so that download fails. A node of an earlier release ignores it.

**Tests.** `TestObjectBrowserActsOnlyOnWhatItShows`, `TestDownloadFailsIfItsNullVersionIsReplacedAfterTheCheck`.
