# A second site's catch-up slowed the clients

**Found by** a model running `BenchmarkReplication`. While a backlog was sent, the p99 of PUTs at the primary was 0.4 to 2.2 s.

**Cause.** Small changes passed no gate, so a set kept 3,072 of them in flight.

**Fix.** The records that an outbox's scan reads pass the node's gate for CPU time. New changes come from the buffer and pass none, so the backlog shrinks at any rate of writes that the sites can sustain.

Two sites of three nodes with two processors each, on one loaded machine. The backlog was 141,000 to 162,000 changes, and 2,000 PUTs a second ran for its first 4 s. The builds alternated.

| | PUT p50, ms | PUT p99, ms | Old changes a second |
|---|---|---|---|
| Before | 20; 35; 37 | 145; 152; 176 | over 36,000 |
| After | 3.6; 3.0; 3.3 | 86; 50; 73 | 6,900; 5,600; 5,500 |
| After, once the PUTs have stopped | | | 65,000; 54,000; 54,000 |
| No backlog | 2.2 to 2.9 | 5 to 8 | |

The remaining p99 is presumably from the 8,192 buffered changes and the retries, which are sent at once. Six runs of a prototype with the same gate had a p99 of 12 to 39 ms.

**Cost.** Beside clients, a catch-up took over five times as long. `BenchmarkReplication` was not run again.

**What failed.** The gate alone would also limit an idle cluster, because the deliveries' own reads count as clients. So it applies only after a request with an access key.
Half the cost for each change gave 3,900 to 6,800 changes a second, and so no gain: the measured delay sets the rate.

**Test.** `TestCatchUpPassesTheBackgroundBudgetOnlyBesideClients`.
