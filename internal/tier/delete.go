package tier

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// Delete frees all storage of an object: its unfinished uploads and, in a versioned
// bucket, all its versions. It succeeds if the object does not exist.
func (c *Client) Delete(ctx context.Context, object string) error {
	key := c.formatKey(object)
	if err := c.abortUploadsOf(ctx, object); err != nil {
		return err
	}
	output, err := c.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &c.config.Bucket, Key: key})
	err = ignoreCode(err, "NoSuchKey") // An earlier attempt may have left versions.
	hasVersions := err == nil && output != nil && aws.ToBool(output.DeleteMarker)
	if err == nil && !hasVersions { // MinIO does not report the marker that it adds while versioning is suspended.
		hasVersions, err = c.hasDeleteMarker(ctx, key)
	}
	if err == nil && !hasVersions {
		hasVersions, err = c.isVersioningEnabled(ctx)
	}
	if hasVersions {
		err = c.deleteVersions(ctx, key)
	}
	return c.wrapError("delete", object, ignoreCode(err, "NoSuchKey"))
}

// hasDeleteMarker fails only if another attempt may succeed, so that a store which refuses HEAD stays usable.
func (c *Client) hasDeleteMarker(ctx context.Context, key *string) (bool, error) {
	_, err := c.s3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &c.config.Bucket, Key: key})
	if failure, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		hasMarker := failure.Response.Header.Get("X-Amz-Delete-Marker") == "true"
		if hasMarker || isFinalRefusal(err) {
			return hasMarker, nil
		}
	}
	return false, err
}

// isFinalRefusal reports whether err is a response that a retry would get again.
func isFinalRefusal(err error) bool {
	failure, ok := errors.AsType[*smithyhttp.ResponseError](err)
	if !ok {
		return false
	}
	status := failure.HTTPStatusCode()
	return status/100 == 4 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests || status == http.StatusNotImplemented
}

// versioningState is a store's answer to GetBucketVersioning.
type versioningState struct {
	isEnabled bool
	readTime  time.Time
}

// isVersioningEnabled finds the stores that keep a deleted version without a marker. One that refuses to tell counts as unversioned.
func (c *Client) isVersioningEnabled(ctx context.Context) (bool, error) {
	if state := c.versioning.Load(); state != nil && time.Since(state.readTime) < versioningCacheDuration {
		return state.isEnabled, nil
	}
	output, err := c.s3.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &c.config.Bucket})
	// A store that lacks the request can also answer 200 with a document that does not parse.
	if err != nil && !isFinalRefusal(err) && !hasStatus(err, http.StatusOK) {
		return false, err
	}
	state := &versioningState{err == nil && output.Status == types.BucketVersioningStatusEnabled, time.Now()}
	c.versioning.Store(state)
	return state.isEnabled, nil
}

// listingCursor holds the markers of a listing's page. The SDK's paginators would request the same page for ever.
type listingCursor struct{ key, id string }

func (c *listingCursor) advanceTo(keyMarker, idMarker *string) error {
	next := listingCursor{aws.ToString(keyMarker), aws.ToString(idMarker)}
	if next == *c {
		return fmt.Errorf("the listing is truncated, but does not advance past key marker %q", c.key)
	}
	*c = next
	return nil
}

func (c *Client) abortUploadsOf(ctx context.Context, object string) error {
	if !strings.HasSuffix(object, multipartSuffix) {
		return nil
	}
	if err := c.abortUploads(ctx, c.formatKey(object)); !isNotImplemented(err) {
		return c.wrapError("abort uploads of", object, err)
	}
	return nil
}

func (c *Client) abortUploads(ctx context.Context, key *string) error {
	pages := s3.NewListMultipartUploadsPaginator(c.s3, &s3.ListMultipartUploadsInput{Bucket: &c.config.Bucket, Prefix: key})
	for cursor := (listingCursor{}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err == nil && pages.HasMorePages() {
			err = cursor.advanceTo(page.NextKeyMarker, page.NextUploadIdMarker)
		}
		if err != nil {
			return err
		}
		for _, upload := range page.Uploads {
			_, err := c.s3.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &c.config.Bucket, Key: key, UploadId: upload.UploadId})
			if err = ignoreCode(err, "NoSuchUpload"); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *Client) deleteVersions(ctx context.Context, key *string) error {
	var versionIDs []*string
	pages := s3.NewListObjectVersionsPaginator(c.s3, &s3.ListObjectVersionsInput{Bucket: &c.config.Bucket, Prefix: key})
	for cursor := (listingCursor{}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err == nil && pages.HasMorePages() {
			err = cursor.advanceTo(page.NextKeyMarker, page.NextVersionIdMarker)
		}
		if err != nil {
			return err
		}
		for _, version := range page.Versions {
			if aws.ToString(version.Key) == *key {
				versionIDs = append(versionIDs, version.VersionId)
			}
		}
		for _, marker := range page.DeleteMarkers {
			if aws.ToString(marker.Key) == *key {
				versionIDs = append(versionIDs, marker.VersionId)
			}
		}
	}
	for _, versionID := range versionIDs {
		if _, err := c.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &c.config.Bucket, Key: key, VersionId: versionID}); err != nil {
			return err
		}
	}
	return nil
}
