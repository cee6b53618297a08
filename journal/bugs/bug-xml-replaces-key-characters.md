# XML turned a key into another key

**Found by** a model testing real S3 clients.

**Symptom.** DeleteObjects with references to the halves of a UTF-16 pair deleted the key with U+FFFD in their place.
CreateMultipartUpload of a key with U+0001 returned one with U+FFFD.

**Cause.** `encoding/xml` substitutes U+FFFD for a surrogate when it decodes, and for any character outside XML 1.0 when it encodes.

**Fix.** A document with such a reference gets `MalformedXML`. A response that only repeats the request's key omits the element if XML
cannot hold it. A tag cannot have U+FFFE or U+FFFF, which were the only such characters that it allowed.
Writing `&#1;` would make boto3's parser fail on CreateMultipartUpload, and refusing the key would end large uploads that work today.
The original reproduction assumed that the element exists, and passes once it allows its absence.

**Cost.** One search of each text in a request's document.

**Tests.** `TestReferenceToASurrogateNamesNoKey`, `TestResponsesNeverNameAnotherKey`.
