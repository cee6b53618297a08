# Over a limited link, transitions timed out together

**Found by** a model testing clients and tiers, on real processes.

**How it showed.** With 10 Mbit/s to a healthy tier, 40 of 100 objects of 1 MB were tiered after 240 s, and 285 MB had been sent.

**Cause.** An upload must end before its intent, so its timeout is fixed and assumes 64 KiB/s. Each set started 64 uploads, in every scan.
They shared the link, and most were cancelled shortly before their end.

**Fix.** `uploadLimiter` keeps a limit for each set and tier between scans. An upload that [fails](bug-latency-lowers-transition-concurrency.md) after over half of its timeout halves it, and a timeout divides it by 4.
If a single upload is too slow, later ones get longer intents. Extending a logged intent would have needed a new log entry, and so would not have helped before `cluster upgrade`.
Restores do not have the mistake: by their code, they have no total timeout.

**Cost.** A new leader still loses its first uploads on such a link. The limit takes up to 3 minutes to recover, after an outage too. A scan waits for its slow tier,
and on a very slow link the remote object of a crashed transition stays up to 16 times as long.

**Tests.** `TestTransitionsCompleteOverASlowLink`, `TestUploadLimitsRecover`.
