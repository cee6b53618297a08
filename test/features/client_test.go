package features_test

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/stretchr/testify/require"
)

// bucketClient sends raw S3 requests for one bucket to one node, without retries, so
// that tests see every header. A target is an escaped key with an optional query.
type bucketClient struct {
	t           *testing.T
	url         string
	credentials aws.Credentials
}

type response struct {
	status int // 0 after a transport error, whose text is in body
	header http.Header
	body   string
}

func (r response) getVersionID() string { return r.header.Get("X-Amz-Version-Id") }

// openStream sends a request. headers have the form "Name: value".
func (c bucketClient) openStream(method, target string, body io.Reader, size int64, headers ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.url+"/"+target, body)
	if err != nil {
		return nil, err
	}
	request.ContentLength = size
	for _, header := range append(headers, "X-Amz-Content-Sha256: UNSIGNED-PAYLOAD", "Accept-Encoding: identity") {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	signer := v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true })
	if err := signer.SignHTTP(c.t.Context(), c.credentials, request, "UNSIGNED-PAYLOAD", "s3", "us-east-1", time.Now()); err != nil {
		return nil, err
	}
	return http.DefaultClient.Do(request)
}

// sendRequest may be called by any goroutine.
func (c bucketClient) sendRequest(method, target, body string, headers ...string) response {
	digest := md5.Sum([]byte(body))
	if body != "" {
		headers = append([]string{"Content-MD5: " + base64.StdEncoding.EncodeToString(digest[:])}, headers...)
	}
	return readResponse(c.openStream(method, target, strings.NewReader(body), int64(len(body)), headers...))
}

func readResponse(reply *http.Response, err error) response {
	var body []byte
	if err == nil {
		body, err = io.ReadAll(reply.Body)
		err = errors.Join(err, reply.Body.Close())
	}
	if err != nil {
		return response{body: err.Error()}
	}
	return response{reply.StatusCode, reply.Header, string(body)}
}

func (c bucketClient) requireSuccess(method, target, body string, headers ...string) response {
	c.t.Helper()
	reply := c.sendRequest(method, target, body, headers...)
	require.Equal(c.t, 2, reply.status/100, "%s %s: %d %.500s", method, target, reply.status, reply.body)
	return reply
}

func (c bucketClient) requireStatus(expected int, method, target, body string, headers ...string) {
	c.t.Helper()
	reply := c.sendRequest(method, target, body, headers...)
	require.Equal(c.t, expected, reply.status, "%s %s: %.500s", method, target, reply.body)
}

func (c bucketClient) requireBody(target, expected string, headers ...string) {
	c.t.Helper()
	body := c.requireSuccess("GET", target, "", headers...).body
	require.True(c.t, body == expected, "GET %s returned %d bytes %.40q, expected %d bytes %.40q", target, len(body), body, len(expected), expected)
}

// putVersion returns the target of the new version.
func (c bucketClient) putVersion(key, body string, headers ...string) string {
	c.t.Helper()
	return key + "?versionId=" + cmp.Or(c.requireSuccess("PUT", key, body, headers...).getVersionID(), "null")
}

func (c bucketClient) setVersioning(status string) {
	c.requireSuccess("PUT", "?versioning", "<VersioningConfiguration><Status>"+status+"</Status></VersioningConfiguration>")
}

func (c bucketClient) setLifecycleRule(prefix, actions string) {
	c.requireSuccess("PUT", "?lifecycle", fmt.Sprintf(
		"<LifecycleConfiguration><Rule><ID>rule</ID><Status>Enabled</Status><Filter><Prefix>%s</Prefix></Filter>%s</Rule></LifecycleConfiguration>", prefix, actions))
}

func formatTagging(value string) string {
	return "<Tagging><TagSet><Tag><Key>take</Key><Value>" + value + "</Value></Tag></TagSet></Tagging>"
}

type listedVersion struct {
	Size         int64
	XMLName      xml.Name // Version or DeleteMarker
	Key          string
	ID           string `xml:"VersionId"`
	IsLatest     bool
	StorageClass string
}

func (v listedVersion) getTarget() string { return v.Key + "?versionId=" + v.ID }

func (c bucketClient) listVersions(prefix string, pageSize int) (versions []listedVersion) {
	c.t.Helper()
	for markers := ""; ; {
		var page struct {
			IsTruncated   bool
			NextKey       string          `xml:"NextKeyMarker"`
			NextVersionID string          `xml:"NextVersionIdMarker"`
			Elements      []listedVersion `xml:",any"`
		}
		c.decodeXML(c.requireSuccess("GET", fmt.Sprintf("?versions&prefix=%s&max-keys=%d%s", prefix, pageSize, markers), ""), &page)
		for _, element := range page.Elements {
			if element.Key != "" {
				versions = append(versions, element)
			}
		}
		if !page.IsTruncated {
			return versions
		}
		markers = "&key-marker=" + url.QueryEscape(page.NextKey) + "&version-id-marker=" + page.NextVersionID
	}
}

func (c bucketClient) listTargets(prefix string, pageSize int) (targets []string) {
	c.t.Helper()
	for _, version := range c.listVersions(prefix, pageSize) {
		targets = append(targets, version.getTarget())
	}
	return targets
}

func (c bucketClient) decodeXML(reply response, destination any) {
	require.NoError(c.t, xml.Unmarshal([]byte(reply.body), destination))
}

// upload is an open multipart upload.
type upload struct {
	target string
	etags  []string // by part number, from 1
}

func (c bucketClient) createUpload(key string, headers ...string) *upload {
	var result struct {
		ID string `xml:"UploadId"`
	}
	c.decodeXML(c.requireSuccess("POST", key+"?uploads", "", headers...), &result)
	return &upload{target: key + "?uploadId=" + result.ID}
}

func (c bucketClient) appendParts(open *upload, bodies ...string) *upload {
	for _, body := range bodies {
		reply := c.requireSuccess("PUT", fmt.Sprintf("%s&partNumber=%d", open.target, len(open.etags)+1), body)
		open.etags = append(open.etags, reply.header.Get("ETag"))
	}
	return open
}

func (u *upload) formatCompletion() string {
	var parts bytes.Buffer
	for index, etag := range u.etags {
		fmt.Fprintf(&parts, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, etag)
	}
	return "<CompleteMultipartUpload>" + parts.String() + "</CompleteMultipartUpload>"
}

func (c bucketClient) completeUpload(open *upload) {
	c.t.Helper()
	require.Contains(c.t, c.requireSuccess("POST", open.target, open.formatCompletion()).body, "<CompleteMultipartUploadResult")
}

func newRandomStream(seed int, size int64) io.Reader {
	return io.LimitReader(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}), size)
}

func generateBody(seed, size int) string {
	body, _ := io.ReadAll(newRandomStream(seed, int64(size))) // never fails
	return string(body)
}
