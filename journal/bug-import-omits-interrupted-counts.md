# Open: `import status` omits the updates and deletions of an interrupted step

**Found by** a model that killed nodes during an import.

**How it shows.** `updated_versions`, `deleted_versions` and `changed_versions` are too low. The audit log has the deletions, the limit on deletions counts them,
and the pass [does not count as unchanged](bug-import-forgets-an-interrupted-change.md).

**Cause.** The counts travel in the step's reply, and the repeated step finds nothing to change.

**Considered, not built.** Logging each step's counts before it changes anything would run every step with a change twice, with a HEAD of each of its versions,
and would count too many whenever the source changes in between. Exact counts need a counter for each pass in every set's catalog, which must also follow a move.

**Test.** `TestKnownIssueImportOmitsTheDeletionsOfAnInterruptedStep`, an expected failure.
