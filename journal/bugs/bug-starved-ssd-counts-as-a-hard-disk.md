# Open: a virtual SSD on a busy host counts as a hard disk

**Found by** a model, on 1,000 nodes (419b6bc3). In an overload, `status` advised staging for 14 to 25 nodes, because their drives were "as slow as hard disks".

**Best lead.** `deviceModel.classifyOperation` times an operation from its goroutine, so it includes the wait for a processor and the host's steal. Sixteen to thirty slow ones in a row suffice.
Several of those nodes shared one machine, and another had the most steal. Besides the advice, such a drive schedules background work as a hard disk does, until its operations are fast again.

**Intended fix.** Classify no operation that overlaps a pause of the process, and advise only after minutes.

**Test.** None yet.
