# One text for the CLI and the console

The console formatted the admin API's JSON in JavaScript, and the CLI did so in Go. Their counts, rounding and units differed, and each
had its own sentences for a run's verdict. Package `display` now produces the tables and sentences for both, and the page only lays them out.

| Problem | Options | Choice |
|---|---|---|
| Focus was lost at each poll | Restore it by a selector; patch the DOM | Patch it, in 14 lines. That keeps scroll positions and selections too. |
| A token worked after sign-out | Sessions in a node's memory; short tokens that polls renew; a list of ended sessions in the settings | The list. Memory breaks behind a load balancer, and a stolen short token can be renewed too. |
| 1,000 tiles as tab stops | Each tile; each pool | Each pool, with the arrow keys inside it. |
| Old reports gave orders | Recompute them from the present state; state only what stays true | The latter. "Safe to power off" is on the pool's row, with its machines. |
| Tables at 390 px | Scroll sideways; one labelled list for each row | Lists, in a region of bounded height. |

## The object browser

The console needed a full admin secret, and could neither browse nor undelete. Whatever it gained had to obey keys' limits, policies and their conditions on the client's address.

| Option | Verdict |
|---|---|
| Call `objects.Service` after a call of `auth.Authorize` | Rejected: a second copy of `s3api`'s authorization, whose decisions depend on tags and on the sets' confirmation. |
| Sign in the browser | Rejected: the page would keep the secret, and WebCrypto needs HTTPS. |
| Dispatch to `s3api` inside the process | Rejected: it would have to copy the client's address and TLS state, and a download needs a URL anyway. |
| **Presign a fixed list of operations** | Chosen. Package `console` has no access to objects, and a request costs one more round trip. A URL outlives a sign-out by up to a minute. |

- An undelete must never remove data, but a `null` marker can become a `null` version between the listing and the delete. The URL has `if-none-match=*`, which
  the key's set tests when it applies the delete, and which only a marker meets.
- Browsers remove `..` from a path, also as `%2e%2e`. So the URL escapes every slash, the one after the bucket too.
- A token now reads objects, which made an old hole matter more: only unsigned GETs were sandboxed, so any key could presign a page that ran in the console's origin. Presigned ones now are too.
- Any key can now sign out, and each sign-out is an entry in the settings and in the history of 2,000 operations. A key has 32 in 12 hours.

## The viewer's role

A new permission would have needed format version 5, and a rank between `metrics` and `read`. The metrics already show the nodes, runs and buckets, so the page
takes the same right. It withholds the two lists that name objects.

## Measured

On 12 local processes: with a paused node, a poll took 0.4 to 3.1 s, so the charts break their line after 7 s. With three of six control voters killed,
the message named only those three, in the console and the CLI, and presigning took 0.1 s.
