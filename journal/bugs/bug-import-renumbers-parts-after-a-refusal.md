# One refused GetObjectAttributes made an import renumber parts

**Found by** a model testing imports through a misrouted proxy, on real processes.

**How it showed.** Parts 1, 3, 5 arrived as 1, 2, 3, and `import finish` found no difference. The body was right.

**Cause.** Every refusal was taken for a store without GetObjectAttributes.

**Fix.** Only 501, or a 400 or 405 with an S3 error code, means that. Any other refusal fails the version, and the next pass copies it.

**Cost.** A key that may not read attributes, which the manual requires, imports no multipart version.

**Open.** A proxy's transient 501 or empty 200 still passes for such a store, also for the versions after it. No fix was tried.

**Tests.** `TestPartsAreNumberedFromOneOnlyIfTheStoreLacksAttributes`; `TestKnownIssueTransientNotImplementedRenumbersParts` is expected to fail.
