# A pass that had deleted a version reported "no difference"

**Found by** a model that killed nodes during an import and saw too few deletions, and by reading on from there.

**Symptom.** The nodes are killed after a step has deleted a version or changed its tags or locks, and before a checkpoint has its reply. If the pass changes nothing else,
`import finish` accepts it, although its source was still being written. The comparison of `finish` still checked every version.

**Cause.** The repeated step finds nothing to change. Copies are counted again, because their records name the pass.

**Fix.** From format version 4, steps update and delete nothing until the checkpoint says that the pass has found such a change.
Refusing every pass with an interrupted step was rejected: one restart would then prolong the source's write freeze by a whole pass.

**Cost.** The steps that met a pass's first changes ran twice, until [each change was logged](bug-import-omits-interrupted-counts.md).

**Test.** `TestImportPassRemembersAChangeOfAnInterruptedStep`.
