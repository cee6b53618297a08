# Behind HAProxy, a refused upload broke the next request

**Found by** a model testing the proxy configurations.

**Symptom.** After an upload was refused, the same boto3 client's valid PUT got 400 or no answer.

**Cause.** The client had sent `Expect: 100-continue`, and omitted the body. HAProxy removes the node's `Connection: close`, kept the
client's connection, and took the next request for that body.

**Fix.** `deploy/proxy/haproxy.cfg` sets `Connection: close` on each response of 300 or above to a request with `Expect`, which includes `SlowDown`.

**Cost.** One new connection after each such refusal.

**Test.** `TestClientsWorkBehindTheProxy`, in `check_refused_puts`.
