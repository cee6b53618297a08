# Making a simulation seed repeat exactly

A seed fixed the layout and the choice of faults, but not goroutine scheduling, `select`, map iteration or the nodes' random
numbers. A failure that needed one interleaving took many runs to see again, and disappeared when logging was added.

## Options

| Option | Why not |
|---|---|
| Run every node on one explicit event loop | It would rewrite the product, and Pebble and `net/http` would stay outside. |
| Record and replay the process with a debugger | It needs hardware counters, and gives a recording, not a seed. |
| Edit the Go runtime for the test binary only | Chosen. `go test -overlay` already builds the mutations, and the product has no switch for it. |

The cost is about 15 patterns that must match the toolchain's source, which `make test` checks, and one more build of
the standard library.

## What had to change

Each row adds to those above it. The measure is the number of distinct logs among runs of one seed in parallel processes.

| Edit | Distinct logs |
|---|---|
| One seeded stream for `rand`, `select` and timers; no preemption; no starvation mode in mutexes; collections only at fixed simulated times | 4 in 16 runs, from the first power loss on |
| No collection during start-up, to fix the heap's addresses | 5 in 8. A wrong guess: addresses also depend on thread creation and on the environment's size. |
| Every pointer gets the same hash, so that a map of pointers iterates in an order that its history determines. Contexts cancel their children in that order. | 1 to 3 in 6; a third of the seeds repeat |
| No scavenger; the stream is restored after a collection; a fixed time during package initialization | Unchanged. They are kept because each is a real input from outside. |
| A timer draws its tie-break when it is created | 1 in 6, for each of five seeds |

The last cause was found by printing the callers of every draw and comparing two runs: `select` locks its channels in the
order of their addresses, and adds their timers to the heap in that order, each with a fresh random number.

Without preemption a woken goroutine would always run next, which hides interleavings. It now runs next or last, by a seeded
choice. A seed takes about the same CPU time as before, and 0.4 to 1.2 GB of memory.
