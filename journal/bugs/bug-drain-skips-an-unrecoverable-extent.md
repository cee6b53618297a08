# `staging drain` returned while readable bodies were only in the journals

**Found by** a model reading the drain, and reproduced in process.

**How it showed.** Three staged bodies shared a stripe, and every copy of the second was damaged. The drain succeeded. After the loss of the journals, the other two were lost too.

**Cause.** Repair writes no stripe that lacks a piece, and marks its extent unrecoverable. The drain skipped such extents, although a rewrite copies their readable bodies only some seconds later, and never while a drive is down.

**Fix.** The drain counts the extent until that rewrite has ended.

**Cost.** With such an extent in the journals, a drain or `import finish` fails while the set is degraded or full, or a run has sealed its slots. The bodies are then really on the SSDs alone.

**Test.** `TestDrainWaitsForTheStagedBodiesOfAnUnrecoverableExtent`.
