# XML attributes took a node past its memory limit

**Found by** a model testing malformed input.

**How it showed.** A DeleteObjects body of 8 MiB that consisted of attributes raised a node's memory by 275 MiB. 24 at once took it to 1.2 GiB.

**Cause.** Elements and depth were limited, but the decoder builds all attributes of a start tag before it returns it.

**Fix.** A start tag above 4 KiB gets `MalformedXML` before the decoder reads it. Attributes that are spread over many tags are freed tag by tag. The cost was not measured.

**Test.** `TestOverlongStartTagIsRefused`.
