# Where the time goes on 80 machines

## The question

One machine has no links, and its 18 processes share one SSD and one run queue. So it cannot say which resource limits the scored moves, which sets end last, or in which queue
the clients' p99 rises. The unread removals, the copies ahead and the measured admission have never run on separate machines, and `referenceUnitTime` is a guess for them.
80 servers and 12 clients, the scored shape, answer that: first `small`, and then `archive` on the same machines.
