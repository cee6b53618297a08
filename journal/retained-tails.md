# Tails that wait for a dead drive

## Problem

Journals are half full in a steady state. When m nodes died then, nearly every PUT failed for four minutes, while the SSDs were 80% free.
Every earlier test had killed nodes with almost empty journals.

The stripes of an open extent then lack a shard, so its tail stays, and repair codes it again for the members that remain. All of that counted
against the writers' capacity, and no writer could drain it. By calculation:

| Set | A journal holds, of each byte | and then | Fill, from a half |
|---|---|---|---|
| 2+1 | 1/2 | + 1 | 150% |
| 4+2 | 1/4 | + 1/2 | 150% |
| 12+4 | 1/12 | + 1/8 | 125% |

## Options

| Option | Verdict |
|---|---|
| Move such tails to narrow extents at once | Not alone. An aborted extent has no record list, so that takes a scan: 25 s for 33 million records. Each reboot would also rewrite every open extent twice. |
| Release a tail once k shards are synced | No. Acknowledged bytes would have no redundancy. |
| Release the first coding after the second | It needs a new request, and leaves 2+1 at 100%. |
| Give fenced extents room of their own, twice the capacity | Taken. It changes no format, and writers see an empty journal. |

If that room runs out, or the SSD is nearly full, the journal refuses repair's pieces and never the writers'. The tail then moves at once,
without waiting for the scan budget.

## Result

On three processes with SSDs of 512 MiB, the 89th upload of 256 KiB after a kill got SlowDown. Now all 400 of the test succeed, with SSDs of 352 MiB.

The first report of blocked staging stayed silent for full SSDs: an empty journal calls itself not full, so that writers do not close their
extents every second. The probe now carries that state apart.
