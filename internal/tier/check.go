package tier

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/minio/crc64nvme"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const checkDirectory = "access-check"

// Check writes, reads and deletes a small object, whole and in parts, and reads a missing one, to prove that config gives the needed access.
// It calls whileStored, unless that is nil, with the name of the small object.
func Check(ctx context.Context, config clustermap.Tier, whileStored func(object string)) error {
	return useTemporaryClient(ctx, config, func(ctx context.Context, client *Client) error {
		return client.checkAccess(ctx, whileStored)
	})
}

func (c *Client) checkAccess(ctx context.Context, whileStored func(object string)) error {
	data := []byte("poolstore access check")
	object := c.NewObjectName(checkDirectory, int64(len(data)))
	uploadErr := c.Upload(ctx, object, newBytesSource(data))
	if uploadErr == nil { // Upload has read the whole object, and this reads a range.
		uploadErr = c.CheckObject(ctx, object, int64(len(data)))
	}
	if uploadErr == nil && whileStored != nil {
		whileStored(object)
	}
	deleteErr := c.Delete(ctx, object)
	if uploadErr != nil {
		return uploadErr
	}
	if deleteErr != nil {
		return deleteErr
	}
	if err := c.Probe(ctx, checkDirectory); err != nil {
		return err
	}
	return c.checkMultipartAccess(ctx, newBytesSource(data))
}

// checkMultipartAccess completes one upload, and finds and aborts another.
func (c *Client) checkMultipartAccess(ctx context.Context, source Source) error {
	object := c.NewObjectName(checkDirectory, c.partBytes+1)
	key := c.formatKey(object)
	if err := c.uploadParts(ctx, key, source); errors.Is(err, errNoMultipart) {
		return nil // Upload then sends each object in one request.
	} else if err != nil {
		return errors.Join(c.wrapError("write", object, err), c.Delete(ctx, object))
	}
	upload, err := c.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &c.config.Bucket, Key: key}, retryOnlyThrottling)
	if deleteErr := errors.Join(c.wrapError("abort uploads of", object, c.abortUploads(ctx, key)), c.Delete(ctx, object)); deleteErr != nil && err == nil {
		// The check fails either way. These two requests name no bucket, so they may still remove what it has written.
		_, _ = c.s3.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &c.config.Bucket, Key: key, UploadId: upload.UploadId})
		_, _ = c.s3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &c.config.Bucket, Key: key})
		return fmt.Errorf("%w; the tier must list and abort multipart uploads, and its URL must not hold the bucket's name", deleteErr)
	}
	return c.wrapError("write", object, err)
}

// LacksObject reports whether the tier answers that it has no object of that name.
func LacksObject(ctx context.Context, config clustermap.Tier, object string) bool {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return IsDamaged(useTemporaryClient(ctx, config, func(ctx context.Context, client *Client) error { return client.CheckObject(ctx, object, 1) }))
}

// HasObjects reports whether the tier holds any object of a cluster.
func HasObjects(ctx context.Context, config clustermap.Tier, clusterID string) (hasObjects bool, _ error) {
	err := useTemporaryClient(ctx, config, func(ctx context.Context, client *Client) error {
		output, err := client.s3.ListObjectsV2(ctx, &s3.ListObjectsV2Input{
			Bucket: &config.Bucket, Prefix: client.formatKey(clusterID + "/"), MaxKeys: aws.Int32(1),
		})
		hasObjects = err == nil && len(output.Contents) > 0
		return client.wrapError("list", clusterID+"/", err)
	})
	return hasObjects, err
}

func useTemporaryClient(ctx context.Context, config clustermap.Tier, use func(context.Context, *Client) error) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	client := newClient(config, nil)
	defer client.httpClient.CloseIdleConnections()
	return use(ctx, client)
}

func newBytesSource(data []byte) Source {
	open := func(offset, length int64) (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(data[offset : offset+length])), nil
	}
	return Source{Size: int64(len(data)), CRC: crc64nvme.Checksum(data), Open: open}
}
