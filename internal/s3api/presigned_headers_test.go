package s3api

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
)

// aws-sdk-js v2 moves every header of a SigV2 request into its URL, with its capitals.
func TestHeadersInAPresignedURLTakeEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		parameters := url.Values{
			"Content-Type": {"video/quicktime"}, "Cache-Control": {"max-age=60"}, "Content-Disposition": {"attachment"},
			"Content-Encoding": {"gzip"}, "Content-Language": {"en"},
		}
		query := "?If-None-Match=%2A&" + parameters.Encode()
		expiry := strconv.FormatInt(time.Now().Add(time.Hour).Unix(), 10)
		for key, sendPut := range map[string]func(headers ...string) string{
			"v2": func(headers ...string) string {
				signature := url.QueryEscape(signV2("PUT\n\nvideo/quicktime\n" + expiry + "\n/videos/v2"))
				target := "/videos/v2" + query + "&AWSAccessKeyId=writer&Expires=" + expiry + "&Signature=" + signature
				return getErrorCode(t, gateway.sendRequest(newTestRequest(http.MethodPut, target, "master", headers...)))
			},
			"v4": func(headers ...string) string {
				return gateway.sendPresigned(t, "writer", newTestRequest(http.MethodPut, "/videos/v4"+query, "master", headers...))
			},
		} {
			require.Empty(t, sendPut(), key)
			header := gateway.requireSuccess(t, http.MethodHead, "/videos/"+key, "").Header()
			for name, values := range parameters {
				require.Equal(t, values, header[name], key)
			}
			require.Equal(t, "PreconditionFailed", sendPut(), key)
			require.Equal(t, "PreconditionFailed", sendPut("If-None-Match", `"other"`), key)

			gateway.requireSuccess(t, http.MethodDelete, "/videos/"+key, "")
			require.Empty(t, sendPut("Content-Language", "fr"), key)
			require.Equal(t, "fr", gateway.requireSuccess(t, http.MethodHead, "/videos/"+key, "").Header().Get("Content-Language"))
			require.Equal(t, "master", gateway.readObject(t, "/videos/"+key+"?If-None-Match=%2A&Range=bytes%3D0-1"))
		}
		require.Equal(t, "BadDigest", gateway.sendPresigned(t, "writer",
			newTestRequest(http.MethodPut, "/videos/key?Content-MD5=1B2M2Y8AsgTpgAmY7PhCfg%3D%3D", "master")))
	})
}

// With SigV4, aws-sdk-js v2 both signs an x-amz-* header and copies it into the URL.
func TestPresignedURLSuppliesItsSignedHeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		signed := newTestRequest(http.MethodPut, "/videos/key?x-amz-meta-studio=north", "", "X-Amz-Meta-Studio", "north")
		auth.NewSigner("writer", testSecret, defaultRegion).Presign(signed, time.Hour, time.Now())
		target := signed.URL.String()
		require.Contains(t, signed.URL.Query().Get("X-Amz-SignedHeaders"), "x-amz-meta-studio")
		for _, altered := range []*http.Request{
			newTestRequest(http.MethodPut, target, "master", "X-Amz-Meta-Studio", "south"),
			newTestRequest(http.MethodPut, strings.Replace(target, "=north", "=south", 1), "master"),
		} {
			require.Equal(t, "SignatureDoesNotMatch", getErrorCode(t, gateway.sendRequest(altered)))
		}
		require.Empty(t, getErrorCode(t, gateway.sendRequest(newTestRequest(http.MethodPut, target, "master"))))
		header := map[string][]string(gateway.requireSuccess(t, http.MethodHead, "/videos/key", "").Header())
		require.Equal(t, []string{"north"}, header["x-amz-meta-studio"])
	})
}

func TestPresignedUploadIgnoresOnlyThePlaceholderChecksum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		const algorithm, emptyCRC = "x-amz-sdk-checksum-algorithm=CRC32", "x-amz-checksum-crc32=AAAAAA%3D%3D"
		const placeholder = algorithm + "&" + emptyCRC
		sendPut := func(target string, headers ...string) string {
			return gateway.sendPresigned(t, "writer", newTestRequest(http.MethodPut, target, "master", headers...))
		}
		require.Empty(t, sendPut("/videos/key?"+placeholder))
		require.Equal(t, "master", gateway.readObject(t, "/videos/key"))
		require.Empty(t, sendPut(gateway.createUpload(t, "/videos/key")+"&partNumber=1&"+placeholder))
		require.Empty(t, sendPut(gateway.createUpload(t, "/videos/key", "X-Amz-Checksum-Algorithm", "SHA256")+"&partNumber=1&"+placeholder))

		for _, query := range []string{
			emptyCRC, algorithm + "&x-amz-checksum-crc32=AAAAAQ%3D%3D", placeholder + "&Content-MD5=1B2M2Y8AsgTpgAmY7PhCfg%3D%3D",
			"x-amz-sdk-checksum-algorithm=SHA1&x-amz-checksum-sha1=2jmj7l5rSw0yVb%2FvlWAYkK%2FYBwk%3D",
		} {
			require.Equal(t, "BadDigest", sendPut("/videos/key?"+query), query)
		}
		require.Equal(t, "BadDigest", sendPut("/videos/key?"+placeholder, "X-Amz-Checksum-Crc32", "AAAAAA=="))
		require.Equal(t, "BadDigest", getErrorCode(t, gateway.sendAsAdmin(http.MethodPut, "/videos/key?"+placeholder, "master")))
	})
}

// botocore's SigV2 signature covers x-amz-object-attributes, but not the subresource.
func TestSigV2URLForAttributesReturnsOnlyAttributes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "master")
		const header = "x-amz-object-attributes=ObjectSize&"
		query := header + presignV2("reader", "GET", "x-amz-object-attributes:ObjectSize\n/videos/key")
		response := gateway.sendRequest(newTestRequest(http.MethodGet, "/videos/key?attributes&"+query, ""))
		require.Contains(t, response.Body.String(), "<ObjectSize>6</ObjectSize>")

		download := presignV2("reader", "GET", "/videos/key")
		for query, expectedCode := range map[string]string{
			query: "InvalidArgument", "attributes&" + download: "SignatureDoesNotMatch", "attributes&" + header + download: "SignatureDoesNotMatch",
		} {
			require.Equal(t, expectedCode, getErrorCode(t, gateway.sendRequest(newTestRequest(http.MethodGet, "/videos/key?"+query, ""))), query)
		}
	})
}

func TestUnsignedHeaderDoesNotWidenTheIfMatchOfAPresignedURL(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireSuccess(t, http.MethodPut, "/videos/key", "master")
		signed := newTestRequest(http.MethodPut, "/videos/key?If-Match=%22outdated%22", "")
		auth.NewSigner("writer", testSecret, defaultRegion).Presign(signed, time.Hour, time.Now())
		sendPut := func(headers ...string) string {
			return getErrorCode(t, gateway.sendRequest(newTestRequest(http.MethodPut, signed.URL.String(), "other", headers...)))
		}
		require.Equal(t, "PreconditionFailed", sendPut())
		require.Equal(t, "PreconditionFailed", sendPut("If-Match", `"outdated"`))
		require.Equal(t, "InvalidArgument", sendPut("If-Match", "*"))
		require.Equal(t, "master", gateway.readObject(t, "/videos/key"))
	})
}
