# Does a rebuild notice a drive that silently damages what it writes?

**Suspected by** a model reviewing the fault tests. Its simulation of such a drive ended with a healthy `status` and a missing member in 12 of 12 seeds.

**Result, by reading.** No. A commit reads back only the frames that this repair did not write itself, to find the holes of an interrupted one. An ordinary PUT is not read back either.
Such a drive counts as one of the m corrupted ones until a read or a scrub finds it. Only a move and a compaction read back, because they remove the other copy.
