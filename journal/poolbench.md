# poolbench: recording and auditing 300 million versions

**Problem.** One checker has to serve a one-minute demo, fault runs full of unknown outcomes, and 48 client machines.

**One shard of keys per client.** All operations on a key are then timed by one monotonic clock, and clients never
communicate. The cost is that no key is written from two machines; it is still written through many connections and nodes.

**256 files per client, by key prefix.** A file corresponds to one listing prefix, so the audit needs no sort and holds 16
files at a time. Bodies and metadata are generated from a 64-bit ID, so none is stored. 48 two-core clients audited 313
million versions and 326 million operations in 4 minutes.

**Interval checks first, porcupine second.** porcupine's search is exponential in concurrent writes, and Zipf keys get
thousands of operations. The interval checks take O(n log n) and run on everything, listings included. They are sound but
incomplete: a test shows two reads that only the search rejects. To make the search practical, writes must follow the order
of the final listing, and unknown writes that no response showed are left out. In two fault runs it proved 84,508 keys and
left 76 undecided.

**Its own HTTP client.** It never retries, so the record is exactly what was sent, and it shares no code with the server.
Its signatures are tested against the AWS SDK's. I did not measure it against net/http.

**Partitions without privileges.** Nodes advertise 127.0.0.2, where poolbench proxies each port. The process behind a
connection is found in /proc, and only during a partition. A partition that blocks nothing fails the run.

## Mistakes

- I subtracted the traffic's cost with no move from the cost during a move. It gave 4.7 µs of CPU and negative disk writes
  per version, because a move enlarges the traffic's batches. Totals are now reported, with the baseline beside them.
- Network bytes came from the loopback interface, which counts every program. They now come from the nodes' metrics.
- Open-loop workers took turns, so every spare connection was used, also those to a stalled server. They now reuse the
  newest connection, as HTTP clients do.
- MinIO adds no delete marker to an absent key, which first counted as an error. `--store minio` allows it.

## Fault runs

Two runs of `poolbench chaos`, with `mixed` at 200 requests/s and `small` at 3,000, injected 30 faults of all 12 kinds and
found no discrepancy. In the second, clients avoided the faulty nodes. They waited at most 1.3 s for a killed, paused or
partitioned node, but 3.6 s and 2.6 s, the whole fault, when two nodes were blocked in one direction only.
