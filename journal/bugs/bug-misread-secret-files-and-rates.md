# A byte order mark, and a rate in bits, were misread

**Found by** a model typing input as people do.

**How it showed.** A token file from a Windows editor gave a webhook a wrong token. `migration throttle 500Mb/s` set eight times that rate.

**Cause.** The one reader of secret files kept the mark. The throttle's parser lowers the case first.

**Fix.** The reader decodes by the mark, UTF-16 included. A capital prefix with a small `b` is refused as ambiguous; `500mb/s` still means bytes.
A cluster whose secret file has a mark must change its secret before the upgrade, as the changelog says.

**Tests.** `TestSecretFileIsReadAsAnEditorSavesIt` and `TestParseThrottle` failed first.
