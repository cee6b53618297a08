# A slow write was refused as overtaken without any later write

**Found by** the independent check, on a loaded machine.

**How it showed.** A PUT at a working node took 3.2 s, across a stall of the whole machine and a change of leader, and got 503. Its key had no other write in that time.

**Cause.** A new leader compares a late write with the key's modification time. If that read failed, it assumed a later write. The logs do not prove that this was the path:
it is the only one that I found for a request whose head arrived in time.

**Fix.** After a read that is refused or times out, the gateway sends the write again. **Test.** `TestFailedReadOfTheKeysLastChangeDoesNotMakeAWriteOvertaken`.

**The checker.** A stall of over 1.25 s is a pause, and a waiting client of a paused node [cannot be told](bug-abandoned-write-with-a-hidden-close.md) from one that has left.
So the independent check now accepts that one refusal, if the write took over a second and its history has an overlapping write of the key that was signed no earlier. It would still fail for the PUT above.
In return, every write with that refusal, at any node, must have had no effect; its outcome was unknown before. The simulation's checks are unchanged.

Another model read the change. It found that the check is **weaker** in one way: the history has no record of the machine's stalls, so any such write of over a second is excused,
and only the simulation would notice if waits for the disks counted again. The check now [records the stalls](../reviews/tests-changed-for-format-6.md#what-was-restored). It also found that permanent errors of the read were retried, which is fixed.
