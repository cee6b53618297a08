# A move ended half a minute late after a failed write or a change of leader

**Found by** a model, in a run on 80 machines, and reproduced with 30 processes on slow links.

**How it showed.** The last tenth of a rebalance took 30 s instead of 10. In the reproduction, one node copied eight streams in turn for 50 s while the others were idle.

**Cause.** A leader bound a stream to a worker at once, and the stream then waited for a slot on that node. A failed write penalized every worker that had a stream, so all retries chose the few others.
A new leader also chose the workers that its predecessor's streams occupied, and held back whole extents until all those streams had ended.

**Fix.** With clients, a stream waits on its leader until the best worker has a free slot. From format version 6, a new leader gets each former stream's worker, slot group and spans. [ends-of-a-move](../ends-of-a-move.md) has the measurements.

**Tests.** `TestRetriedStreamsDoNotQueueOnTheWorkersThatHaveNotFailed`, `TestStreamsOfTwoLeadersNeverWaitOnAWorker` and `TestNewLeaderCopiesTheRestOfAnExtentWhileTheEarlierStreamsRun`.
