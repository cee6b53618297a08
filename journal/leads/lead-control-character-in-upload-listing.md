# ListMultipartUploads and a key with a control character: ruled out

**Suspected by** a model testing real S3 clients: with an open upload of the key `a\x01b`, boto3 cannot parse the listing.

That repeats, and it is S3's protocol. XML 1.0 has no form for the character. poolstore writes a character reference, and so does AWS
(aws-sdk-java issue 3112, where the maintainers' answer is `encoding-type=url`). boto3 sets that parameter by itself only for object listings.
With `EncodingType="url"` it listed `a%01b`, and aborted the upload. Omitting the upload or changing its key would be a wrong answer.
