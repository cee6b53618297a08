# Late writes: the leader has them confirmed

**Problem.** A request that has timed out may take effect at any later time, and linearizability allows that. But SDKs hide the timeout:
boto3 returned 200 for a PUT of A, after a retry, and 200 for a PUT of B. Then the first attempt of A replaced B.
This entry covers a client whose close reaches its gateway, and [Stored retries](sdk-retries.md) one whose close does not.

**The promise.** A write is never applied after a write of the same key that began after its client had closed the connection.

## Options

| Option | Result |
|---|---|
| A deadline in the request | The client can give up and write again within it. It also needs clocks. |
| The gateway cancels an abandoned request | The cancellation can arrive second, and a dead gateway sends none. |
| Compare with the newest version at apply | A permanent delete leaves no record. |
| Refuse a write whose position is older than the key's last write | Safe, in about 30 lines. But only one of a key's concurrent writers wins each round: 32 writers became 22 times slower, in simulated time. |
| Queue it, and the leader calls the gateway | Not built. The leader would need the gateway's ID, a connection to each gateway, and a relay for each failed link in that direction. The gateway would need a table of its calls. |
| **Queue it, and reply with a ticket that the gateway sends back** | The same four messages, on the path that the request has already taken. Chosen. |

The model (`models/latewrite`, 531,865 states) came first. It shows two rules that are easy to miss: a confirmation is void after
an Acquire, and after a term of another leader, even if the same node leads again. So the proposal names its term.

## Details that were decided on the way

- **The 250 ms start when a confirmed write is blocked,** not when the ticket is sent. With a fixed timeout, a leader whose requests
  wait over 250 ms in its sockets would drop every write of a busy key. A gateway that is 250 ms slower than the other writers of a key
  lost to them, and answered 503 after 10 s. It now [gets more time](bugs/bug-slow-gateway-cannot-write-a-busy-key.md).
- **An unknown ticket is an unknown outcome.** The network may deliver a confirmation twice, and the second must not make the gateway send the write again.
- **A gateway whose client has left sends nothing.** That costs the key's next write 250 ms, once.
- **The relays' pause detection and the cancellation of abandoned relayed calls stay for format version 4,** at which a gateway cannot confirm. Deleting them would
  make the time before `cluster upgrade` less safe than the last release. Neither runs at version 5, and both can go with version 4.
- **The three kinds of relay were not merged.** The last release speaks all five of their methods, so a single forwarder would be a fourth kind until format version 4 goes.

## Cost

In simulated time, 32 writers of one key on four gateways (`TestHotKeyKeepsHalfOfItsRate`):

| Path to the leader | Without confirmations | With them |
|---|---|---|
| direct, 0.5 ms each way | 87 ms | 106 ms |
| through relays | 101 ms | 167 ms |
| 300 ms | 6.06 s | 12.08 s |

The worst case is two round trips in place of one.

On real processes (`poolbench serve`, 18 nodes on 32 cores, 1 KiB, 6 s a case), alternating with f5cd6ea. Requests a second, in the order of the runs:

| Case | f5cd6ea | With confirmations | Ratio of the medians | Messages a request |
|---|---|---|---|---|
| one key, 32 connections | 7,027; 7,240; 7,685 | 6,417; 6,730; 6,731 | 0.93 | 1.7 to 3.2 |
| one key, 512 connections | 42,259; 45,666; 45,817 | 31,954; 32,505; 32,382 | 0.71 | 1.0 to 1.9 |
| Zipf keys, 512 connections | 43,043; 49,897; 51,218 | 42,732; 43,796; 43,749 | 0.88 | 1.05 to 1.53 |
| uniform keys, 512 connections | 45,439; 49,388; 50,470 | 50,206; 50,814; 51,451 | 1.03, which is noise | 1.05 |

The machine was busy during the first run of f5cd6ea.
