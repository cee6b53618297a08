# Archiving a transition's intent before its upload

## The problem

A transition logged its intent and uploaded at once. A restore loses the entries after its recovery point, up to 15 s of them, and no record then named those remote objects.
The independent check found it: after a restore, 40 tiered versions had 80 remote objects. The extra ones stayed for good, also after their versions were deleted.

The upload must wait for the archive. On hard disks that writes a block every 3 s, and a set runs at most 64 transitions at once.

## Options

| Option | Verdict |
|---|---|
| Derive the object's name from the version, so that the repeated transition overwrites it | Rejected on paper. A lost version is never repeated, and remote deletes rely on names that are never reused. |
| List the tier after a restore | Rejected on paper. It needs a new permission, and a proof across all sets that nothing names an object. |
| Wait in each running job | 22 transitions a second; see below. |
| Log the intents of all waiting jobs | Rejected on paper. An intent's timeout is fixed when it is logged, so behind a slow tier most would expire. |
| **Log as many intents ahead as jobs have succeeded in the last 4 s** | Chosen. The count decays exponentially, for each size class. |

A job still waits for its own position when it starts, so logging ahead affects only speed. An intent that is over 8 s old by then is removed and logged again.
The 8 s come out of the grace period of 10 s, so the documented timeout of an intent is unchanged.

## Measurements

In simulated time, on one set whose archive writes a block of 50 ms at most every 3 s. Each transition makes two requests to the tier. The figures are transitions a second.
The row with 250 ms and the chosen design is from 20 runs of `TestArchiveDoesNotLowerTheSustainedRateOfTransitions`, which differed by 0.1 s. The others are single runs of it, with edited constants or code.

| Request to the tier | Build | From the start | Afterwards |
|---|---|---|---|
| 250 ms | no wait | 127 (first 1,500) | 130 (next 1,500) |
| | wait in each running job | 21 | 22 |
| | intents logged ahead | 70 | 124 |
| 10 ms | no wait | 3,140 (first 16,000) | 3,240 (next 12,000) |
| | intents logged ahead | 440 | 1,360 |

So a backlog starts 10 to 30 s later in effect, and 4,096 intents in each block limit a set on hard disks. Nothing was measured on real disks.

## What remains

- A set whose archive is suspended does not wait, because transitions free its space. A restore in that time leaks their objects.
- If the tier suddenly slows down or fails, the intents that were logged ahead expire. Each costs two deletes of an object that does not exist.
- An archive that needs over 18 s for each block stops the transitions of small bodies. `status` then reports their failures.
- A source without an archive logs nothing ahead, so it is slow to transition the bodies of an owner that has one on hard disks.
