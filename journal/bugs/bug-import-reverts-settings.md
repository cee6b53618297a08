# An import reverted a bucket's versioning and Object Lock

**Found by** a model testing imports on real processes.

**How it showed.** During an import, PutBucketVersioning and PutObjectLockConfiguration got 200. The next pass reverted both, so after
`import finish` a plain DELETE destroyed data. The first pass did the same to an empty bucket that had been created with those settings.

**Cause.** Each pass copies the source's settings over the bucket's, and nothing else knew that the import owns them.

**Fix.** While an import holds a bucket, a request that would change either setting gets 409. A first pass is refused if the source lacks the
bucket's versioning, Object Lock or default retention. A later one needs `--force` to switch versioning or Object Lock off, which no S3 bucket
does by itself. The checks of the requests and of the first pass are part of the conditional update of the bucket.

The same kind, a write on the strength of an earlier read: `import start` now applies only to the bucket and the pass (or claim) that it
has checked, and an S3 change of settings only to the bucket ID that its request began with.

**Cost.** Of two overlapping `import start` commands, the slower is refused.

**Tests.** `TestImportRefusesChangesOfTheSettingsThatItCopies`, `TestImportKeepsTheProtectionsOfItsBucket` and
`TestDelayedImportStartDoesNotReplaceALaterPass` in `test/features`.
