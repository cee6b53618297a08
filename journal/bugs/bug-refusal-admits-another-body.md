# One refusal admitted abandoned writes with other bodies

**Found by** a model reading [the refusal of overtaken writes](bug-abandoned-write-with-a-hidden-close.md), and reproduced in process.

**How it showed.** A client wrote records of one length to one key, without a checksum or a signed payload. After one had been refused and repeated, the next delayed one replaced the client's later write.

**Cause.** A retry was recognized by its head alone, for 30 to 60 s.

**Fix.** The MD5 of the body, which the gateway computes anyway, is part of what must be equal. Admitting one write for each refusal was rejected: another thread could take it, and a waiting client would get a second 503.

**Test.** `TestRefusalAdmitsOnlyARetryWithTheSameBody`.
