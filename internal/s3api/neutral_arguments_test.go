package s3api

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// For cp -p, s3fs truncates the object and then uploads the content with the headers of a copy.
func TestPutWithADirectiveStoresItsBodyAndMetadata(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		for _, body := range []string{"new content", ""} {
			gateway.requireSuccess(t, http.MethodPut, "/videos/key", body, "X-Amz-Metadata-Directive", "REPLACE",
				"X-Amz-Tagging-Directive", "REPLACE", "X-Amz-Meta-Mtime", "17", "X-Amz-Tagging", "state=final")
			response := gateway.requireSuccess(t, http.MethodGet, "/videos/key", "")
			require.Equal(t, body, response.Body.String())
			require.Equal(t, []string{"17"}, map[string][]string(response.Header())["x-amz-meta-mtime"])
			require.Contains(t, gateway.readObject(t, "/videos/key?tagging"), "final")
		}
	})
}

func TestWritesAcceptArgumentsThatChangeNothing(t *testing.T) {
	const copyTarget = "/videos/key?x-amz-copy-source=videos/source"
	for _, test := range []struct{ method, target, body, name, value string }{
		{"PUT", "UPLOAD&partNumber=1", "xyz", "X-Amz-Metadata-Directive", "REPLACE"},
		{"DELETE", "/videos/key", "", "X-Amz-Metadata-Directive", "COPY"},
		{"PUT", "/videos/key", "xyz", "Content-Range", "bytes 0-2/3"},
		{"PUT", "/videos/key", "xyz", "If-Range", `"etag"`},
		{"PUT", "/videos/key", "xyz", "X-Amz-Bucket-Object-Lock-Enabled", "False"},
		{"PUT", "/videos/key?tagging", emptyTagging, "X-Amz-Storage-Class", "STANDARD"},
		{"PUT", "/videos/key?tagging", emptyTagging, "X-Amz-Tagging", ""},
		{"PUT", "/created", "", "X-Amz-Meta-Studio", "north"},
		{"PUT", "/created", "", "X-Amz-Bucket-Namespace", ""},
		{"DELETE", "/videos?lifecycle", "", minTransitionSizeHeader, "all_storage_classes_128K"},
		{"DELETE", "/other", "", "X-Amz-Tagging", "state=final"},
		{"DELETE", "/videos/key", "", "X-Amz-Checksum-Crc32", "AAAAAA=="},
		{"POST", "/videos/key?uploads", "", "X-Amz-Checksum-Crc64nvme", "AAAAAAAAAAA="},
		{"PUT", copyTarget, "", "X-Amz-Checksum-Sha1", "2jmj7l5rSw0yVb/vlWAYkK/YBwk="},
		{"PUT", "/videos/key?prefix=&delimiter=&max-keys=1000&fetch-owner=true", "xyz", "Accept", "*/*"},
	} {
		synctest.Test(t, func(t *testing.T) {
			fixture := newWriteFixture(t)
			target := strings.Replace(test.target, "UPLOAD", fixture.upload, 1)
			require.Empty(t, getErrorCode(t, fixture.sendAsAdmin(test.method, target, test.body, test.name, test.value)), test)
		})
	}
}

func TestPutIgnoresATrailerWithoutMeaningInS3(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		httpRequest := newTestRequest(http.MethodPut, "/videos/key", "master")
		httpRequest.Trailer = http.Header{"Server-Timing": {"total;dur=1"}}
		require.Empty(t, getErrorCode(t, gateway.sendAs("admin", httpRequest)))
		require.Equal(t, "master", gateway.readObject(t, "/videos/key"))
	})
}

func TestFormAcceptsArgumentsThatChangeNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		form := newFormRequest(t, "writer", testSecret, "key", routeObjectKey)
		content, err := io.ReadAll(form.Body)
		require.NoError(t, err)
		boundary, _, _ := strings.Cut(string(content), "\r\n")
		var lateFields string
		for name, value := range map[string]string{"key": routeObjectKey, "Content-Type": "", "x-amz-storage-class": "STANDARD"} {
			lateFields += boundary + "\r\nContent-Disposition: form-data; name=" + name + "\r\n\r\n" + value + "\r\n"
		}
		body := strings.Replace(string(content), boundary+"--", lateFields+boundary+"--", 1)
		require.Empty(t, getErrorCode(t, gateway.sendRequest(newTestRequest(http.MethodPost, "/videos", body,
			"Content-Type", form.Header.Get("Content-Type"), "Content-Encoding", "identity", "X-Amz-Storage-Class", "STANDARD"))))
		gateway.requireSuccess(t, http.MethodHead, "/videos/"+routeObjectKey, "")
	})
}
