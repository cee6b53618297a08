# nginx compressed HTML objects

**Found by** a model testing the proxy configurations.

**Symptom.** On Debian, a GET of a `text/html` object through nginx had a compressed body and a weak ETag, which no `If-Match` accepts.

**Cause.** Debian's main configuration has `gzip on`, and `deploy/proxy/nginx.conf` inherited it. HAProxy does not compress by default.

**Fix.** `gzip off`. **Cost:** such objects travel uncompressed.

**Test.** `TestProxyLeavesAnHTMLObjectUnchanged`.
