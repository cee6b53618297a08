# A bucket's host name exposed the console's token, and an unlisted proxy admitted everyone

**Found by** a model reading the manual's caveats.

**How it showed.** The console worked at `BUCKET.DOMAIN`, where the bucket's pages share its origin. Behind a proxy that `trusted-proxies` lacked, an Allow for the internal network matched every client.

**Cause.** Only the manual warned of either.

**Fix.** The console answers 403 at a bucket's host name. A request with `X-Forwarded-For` from an unlisted private or loopback address must be allowed both for that address and for the client that it names.
Treating the address as unknown was rejected: any client could then pass a Deny of its network by sending the header. A public peer is judged alone, because policies name the forward proxy of an office by that address.

**Cost.** Such a request is evaluated twice. A proxy that sends no `X-Forwarded-For` cannot be told from a client, and still needs its own access control.

**Test.** `TestConsoleIsRefusedAtTheOriginOfABucket`, `TestUnlistedProxyAdmitsOnlyTheClientsThatThePolicyAdmits`.

**Read by** another model, which found that the second evaluation lost the connection's TLS and the restriction to appends. Both were fixed.
