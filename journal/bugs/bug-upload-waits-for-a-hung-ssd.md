# An upload waited for its gateway's hung SSD without a limit

**Found by** a model testing large uploads, with a frozen filesystem.

**How it showed.** A PUT of 16 MiB had no answer after 70 s, while the node's probes and its other uploads succeeded.

**Cause.** Bodies of 8 to 64 MiB pass through a temporary file, whose operations had no timeout. Only an error made later uploads bypass the SSD.

**Fix.** Creating or closing the file times out after 2 s, and the upload goes on without it. A read or write times out after 20 s, and the upload gets 503. No file is handed out until every such operation has returned.
A buffer that a late read could still fill is not reused.

**Cost.** A goroutine and a timer for each operation. An upload whose bytes are in the file when the SSD hangs fails, as it does on an I/O error.

**Test.** `TestUploadBypassesAHungSpool`.
