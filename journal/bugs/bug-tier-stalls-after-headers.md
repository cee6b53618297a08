# A GET waited 120 s if its tier stalled after the response headers

**Found by** a model testing a tier behind a faulty proxy.

**Cause.** The timeout of 10 s ended with the headers, and the body's timeout of 60 s applied twice.

**Fix.** The first byte of the body belongs to the response. A stall after it keeps the longer timeout, because the client's response has then begun.

**Test.** `TestReadTimesOutIfItsTierStallsAfterTheHeaders`.
