package console

import (
	"errors"
	"fmt"
	"mime"
	"net/http"
	"net/url"
	"path"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// presignedLifetime covers the start of a request through a node whose clock differs. A download that has started continues.
const presignedLifetime = time.Minute

// s3Request is an S3 request of the object browser.
type s3Request struct {
	method, bucket, key string
	query               url.Values
}

// parseS3Request accepts only the operations that the page offers, so that a stolen
// token can neither write an object nor delete a version that has data.
func parseS3Request(arguments url.Values) (s3Request, error) {
	parsed := s3Request{http.MethodGet, arguments.Get("bucket"), "", url.Values{}}
	copyArguments := func(names ...string) {
		for _, name := range names {
			if value := arguments.Get(name); value != "" {
				parsed.query.Set(name, value)
			}
		}
	}
	operation := arguments.Get("operation")
	switch operation {
	case "ListBuckets":
		parsed.bucket = ""
		copyArguments("continuation-token", "max-buckets")
		return parsed, nil
	case "ListObjectsV2":
		parsed.query = url.Values{"list-type": {"2"}, "encoding-type": {"url"}}
		copyArguments("prefix", "delimiter", "max-keys", "continuation-token")
	case "ListObjectVersions":
		parsed.query = url.Values{"versions": {""}, "encoding-type": {"url"}}
		copyArguments("prefix", "delimiter", "max-keys", "key-marker", "version-id-marker")
	case "GetObject":
		parsed.key = arguments.Get("key")
		parsed.query.Set("response-content-type", "application/octet-stream")
		parsed.query.Set("response-content-disposition", mime.FormatMediaType("attachment", map[string]string{"filename": path.Base(parsed.key)}))
		parsed.query.Set("response-content-encoding", "identity")    // The browser must save the stored bytes, and not decode them.
		if copyArguments("versionId"); arguments.Get("etag") != "" { // A null version can be replaced after the page has checked it.
			parsed.query.Set(auth.IfMatchParameter, arguments.Get("etag"))
		}
	case "DeleteMarker":
		// The key's set tests the condition when it applies the delete, and only a marker meets it.
		parsed.method, parsed.key = http.MethodDelete, arguments.Get("key")
		parsed.query.Set("if-none-match", "*")
		if copyArguments("versionId"); !parsed.query.Has("versionId") {
			return parsed, errors.New("DeleteMarker requires a versionId")
		}
	default:
		return parsed, fmt.Errorf("operation %.64q is not one of the object browser", operation)
	}
	if !clustermap.IsValidBucketName(parsed.bucket) {
		return parsed, fmt.Errorf("no bucket can be named %.64q", parsed.bucket)
	}
	if parsed.key == "" && (operation == "GetObject" || operation == "DeleteMarker") { // the request would name the bucket
		return parsed, fmt.Errorf("%s requires a key", operation)
	}
	return parsed, nil
}

// servePresign returns the method and the relative URL of an S3 request that is signed with the session's key.
func (c *console) servePresign(writer http.ResponseWriter, request *http.Request) {
	key := c.requireConfirmedSession(writer, request)
	if key == nil {
		return
	}
	parsed, err := parseS3Request(request.URL.Query())
	if err != nil {
		http.Error(writer, "Invalid request: "+err.Error()+".", http.StatusBadRequest)
		return
	}
	target := parsed.bucket
	if parsed.key != "" {
		target += "/" + parsed.key
	}
	// The slashes are escaped too, because a browser would remove the segments "." and ".." of a key.
	address := &url.URL{Path: "/" + target, RawPath: "/" + url.PathEscape(target), RawQuery: parsed.query.Encode()}
	auth.NewSigner(key.ID, key.Secret, "us-east-1").Presign(&http.Request{Method: parsed.method, Host: request.Host, URL: address}, presignedLifetime, c.Now())
	writeJSON(writer, map[string]string{"method": parsed.method, "url": address.RequestURI()})
}
