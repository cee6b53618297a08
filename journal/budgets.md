# Budgets for links and capped volumes

## The question for 32 servers

One machine has no links. So it cannot say whether the clients' p99 holds when each link carries 40, 65 or 90 MB/s of a move, nor whether a gate that backs off
only for its own delay finds a better rate than a fixed one. The same run compares a declared limit of a volume with the gate that finds it by its stalls.

## The question for 80 machines

Is the scored archive run valid when each node declares its true limits, and at which rates?
