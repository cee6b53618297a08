# The default size of the catalog cache

A lookup that finds its table's index and filter in the cache reads one block from the SSD, and otherwise two or more.
[move-benchmarks](move-benchmarks.md#the-cache) measured 2.5 bytes of those for each record. A pool of 525 million records on 16 nodes, with ten voters in each set,
puts 330 million on a node: 780 MiB at the start, and less once a fifth pool shares them. The default was 192 MiB.

| Option | For | Against |
|---|---|---|
| **768 MiB** | Holds 300 million with no setting. Pebble allocates a block only when it is read. | The documented memory rises from 1 to 2 GiB. |
| A cache that grows with the tables | A small node keeps its 1 GiB. | Memory would grow with the version count, and a node could outgrow its cgroup months after its start. |
| Larger data blocks | The indexes are five sixths of it, so 16 KiB blocks would need about a third. | Each cold lookup decompresses four times as much. Not measured. |

A larger default would have shrunk the clients' budgets in every cgroup below 1,840 MiB, because all parts shrank together. The cache now shrinks first, down to
the old default, so a cgroup of 1,120 MiB or less gets exactly the limits that it got before.

Clusters on one machine pass `--cache-size 192MiB`: 80 processes with the default could take 115 GiB. So no figure for one machine changes, and none shows the gain.
With the default, the busiest node of 18 peaked at 1.3 to 1.4 GiB in three moves under load.

## With 300 million records

`TestReadsOfALookupByCacheSize` puts synthetic records with 703 MiB of indexes into the last level of one database, and looks up uniformly random keys. One run:

| Cache, MiB | 192 | 512 | 768 | 1,536 |
|---|---|---|---|---|
| File reads for each lookup | 1.76 | 1.34 | 1.03 | 0.99 |

So data blocks do not displace the indexes, and the default leaves one read. We had expected three reads without it, but Pebble uses no filter in the last level, and the indexes' top levels stay cached.
The upper levels, scans and moves, which all compete for the cache, are not in this test. **The latency of a whole node with 300 million records has not been measured.**
