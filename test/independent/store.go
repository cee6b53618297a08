package main

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// reply is a complete S3 response.
type reply struct {
	status int
	code   string // the S3 error code
	header http.Header
	body   []byte
}

// exchange sends r to a random endpoint without recording it, and decodes a successful reply into r.result.
func (c *client) exchange(r request) (reply, error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	response, err := c.signAndSend(ctx, c.chooseEndpoint(), r)
	if err != nil {
		return reply{}, err
	}
	body, err := io.ReadAll(response.Body)
	result := reply{status: response.StatusCode, header: response.Header, body: body}
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return result, err
	}
	var failure struct{ Code string }
	if result.status/100 != 2 && xml.Unmarshal(body, &failure) == nil {
		result.code = failure.Code
	}
	if result.status/100 == 2 && r.result != nil {
		err = xml.Unmarshal(body, r.result)
	}
	return result, err
}

// requireSuccess is exchange with an error for any status but 2xx.
func (c *client) requireSuccess(r request) (reply, error) {
	result, err := c.exchange(r)
	if err == nil && result.status/100 != 2 {
		err = fmt.Errorf("status %d: %.300s", result.status, result.body)
	}
	if err != nil {
		return result, fmt.Errorf("%s %q?%s: %w", r.method, r.path, r.query.Encode(), err)
	}
	return result, nil
}

// buildVersionRequest addresses one version, or a subresource of it such as "tagging". A document is sent as the body.
func buildVersionRequest(method, path, versionID, subresource, document string) request {
	r := request{method: method, path: path, query: url.Values{}, header: http.Header{}, body: []byte(document)}
	if versionID != "" {
		r.query.Set("versionId", versionID)
	}
	if subresource != "" {
		r.query.Set(subresource, "")
	}
	if document != "" {
		r.header = buildMD5Header(r.body)
	}
	return r
}

// escapePath encodes every byte that Signature Version 4 requires to be encoded.
func escapePath(path string) string {
	return strings.NewReplacer("%2F", "/", "+", "%20").Replace(url.QueryEscape(path))
}

// listedVersion is a Version or DeleteMarker element of ListObjectVersions.
type listedVersion struct {
	XMLName      xml.Name
	Key, ETag    string
	VersionID    string `xml:"VersionId"`
	StorageClass string
	Size         int64
	IsLatest     bool
	LastModified time.Time
}

func (v listedVersion) isMarker() bool { return v.XMLName.Local == "DeleteMarker" }

type versionPage struct {
	IsTruncated         bool
	NextKeyMarker       string
	NextVersionIDMarker string          `xml:"NextVersionIdMarker"`
	Elements            []listedVersion `xml:",any"`
}

// listVersions returns the versions and markers under prefix, in the store's order. Keys may have any bytes.
func (c *client) listVersions(bucket, prefix string, pageSize int) (versions []listedVersion, err error) {
	query := url.Values{"versions": {""}, "encoding-type": {"url"}, "prefix": {prefix}, "max-keys": {fmt.Sprint(pageSize)}}
	for {
		var page versionPage
		if _, err := c.requireSuccess(request{method: http.MethodGet, path: bucket, query: query, result: &page}); err != nil {
			return nil, err
		}
		for _, element := range page.Elements {
			if element.Key, err = url.QueryUnescape(element.Key); err != nil {
				return nil, err
			}
			if element.Key != "" {
				versions = append(versions, element)
			}
		}
		keyMarker, err := url.QueryUnescape(page.NextKeyMarker)
		if err != nil || !page.IsTruncated {
			return versions, err
		}
		query.Set("key-marker", keyMarker)
		query.Set("version-id-marker", page.NextVersionIDMarker)
	}
}

// createLockedBucket creates a bucket with Object Lock, and therefore with versioning.
func (c *client) createLockedBucket(bucket string) error {
	_, err := c.requireSuccess(request{method: http.MethodPut, path: bucket, header: http.Header{"X-Amz-Bucket-Object-Lock-Enabled": {"true"}}})
	return err
}

func formatTagging(value string) string {
	return "<Tagging><TagSet><Tag><Key>tag</Key><Value>" + value + "</Value></Tag></TagSet></Tagging>"
}

func formatRetention(mode string, until time.Time) string {
	return fmt.Sprintf("<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>", mode, until.UTC().Format(time.RFC3339))
}

func formatLegalHold(isOn bool) string {
	return "<LegalHold><Status>" + map[bool]string{true: "ON", false: "OFF"}[isOn] + "</Status></LegalHold>"
}
