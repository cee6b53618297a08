# Encryption at rest

## The problem

`grep` found masters and secret keys on the drives, and every retired pool carries its drives out of the building. [The manual](../docs/procedures/encryption.md) and
[the formats](../docs/internals/formats/encryption.md) describe the result. The record already had [separate plain and stored sizes](stored-size.md), so the walk, repair and the scrubs did not change.

## Decisions

Only the chosen options were built. The others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| The cipher's framing | `minio/sio`, 32 bytes for each 64 KiB | Our own framing over `crypto/cipher` saves 16 bytes a segment and about 1% of a small request's CPU, and is one more construction to review. |
| How a tier's object carries its key ID and salts | Each stream starts with them, 25 bytes. So the tier's code did not change. | S3 metadata cannot hold the salts of 10,000 parts. A trailer would make a remote object differ from the stored bytes, whose CRC verifies it. |
| Where a read gets them | From the record | From the stream's header costs a range one more seek. |
| An empty body | No stored byte; the record names a key | A header alone would give every directory marker a body to move. |
| Secrets | `Kind.Put` wraps them in the entry's encoding, and settings that have the root keys unwrap them in its value. Only encodings are stored or sent. No consumer changed, except for a guard. | Unwrapping at each use needs the keys in 12 places, and a forgotten one fails only with encryption on. Encrypting whole files would keep a node without the key from voting and moving. |
| What wraps them | The root key | An intermediate key makes rotation one entry, but the old root key and an old drive would then open every later secret. |
| The union of keys | A set *refuses* settings that lack one of its keys, and the control leader adds them. Equal versions of the settings still have equal entries. | A second, append-only key table in each set needs a merge of its own in snapshots, archives and restores. |
| A new cluster's first key | Active at once, because no earlier settings exist | Waiting for the archives would store the first bodies plain, or refuse them. |
| A control leader without the root key | It resigns if another voter has it, and until then refuses to store a secret. | Wrapping at gateways puts it into every command. |
| Counting plain bodies | Encrypted versions get their own row in the buckets' usage counters. Plain rows did not change by a byte. | A scan takes minutes at 130 million versions. |
| The second site | Plain over TLS, and encrypted again as one stream. A loopback URL counts as confidential, so that two local clusters work. | Sending ciphertext needs shared keys, so one lost root key would lose both sites. |
| A stale gateway and a bucket's default | The default counts as an access change, so the set rejects the write, and the gateway answers 503. | Encrypting again needs the body, which has been streamed. |
| GetBucketEncryption without a configuration | 404, as ceph/s3-tests expects in four tests | AWS now answers AES256. |
| The root key's file | 32 bytes in hexadecimal or base64 | A passphrase can be guessed offline from any drive. |

## Cost

The target is at most 10% of the peak rates, and nothing of a move. `poolbench serve get put put-large get-large --pools 2 --versions 100000 --duration 8s --large-objects 96`, with and without `--encryption`,
at 033bd5f3 and its parent, in turn on a quiet machine with 32 cores. Each cell has the three runs in order.

| | Parent | Plain | Encrypted | Change of the median |
|---|---|---|---|---|
| GET of 1 KiB, 1,000/s | 81.4, 99.8, 94.4 | 94.2, 97.4, 96.7 | 87.3, 90.6, 89.6 | -7.3% |
| its server CPU, µs | 247, 205, 218 | 215, 210, 213 | 236, 229, 234 | +9.9% |
| PUT of 1 KiB, 1,000/s | 44.5, 48.5, 47.7 | 47.2, 47.9, 47.7 | 44.8, 46.8, 47.2 | -2.0% |
| its server CPU, µs | 326, 263, 273 | 286, 276, 283 | 332, 313, 316 | +11.7% |
| PUT of 64 MiB, MB/s | 910, 801, 1,108 | 856, 695, 1,013 | 817, 674, 846 | -4.6% |
| its server CPU, ms/MB | 7.16, 5.83, 5.89 | 6.47, 6.21, 6.11 | 6.90, 6.80, 6.61 | +9.5% |
| GET of 64 MiB, MB/s | 2,406, 2,658, 2,344 | 2,344, 2,432, 2,194 | 2,417, 2,143, 2,365 | +0.9% |
| its server CPU, ms/MB | 3.32, 3.09, 3.18 | 3.26, 3.27, 3.28 | 3.63, 3.86, 3.50 | +11.0% |

**The medians meet the target, but not with room to spare.** The large rates varied more between runs than with the cipher; single pairs lost 16% and 12%. Encryption costs 10 to 12% more CPU, so a cluster that is
limited only by that loses 9 to 11%. Two pairs on 12 cores of a busy machine, one under a profiler, lost 8 and 17% of the GETs, and 6 and 11% of the PUTs.
The plain path's medians lie within the parent's range, which is too wide to exclude 4% more CPU for a PUT.

In a profile of small requests, deriving the stream's key took 1.4% of the CPU, setting GCM up 0.8%, and `sio`'s clearing of a 64 KiB buffer 0.5%. A cached HMAC state would save about 1%.
Three choices were made from the code and not measured alone: reads push the extents' buffers through the cipher without a copy, a body of up to 8 KiB skips that buffer when it is decrypted, and
the limits of inline (4 KiB) and buffered (8 MiB) bodies grew by the overhead, because those two sizes are common.

A decommission of 500,000 small versions without clients, on 12 cores and tmpfs (`poolbench move --workload small --pools 1 --no-rebalance --rate 0 --throttle max`), took 3.5, 3.8 and 3.5 s plain, and 3.3, 3.3 and 3.6 s encrypted.
It moved 5.4% more bytes, because each body has 57 more.

A decommission of 7.5 GB of `archive`, on 32 cores and tmpfs at 1277b05f, in turn. The host withheld CPU time, and the rates follow that, not the cipher. The network carried 2.31 to 2.32 bytes for each in all runs.

| | MB/s | CPU, ns for each byte | Seconds that the CPUs waited for the host, in the whole run |
|---|---|---|---|
| Plain | 964, 1,467, 1,639, 1,148 | 16.0, 12.2, 11.6, 12.6 | 38, 10, 1, 153 |
| Encrypted | 859, 1,752, 1,049, 1,895 | 13.6, 11.2, 12.8, 10.4 | 131, 3, 176, 0 |

The cost of [policies](policies.md) was measured again, in one run on 12 reserved cores: a PUT took 3.2 to 9.2% more CPU, 6.3% on average, and a GET from 13% less to 6% more. [Packing them](policies.md#packed-policies) came later.

## What failed

- **`sio` takes a source's `io.ErrUnexpectedEOF` for the end of the stream,** and drops an error that comes with a full buffer. A truncated body would have been sealed as complete. Found by reading its source; `TestFailedSourceNeverEndsAStream`.
- **The union did not work from a running set.** Its opcode was registered in a table that its number never reaches, so the set refused settings for ever. The test's first run found that.
- A model's review found that generations could fill the sets' settings, after which the root key could never change, and that a leader without the previous root key could end a rewrap early.
- An ARN with an empty name selected the default key. The table of bad inputs found that.
- **The search of the drives was flaky twice,** each time in its control run without a root key, where it must find every secret. Compression had replaced four bytes of one. So a search for whole secrets could also have missed a leak. It now looks for each piece of ten bytes.
- **`encryption status` named a replaced root key again** whenever a node or set did not answer, as after a restart of every node: it asked them each time. The control leader now logs the end of the replacement, by clearing the previous key's ID.
- Between the restart with a new root key and `encryption rotate`, `encryption status` said that no other root key was needed, which is the manual's signal to remove the old one. It now names the nodes whose key is unused.
- I first had no way out of a lost root key. It also locks the access keys, and with them the plain bodies of an upgraded cluster. `encryption abandon-root-key` is that way.

## Left open

- No command encrypts older bodies, or re-encrypts those of a compromised key. A copy does, as a new version.
- Secrets from before the root key stay in the control log and the settings' files until those are rewritten.
- The history keeps a hash of each command, and the map one of the first admin secret. Both let a weak, hand-chosen secret be guessed from a drive. [Later fixed](bugs/bug-drives-confirm-guessed-secrets.md).
- `encryption status` does not count the parts of open uploads, nor the versions of an abandoned root key.
- A gateway that has missed the start of encryption in an existing cluster writes plain bodies until it learns of it.
- A node without the root key that leads a set stalls its transitions, events and replication, and does not hand the set over.
- The console and `object inspect` do not show a version's key.
