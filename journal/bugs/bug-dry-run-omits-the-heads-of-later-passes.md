# An import's dry run understated the later passes

**Found by** a model following the runbook.

**How it showed.** For 500 versions, `import start --dry-run` announced only the listing. The next pass sent 500 HEADs.

**Cause.** The text, and the runbook's estimate of the write freeze, predated the comparison of each version's headers.

**Fix.** Both name the HEADs.

**Test.** The dry run in `test/features/import_sources_test.go`.
