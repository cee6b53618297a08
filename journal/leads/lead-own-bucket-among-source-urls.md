# Can `import start --force` read the importing bucket if only one of several URLs leads to it?

**Suspected by** a model reading the importer.

**Result.** The command can be accepted, because its requests are retried at the next URL. No answer of the bucket itself is ever used: each response is checked for the import's ID, and such a URL counts as down.

**Test.** `TestImportingBucketAmongTheSourceURLsAnswersNothing`.
