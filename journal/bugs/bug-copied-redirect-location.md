# CopyObject copied `x-amz-website-redirect-location`

**Found by** a model comparing copies with the S3 reference, which says that it is not copied.

**Cause.** It was treated as any other header.

**Fix.** It comes only from the request.

**Test.** `TestCopyTakesItsRedirectLocationFromTheRequest`.
