package s3api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestInvalidHeadersAreRefusedBeforeStorage(t *testing.T) {
	gateway := newTestGateway(Config{})
	for _, test := range []struct{ name, value, expectedCode string }{
		{"x-amz-server-side-encryption", "AES256", "NotImplemented"},
		{"x-amz-server-side-encryption-customer-key", "a", "NotImplemented"},
		{"x-amz-write-offset-bytes", "1", "NotImplemented"},
		{"x-amz-acl", "public-read", "AccessControlListNotSupported"},
		{"x-amz-grant-read", "id=a", "AccessControlListNotSupported"},
		{"x-amz-expected-bucket-owner", "123", "AccessDenied"},
		{"x-amz-object-lock-legal-hold", "ON", "InvalidRequest"},
		{"x-amz-object-lock-mode", "COMPLIANCE", "InvalidArgument"},
		{"x-amz-storage-class", "GLACIER", "InvalidStorageClass"},
		{"x-amz-meta-a", strings.Repeat("a", maxUserMetadataBytes), "MetadataTooLarge"},
		{"x-amz-tagging", "a=1&a=2", "InvalidTag"},
		{"x-amz-trailer", "x-amz-meta-a", "InvalidRequest"},
		{"x-amz-copy-source", "videos", "InvalidArgument"},
		{"content-md5", "YWJj", "InvalidDigest"},
	} {
		response := gateway.sendAsAdmin(http.MethodPut, "/videos/key", "", test.name, test.value)
		require.Equal(t, test.expectedCode, getErrorCode(t, response), test.name)
	}
}

func TestInvalidRequestsAreRefusedBeforeStorage(t *testing.T) {
	gateway := newTestGateway(Config{})
	const expiration = "<Status>Enabled</Status><Expiration><Days>1</Days></Expiration>"
	for _, test := range []struct{ method, target, body, expectedCode string }{
		{"PUT", "/videos/key?renameObject", "", "NotImplemented"},
		{"PUT", "/videos/key?unknown=1", "", "NotImplemented"},
		{"PUT", "/videos/key?partNumber=1", "", "InvalidArgument"},
		{"PUT", "/videos/key?partNumber=10001&uploadId=a", "", "InvalidArgument"},
		{"PUT", "/videos/key?partNumber=1&uploadId=", "", "NoSuchUpload"},
		{"PUT", "/videos/" + strings.Repeat("k", maxKeyBytes+1), "", "KeyTooLongError"},
		{"PUT", "/videos/%ff", "", "InvalidURI"},
		{"PUT", "/absent/key", "", "NoSuchBucket"},
		{"PUT", "/Videos", "", "InvalidBucketName"},
		{"PUT", "/10.0.0.1", "", "InvalidBucketName"},
		{"PUT", "/videos?encryption", "", "MalformedXML"},
		{"PUT", "/videos?website", "{}", "NotImplemented"},
		{"GET", "/videos?website", "", "NotImplemented"},
		{"GET", "/videos?max-keys=-1", "", "InvalidArgument"},
		{"PATCH", "/videos/key", "", "MethodNotAllowed"},
		{"DELETE", "/videos/key?versionId=", "", "InvalidArgument"},
		{"PUT", "/videos?tagging", strings.Repeat(" ", maxSmallDocumentBytes+1), "EntityTooLarge"},
		{"PUT", "/videos?tagging", "<Tagging>" + strings.Repeat("<a>", 20) + strings.Repeat("</a>", 20) + "</Tagging>", "MalformedXML"},
		{"PUT", "/videos?tagging", "<Delete/>", "MalformedXML"},
		{"POST", "/videos?delete", "<Delete>" + strings.Repeat("<Object><Key>a</Key></Object>", 1001) + "</Delete>", "MalformedXML"},
		{"PUT", "/videos?lifecycle", wrapLifecycleRule("<Filter><prefix>a</prefix></Filter>" + expiration), "MalformedXML"},
		{"PUT", "/videos?lifecycle", wrapLifecycleRule("<Filter/><Status>Enabled</Status><Transition><Days>1</Days><StorageClass>X</StorageClass></Transition>"), "InvalidStorageClass"},
	} {
		response := gateway.sendAsAdmin(test.method, test.target, test.body)
		require.Equal(t, test.expectedCode, getErrorCode(t, response), "%s %s", test.method, test.target)
	}
}

func TestBodyWithWrongDigestWithholdsItsEnd(t *testing.T) {
	for _, test := range []struct {
		name, value string
		isValid     bool
	}{
		{"Content-Md5", "JfnnlDI7RTiF9RgfG2JNCw==", true},
		{"Content-Md5", "AfnnlDI7RTiF9RgfG2JNCw==", false},
		{"X-Amz-Checksum-Crc32", "y/Q5Jg==", true},
		{"X-Amz-Checksum-Crc32", "A/Q5Jg==", false},
	} {
		header := http.Header{test.name: {test.value}}
		body := &requestBody{source: strings.NewReader("123456789"), allowedSizes: auth.SizeRange{Max: 9}}
		require.NoError(t, body.parseContentMD5(header))
		require.NoError(t, body.parseChecksumHeaders(header))
		_, err := io.ReadAll(body)
		require.Equal(t, test.isValid, err == nil, test)
	}
}

func selectRange(text string, size int64) (selection, error) {
	version := &catalog.Version{}
	version.Size = size
	return selectBytes(&request{Request: &http.Request{Header: http.Header{"Range": {text}}}, writer: httptest.NewRecorder()}, version, "")
}

func TestRanges(t *testing.T) {
	for text, expected := range map[string]selection{
		"bytes=2-4":     {offset: 2, length: 3, isPartial: true},
		"bytes=2-":      {offset: 2, length: 8, isPartial: true},
		"bytes=9-99":    {offset: 9, length: 1, isPartial: true},
		"bytes=-3":      {offset: 7, length: 3, isPartial: true},
		"bytes=-30":     {length: 10, isPartial: true},
		"bytes=4-2":     {length: 10},
		"bytes=0-1,3-4": {length: 10},
		"bytes=-":       {length: 10},
		"bytes=10-":     {},
		"bytes=-0":      {},
	} {
		actual, err := selectRange(text, 10)
		require.Equal(t, expected, actual, text)
		require.Equal(t, expected.length == 0, err != nil, text)
	}
}

func FuzzHeaderValues(f *testing.F) {
	for _, seed := range []string{"bytes=1-2", "bytes=-9", "/bucket/a%20b?versionId=null", "a=1&b=%C3%BC"} {
		f.Add(seed, uint32(5))
	}
	f.Fuzz(func(t *testing.T, text string, size uint32) {
		if selected, err := selectRange(text, int64(size)); err == nil {
			require.True(t, selected.offset >= 0 && selected.length >= 0 && selected.offset+selected.length <= int64(size), selected)
		}
		if source, err := parseCopySource(text); err == nil {
			require.True(t, source.bucketName != "" && source.key != "" && len(source.key) <= maxKeyBytes)
		}
		if tags, err := parseTaggingHeader(text); err == nil {
			converted, err := convertTags(newTagsXML(tags), maxObjectTags)
			require.NoError(t, err)
			require.Equal(t, tags, converted)
		}
	})
}

// FuzzBatchDocuments checks that every failure to parse a document is the client's error.
func FuzzBatchDocuments(f *testing.F) {
	f.Add([]byte("<Delete><Quiet>true</Quiet><Object><Key>a</Key><VersionId>null</VersionId><Size>1</Size></Object></Delete>"))
	f.Add([]byte("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ChecksumCRC32>y/Q5Jg==</ChecksumCRC32></Part></CompleteMultipartUpload>"))
	f.Fuzz(func(t *testing.T, content []byte) {
		requireClientError := func(_ any, err error) {
			if err != nil {
				require.Equal(t, http.StatusBadRequest, translateError(err).status)
			}
		}
		var deletes deleteXML
		var complete completeXML
		requireClientError(nil, decodeXML(content, "Delete", &deletes))
		requireClientError(nil, decodeXML(content, "CompleteMultipartUpload", &complete))
		for _, entry := range deletes.Object {
			_, converted, err := convertDeleteEntry(&clustermap.Bucket{}, &entry)
			requireClientError(converted, err)
		}
		for _, part := range complete.Part {
			requireClientError(convertCompletedPart(&part))
		}
	})
}
