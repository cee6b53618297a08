# A plus sign in a copy source could name another key than its client meant

**Found by** a model reading the gateway, and reproduced by the test.

**Symptom.** With the keys `a b` and `a+b`, the source `videos/a+b` copied the second. A client that form-encodes the source means the first.

**Cause.** The source is decoded as a URL path. The S3 reference says only "URL-encoded". Reports against AWS show that it does not
read a plus sign literally: aws-cli issue 614, aws-sdk-php issues 236 and 379, aws-sdk-js issue 1821.

**Fix.** The copy is refused, with a message that names both escapes, if the other reading names an existing version that the key may read.
A source with `%20` is not form-encoded, and so is not checked.

The first attempt read the plus sign as a space. That broke `TestClientsWorkAcrossDecommission`, whose Go client uses `url.PathEscape`,
and would have made such programs copy the wrong key.

**Cost.** One more lookup for a source with an unescaped plus sign. Terraform form-encodes its source, so it still cannot copy a key with a space: it gets this refusal instead of `NoSuchKey`.
Accepting its request would give a client that means the missing key `a+b` a copy of `a b`.

**Second fix.** The refusal left s5cmd and Terraform unable to copy any key with a space, so the source is now read as AWS reads it.
A program that leaves a plus sign unescaped already fails, or copies the other key, on AWS. Here its `NoSuchKey` names both escapes.
Trying one reading and then the other was rejected: the key that is copied would depend on which keys exist at that moment.
The Go client of the tests was such a program, and now uses `url.QueryEscape`.

**Test.** `TestPlusInACopySourceIsASpace`.
