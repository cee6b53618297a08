package s3api

import (
	"bufio"
	"bytes"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
)

const (
	unsignedChunks = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	digitChunks    = "9\r\n123456789\r\n0\r\n"
	digitsCRC32    = "y/Q5Jg=="
)

func TestChunkFramingIsNeverStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newWriteFixture(t)
		for _, headers := range [][]string{
			{"Content-Encoding", "aws-chunked"}, {"Content-Encoding", "gzip, AWS-Chunked"}, {"X-Amz-Decoded-Content-Length", "9"},
		} {
			require.Equal(t, "InvalidArgument", getErrorCode(t, fixture.sendAsAdmin(http.MethodPut, "/videos/key", digitChunks+"\r\n", headers...)))
			require.Equal(t, "InvalidArgument",
				fixture.sendPresigned(t, "admin", newTestRequest(http.MethodPut, "/videos/key", digitChunks+"\r\n", headers...)))
		}
		fixture.requireUnchanged(t)
	})
}

func TestSigV2HonorsThePayloadHash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newWriteFixture(t)
		send := func(payloadHash, body string) string {
			signature := presignV2("admin", "PUT", "x-amz-content-sha256:"+payloadHash+"\nx-amz-decoded-content-length:9\n/videos/key")
			return getErrorCode(t, fixture.sendRequest(newTestRequest(http.MethodPut, "/videos/key?"+signature, body,
				"X-Amz-Content-Sha256", payloadHash, "X-Amz-Decoded-Content-Length", "9")))
		}
		require.Equal(t, "XAmzContentSHA256Mismatch", send(auth.EmptyPayloadHash, "123456789"))
		require.Equal(t, "InvalidArgument", send("STREAMING-AWS4-HMAC-SHA256-PAYLOAD", digitChunks+"\r\n"))
		fixture.requireUnchanged(t)
		require.Empty(t, send(unsignedChunks, digitChunks+"\r\n"))
		require.Equal(t, "123456789", fixture.readObject(t, "/videos/key"))
	})
}

func TestEveryTrailerIsVerifiedOrRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fixture := newWriteFixture(t)
		sendChunks := func(query, trailers string) string {
			target := "/videos/key?x-amz-decoded-content-length=9" + query
			httpRequest := newTestRequest(http.MethodPut, target, digitChunks+trailers+"\r\n")
			auth.NewSigner("admin", testSecret, defaultRegion).Sign(httpRequest, unsignedChunks, time.Now())
			return getErrorCode(t, fixture.sendRequest(httpRequest))
		}
		sendHTTPTrailer := func(query, value string) string {
			sent := newTestRequest(http.MethodPut, "/videos/key?"+query, "123456789")
			sent.ContentLength, sent.Trailer = -1, http.Header{"X-Amz-Checksum-Crc32": {value}}
			var wire bytes.Buffer
			require.NoError(t, sent.Write(&wire))
			received, err := http.ReadRequest(bufio.NewReader(&wire))
			require.NoError(t, err)
			return fixture.sendPresigned(t, "admin", received)
		}
		const declared, valid = "&x-amz-trailer=x-amz-checksum-crc32", "x-amz-checksum-crc32:" + digitsCRC32 + "\r\n"
		invalid := strings.Replace(valid, "y", "A", 1)
		require.Equal(t, "InvalidRequest", sendChunks("", invalid))
		require.Equal(t, "InvalidRequest", sendChunks(declared, valid+"if-none-match:*\r\n"))
		require.Equal(t, "BadDigest", sendChunks(declared, invalid+valid))
		require.Equal(t, "InvalidRequest", sendHTTPTrailer("", "AAAAAA=="))
		require.Equal(t, "BadDigest", sendHTTPTrailer(declared, "AAAAAA=="))
		fixture.requireUnchanged(t)
		require.Empty(t, sendChunks(declared, valid))
		require.Empty(t, sendHTTPTrailer(declared, digitsCRC32))
	})
}
