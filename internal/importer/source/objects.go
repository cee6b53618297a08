package source

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Object is an entry of ListObjectsV2.
type Object struct {
	Key          string
	ETag         string // without quotes
	Size         int64
	LastModified time.Time
}

// ObjectPage is one page of the keys whose current version is no marker.
type ObjectPage struct {
	Objects   []Object // in any order
	NextToken string   // empty on the last page
}

type objectListingDocument struct {
	XMLName               xml.Name `xml:"ListBucketResult"`
	IsTruncated           bool
	EncodingType          string
	NextContinuationToken string
	Contents              []Object
}

// hasCompleteVersionListing is false for an unknown Server header, which may be that of a proxy in front of SeaweedFS.
func hasCompleteVersionListing(server string) bool {
	return server == "AmazonS3" || server == "poolstore" || strings.HasPrefix(server, "MinIO")
}

// ListObjects returns the page of ListObjectsV2 at token, which is empty for the first. Stores implement it
// apart from the version listing, so it can reveal keys that the latter skips. The result is
// empty if the source does not implement the request.
func (c *Client) ListObjects(ctx context.Context, token string) (page ObjectPage, err error) {
	r := &request{method: http.MethodGet, query: url.Values{"list-type": {"2"}, "encoding-type": {"url"}}}
	if r.returnsRefusal = token == ""; token != "" {
		r.query.Set("continuation-token", token)
	}
	var document objectListingDocument
	err = c.call(ctx, r, func(response *http.Response) error {
		document = objectListingDocument{}
		content, err := readBody(response, maxDocumentBytes)
		if err == nil && xml.Unmarshal(content, &document) != nil {
			return &statusError{status: response.StatusCode, Message: "with no ListBucketResult document"}
		}
		return err
	})
	switch {
	case r.returnsRefusal && getStatusError(err).status == http.StatusNotImplemented:
		return ObjectPage{}, nil
	case err != nil:
		return ObjectPage{}, fmt.Errorf("send ListObjectsV2: %w", err)
	case !document.IsTruncated:
	case document.NextContinuationToken == "":
		err = errors.New("the source's object listing is truncated and has no NextContinuationToken")
	case document.NextContinuationToken == token:
		err = fmt.Errorf("the source's object listing does not advance past token %q", token)
	default:
		page.NextToken = document.NextContinuationToken
	}
	page.Objects = document.Contents
	for index := 0; index < len(page.Objects) && err == nil; index++ {
		object := &page.Objects[index]
		if object.ETag = strings.Trim(object.ETag, `"`); document.EncodingType == "url" {
			object.Key, err = url.QueryUnescape(object.Key)
		}
	}
	return page, err
}
