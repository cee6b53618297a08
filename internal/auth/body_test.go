package auth

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// chunkedExample is an aws-chunked body with the signature of its request.
type chunkedExample struct {
	payloadHash, seedSignature, encoded, decoded, trailer string
}

// The signed examples are those of the S3 API reference.
var (
	signedExample = chunkedExample{
		payloadHash:   streamingSigned,
		seedSignature: "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9",
		encoded: "10000;chunk-signature=ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648\r\n" + strings.Repeat("a", 65536) +
			"\r\n400;chunk-signature=0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497\r\n" + strings.Repeat("a", 1024) +
			"\r\n0;chunk-signature=b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9\r\n\r\n",
		decoded: strings.Repeat("a", 66560),
	}
	signedTrailerExample = chunkedExample{
		payloadHash:   streamingSignedTrailer,
		seedSignature: "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e",
		encoded: "10000;chunk-signature=b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2\r\n" + strings.Repeat("a", 65536) +
			"\r\n400;chunk-signature=1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7\r\n" + strings.Repeat("a", 1024) +
			"\r\n0;chunk-signature=2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992\r\n" +
			"x-amz-checksum-crc32c:sOO8/Q==\n\r\n" +
			"x-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n\r\n",
		decoded: strings.Repeat("a", 66560),
		trailer: "sOO8/Q==",
	}
	unsignedExample = chunkedExample{
		payloadHash: streamingUnsignedTrailer,
		encoded:     "3\r\nabc\r\n2\r\nde\r\n0\r\nx-amz-checksum-crc32c:AAAAAA==\r\n\r\n",
		decoded:     "abcde",
		trailer:     "AAAAAA==",
	}
)

func (e chunkedExample) openBody(t *testing.T, source io.Reader, size int) *Body {
	identity := Identity{
		payloadHash: e.payloadHash,
		signingKey:  deriveSigningKey(testSecret, "20130524/us-east-1"+scopeSuffix),
		timestamp:   testTime.Format(timestampLayout),
	}
	copy(identity.signature[:], e.seedSignature)
	request := httptest.NewRequest(http.MethodPut, "/bucket/key", source)
	request.Header.Set("X-Amz-Decoded-Content-Length", strconv.Itoa(size))
	body, err := identity.OpenBody(request, request.Body)
	require.NoError(t, err)
	return body
}

func TestDecodesChunkedBodies(t *testing.T) {
	for _, example := range []chunkedExample{signedExample, signedTrailerExample, unsignedExample} {
		for _, wrap := range []func(io.Reader) io.Reader{iotest.OneByteReader, iotest.DataErrReader, iotest.HalfReader} {
			body := example.openBody(t, wrap(strings.NewReader(example.encoded)), len(example.decoded))
			require.NoError(t, iotest.TestReader(body, []byte(example.decoded)), example.payloadHash)
			require.Equal(t, example.trailer, body.GetTrailers().Get("x-amz-checksum-crc32c"))
		}
	}
}

func TestInvalidChunkedBodyWithholdsLastByte(t *testing.T) {
	for name, test := range map[string]struct {
		example           chunkedExample
		original, changed string
		sizeDelta         int
		expected          error
	}{
		"changed data":              {signedExample, "aaa\r\n0;", "aab\r\n0;", 0, ErrSignatureMismatch},
		"changed final signature":   {signedExample, "b6c6", "b6c7", 0, ErrSignatureMismatch},
		"undeclared trailer":        {signedExample, "df9\r\n", "df9\r\na:b\r\n", 0, ErrMalformedChunk},
		"changed trailer":           {signedTrailerExample, "sOO8", "sOO9", 0, ErrSignatureMismatch},
		"missing trailer signature": {signedTrailerExample, "x-amz-trailer-signature", "other", 0, ErrSignatureMismatch},
		"declared too long":         {unsignedExample, "", "", 1, ErrIncompleteBody},
		"declared too short":        {unsignedExample, "", "", -1, ErrIncompleteBody},
		"missing final chunk":       {unsignedExample, "0\r\nx-amz-checksum-crc32c:AAAAAA==\r\n\r\n", "", 0, ErrIncompleteBody},
		"negative size":             {unsignedExample, "3\r", "-3\r", 0, ErrMalformedChunk},
		"long line":                 {unsignedExample, "3\r", strings.Repeat("0", 2000) + "3\r", 0, ErrMalformedChunk},
		"many trailers":             {unsignedExample, "==\r\n", strings.Repeat("\r\na:b", 100), 0, ErrMalformedChunk},
	} {
		size := len(test.example.decoded) + test.sizeDelta
		encoded := strings.Replace(test.example.encoded, test.original, test.changed, 1)
		count, err := io.ReadFull(test.example.openBody(t, strings.NewReader(encoded), size), make([]byte, size))
		require.ErrorIs(t, err, test.expected, name)
		require.Less(t, count, size, name)
	}
}

func FuzzChunkedBody(f *testing.F) {
	f.Add(unsignedExample.encoded, uint16(5))
	f.Add("1;chunk-signature="+EmptyPayloadHash+"\r\na\r\n0;chunk-signature="+EmptyPayloadHash+"\r\n\r\n", uint16(1))
	f.Fuzz(func(t *testing.T, encoded string, size uint16) {
		decoded, err := io.ReadAll(unsignedExample.openBody(t, strings.NewReader(encoded), int(size)))
		if size > 0 {
			require.Equal(t, err == nil, len(decoded) == int(size))
		}
		// No input can be validly signed for an all-zero seed signature.
		for _, payloadHash := range []string{streamingSigned, streamingSignedTrailer} {
			_, err = io.ReadAll(chunkedExample{payloadHash: payloadHash}.openBody(t, strings.NewReader(encoded), int(size)))
			require.Error(t, err)
		}
	})
}
