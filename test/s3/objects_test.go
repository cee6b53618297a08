package s3_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"mime/multipart"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
)

func TestAnyLegalKeyWorks(t *testing.T) {
	f := newFixture(t)
	keys := []string{"a", "a/", "a//b", "/a", ".", "..", "a/../b", " ", "a+b", "%2F", "?#&=;", "<&>\"'", "a\r\n\tb", "ü/日本", strings.Repeat("k", 1024)}
	var entries []types.ObjectIdentifier
	for _, key := range keys {
		f.requireSuccess(f.putText(key, key))
		entries = append(entries, types.ObjectIdentifier{Key: &key})
	}
	require.Equal(t, slices.Sorted(slices.Values(keys)), f.listKeys())
	for _, key := range keys {
		source := string(auth.AppendEscapedPath(nil, *bucket+"/"+key))
		f.requireSuccess(f.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: bucket, Key: new("copy"), CopySource: &source}))
		for _, name := range []string{key, "copy"} {
			content, _ := f.readObject(s3.GetObjectInput{Key: &name})
			require.Equal(t, key, content)
		}
	}
	f.requireSuccess(f.DeleteObjects(t.Context(), &s3.DeleteObjectsInput{Bucket: bucket, Delete: &types.Delete{Objects: entries}}))
	require.Equal(t, []string{"copy"}, f.listKeys())
}

func TestVirtualHostedRequests(t *testing.T) {
	f := newFixture(t)
	transport := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != "videos.localhost:80" {
			return nil, fmt.Errorf("request to %s is not virtual-hosted", address)
		}
		return new(net.Dialer).DialContext(ctx, network, f.cluster.Nodes[0].Endpoint)
	}}
	keys := []string{"_poolstore/metrics", "a/b"}
	for _, key := range keys {
		f.requireSuccess(f.putText(key, key, func(options *s3.Options) {
			options.BaseEndpoint, options.UsePathStyle, options.HTTPClient = new("http://localhost"), false, &http.Client{Transport: transport}
		}))
	}
	require.Equal(t, keys, f.listKeys())
}

func TestNullVersionsAndMarkers(t *testing.T) {
	f, key := newFixture(t), new("key")
	f.requireSuccess(f.putText(*key, "unversioned"))
	f.setVersioning(types.BucketVersioningStatusEnabled)
	marker, err := f.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	require.True(t, *marker.DeleteMarker)
	require.Equal(t, "NoSuchKey", getErrorCode(f.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key})))
	require.Equal(t, "MethodNotAllowed", getErrorCode(f.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key, VersionId: marker.VersionId})))
	require.Equal(t, "BucketNotEmpty", getErrorCode(f.DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: bucket})))
	content, _ := f.readObject(s3.GetObjectInput{Key: key, VersionId: new("null"), Range: new("bytes=2-8")})
	require.Equal(t, "version", content)

	f.setVersioning(types.BucketVersioningStatusSuspended)
	f.requireSuccess(f.putText(*key, "suspended"))
	listing, err := f.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: bucket})
	require.NoError(t, err)
	require.Len(t, listing.Versions, 1)
	require.Equal(t, "null", *listing.Versions[0].VersionId)
	require.True(t, *listing.Versions[0].IsLatest)
	require.Equal(t, marker.VersionId, listing.DeleteMarkers[0].VersionId)
	require.Equal(t, "NotModified", getErrorCode(f.GetObject(t.Context(), &s3.GetObjectInput{Bucket: bucket, Key: key, IfNoneMatch: listing.Versions[0].ETag})))
}

// newRawPut returns a signed PUT of the key "key". Its length is unknown unless body is a *strings.Reader.
func (f *fixture) newRawPut(body io.Reader, payloadHash string, header http.Header) *http.Request {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPut, f.cluster.Nodes[0].GetURL()+"/videos/key", body)
	require.NoError(f.t, err)
	request.Header = header
	auth.NewSigner(f.cluster.AccessKey, f.cluster.SecretKey, "us-east-1").Sign(request, payloadHash, time.Now())
	return request
}

// sendRequest returns the status line and the body of the response.
func (f *fixture) sendRequest(request *http.Request) string {
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	require.NoError(f.t, response.Body.Close())
	return response.Status + string(body)
}

// bodySizes covers the paths for empty, small, medium and large bodies.
var bodySizes = []int{0, 1000, 1 << 20, 9 << 20}

func TestCorruptedBodyStoresNothing(t *testing.T) {
	f := newFixture(t)
	for _, size := range bodySizes {
		for _, test := range []struct {
			payloadHash, expectedCode string
			header                    http.Header
		}{
			{auth.HashPayload([]byte("other")), "XAmzContentSHA256Mismatch", http.Header{}},
			{auth.UnsignedPayload, "BadDigest", http.Header{"Content-Md5": {"JfnnlDI7RTiF9RgfG2JNCw=="}}},
			{auth.UnsignedPayload, "BadDigest", http.Header{"X-Amz-Checksum-Crc32": {"y/Q5Jg=="}}},
		} {
			request := f.newRawPut(strings.NewReader(strings.Repeat("a", size)), test.payloadHash, test.header)
			require.Contains(t, f.sendRequest(request), test.expectedCode, "%d bytes", size)
		}
	}
	require.Empty(t, f.listKeys())
}

func TestBodiesOfUnknownLength(t *testing.T) {
	f := newFixture(t)
	form, err := s3.NewPresignClient(f.Client).PresignPostObject(t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: new("form")})
	require.NoError(t, err)
	for _, size := range bodySizes {
		expected := strings.Repeat("a", size)
		require.Equal(t, "200 OK", f.sendRequest(f.newRawPut(io.MultiReader(strings.NewReader(expected)), auth.HashPayload([]byte(expected)), http.Header{})))

		var body bytes.Buffer
		writer := multipart.NewWriter(&body)
		for name, value := range form.Values {
			require.NoError(t, writer.WriteField(name, value))
		}
		require.NoError(t, writer.WriteField("file", expected))
		require.NoError(t, writer.Close())
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, form.URL, &body)
		require.NoError(t, err)
		request.Header.Set("Content-Type", writer.FormDataContentType())
		require.Equal(t, "204 No Content", f.sendRequest(request))

		for _, key := range []string{"key", "form"} {
			content, _ := f.readObject(s3.GetObjectInput{Key: &key})
			require.True(t, expected == content, "%s of %d bytes", key, size)
		}
	}
}

func TestMultipartChecksums(t *testing.T) {
	f, key := newFixture(t), new("key")
	bodies := []string{strings.Repeat("a", 5<<20), "tail"}
	for algorithm, checksumType := range map[types.ChecksumAlgorithm]types.ChecksumType{
		types.ChecksumAlgorithmCrc32:     types.ChecksumTypeFullObject,
		types.ChecksumAlgorithmCrc32c:    types.ChecksumTypeComposite,
		types.ChecksumAlgorithmCrc64nvme: types.ChecksumTypeFullObject,
		types.ChecksumAlgorithmSha1:      types.ChecksumTypeComposite,
		types.ChecksumAlgorithmSha256:    types.ChecksumTypeComposite,
		types.ChecksumAlgorithmSha512:    types.ChecksumTypeComposite,
	} {
		upload, err := f.CreateMultipartUpload(t.Context(),
			&s3.CreateMultipartUploadInput{Bucket: bucket, Key: key, ChecksumAlgorithm: algorithm, ChecksumType: checksumType})
		require.NoError(t, err)
		var parts []types.CompletedPart
		for index, body := range bodies {
			number := new(int32(index + 1))
			part, err := f.UploadPart(t.Context(), &s3.UploadPartInput{
				Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: strings.NewReader(body), ChecksumAlgorithm: algorithm,
			})
			require.NoError(t, err)
			parts = append(parts, types.CompletedPart{PartNumber: number, ETag: part.ETag, ChecksumSHA256: part.ChecksumSHA256})
		}
		f.requireSuccess(f.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{
			Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
		}))
		// The SDK compares the checksums of a full object and of a part with the bytes that it reads.
		content, output := f.readObject(s3.GetObjectInput{Key: key})
		require.True(t, strings.Join(bodies, "") == content, algorithm)
		require.Equal(t, checksumType, output.ChecksumType)
		content, output = f.readObject(s3.GetObjectInput{Key: key, PartNumber: new(int32(2))})
		require.Equal(t, bodies[1], content)
		validation, _ := s3.GetChecksumValidationMetadata(output.ResultMetadata)
		require.Equal(t, []string{string(algorithm)}, validation.AlgorithmsUsed)
	}
}
