# A chunked upload that never paused got RequestTimeout

**Found by** a model testing clients, on real processes.

**How it showed.** A PUT with one HTTP chunk of 1.2 MB, sent at 12.5 kB/s, got `RequestTimeout` after 60 s.

**Cause.** The deadline was extended once for each read of the body. The chunked reader of net/http reads the socket until the buffer is full or the chunk ends.

**Fix.** While the body is being read, each arrival of bytes at the socket extends the deadline. That also covers a slow TLS record. The fields of a form keep their fixed deadline.

**Cost.** One update of the deadline for each socket read of a body.

**Test.** `TestChunkedBodyTimesOutOnlyWhenIdle`, `TestArrivingBytesSetTheReadDeadline`.
