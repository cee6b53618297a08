# ListMultipartUploads refused its own marker after an import

**Found by:** a model testing imports.

**How it showed:** In a bucket whose uploads were opened before its import, `NextUploadIdMarker` got `400 InvalidArgument`.

**Cause:** The marker was parsed as a version ID. In an imported bucket, a sequence outside the import's range counts as a foreign ID.

**Fix:** The marker is parsed as an upload ID, as in every other operation on uploads.

**Test:** `TestUploadThatPrecedesAnImportIsAValidMarker` in `internal/s3api`.
