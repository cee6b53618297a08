# A plus sign in a copy source named another key than on AWS

**Found by** a model reading the gateway, and reproduced by the test.

**Symptom.** With the keys `a b` and `a+b`, the source `videos/a+b` copied the second. A client that form-encodes the source means the first.

**Cause.** The source was decoded as a URL path. The S3 reference says only "URL-encoded". Reports against AWS show that it does not
read a plus sign literally: aws-cli issue 614, aws-sdk-php issues 236 and 379, aws-sdk-js issue 1821.

**Fix.** A plus sign in the source's path is a space. In its version ID it stays a plus sign.

**Cost.** A program that leaves `+` unescaped must send `%2B`, as it must on AWS.

**Test.** `TestPlusInACopySourceIsASpace`.
