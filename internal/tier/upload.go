package tier

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/minio/crc64nvme"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/wait"
)

// multipartSuffix tells Delete that an interrupted upload may have left parts.
const multipartSuffix = ".multipart"

// errNoMultipart means that the store does not know CreateMultipartUpload.
var errNoMultipart = errors.New("the store has no multipart uploads")

// Source is a body to upload.
type Source struct {
	Size int64
	CRC  uint64 // CRC64NVME of the whole body
	Open func(offset, length int64) (io.ReadCloser, error)
}

// NewObjectName returns a random name for one attempt to upload size bytes.
func (c *Client) NewObjectName(clusterID string, size int64) string {
	name := clusterID + "/" + rand.Text()
	if size > c.partBytes {
		name += multipartSuffix
	}
	return name
}

// Upload stores source as object, reads the object back and compares its CRC with source.CRC.
func (c *Client) Upload(ctx context.Context, object string, source Source) error {
	if err := c.sendObject(ctx, c.formatKey(object), source); err != nil {
		return c.wrapError("write", object, err)
	}
	body, err := c.Open(ctx, object, 0, source.Size)
	if err != nil {
		return err
	}
	digest := crc64nvme.New()
	size, err := io.Copy(digest, body)
	if err == nil && (size != source.Size || digest.Sum64() != source.CRC) {
		err = fmt.Errorf("read back %d bytes with CRC %016x, expected %d bytes with CRC %016x",
			size, digest.Sum64(), source.Size, source.CRC)
	}
	return c.wrapError("verify", object, errors.Join(err, body.Close()))
}

func (c *Client) sendObject(ctx context.Context, key *string, source Source) error {
	if source.Size > c.partBytes {
		if err := c.uploadParts(ctx, key, source); !errors.Is(err, errNoMultipart) {
			return err
		}
	}
	return c.uploadWhole(ctx, key, source)
}

// uploadWhole makes one attempt: a failed one could arrive after a second had succeeded and
// the object was deleted, and would leak it. The caller abandons the name instead.
func (c *Client) uploadWhole(ctx context.Context, key *string, source Source) error {
	return source.sendRange(0, source.Size, func(body io.Reader) error {
		_, err := c.s3.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &c.config.Bucket, Key: key, Body: body, ContentLength: &source.Size,
			StorageClass: types.StorageClass(c.config.StorageClass),
		}, streamBody)
		return err
	})
}

// uploadParts leaves a failed upload open; Delete aborts it.
func (c *Client) uploadParts(ctx context.Context, key *string, source Source) error {
	upload, err := c.s3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: &c.config.Bucket, Key: key, StorageClass: types.StorageClass(c.config.StorageClass),
	}, retryOnlyThrottling)
	if isNotImplemented(err) || hasCode(err, "NoSuchKey") {
		return errNoMultipart
	} else if err != nil {
		return err
	}
	partBytes := max(c.partBytes, source.Size/maxPartCount+1)
	parts := make([]types.CompletedPart, (source.Size+partBytes-1)/partBytes)
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(partConcurrency)
	for index := 0; index < len(parts) && groupCtx.Err() == nil; index++ {
		offset := int64(index) * partBytes
		length, number := min(partBytes, source.Size-offset), aws.Int32(int32(index+1))
		group.Go(func() error {
			return retryPart(groupCtx, func() error {
				return source.sendRange(offset, length, func(body io.Reader) error {
					output, err := c.s3.UploadPart(groupCtx, &s3.UploadPartInput{
						Bucket: &c.config.Bucket, Key: key, UploadId: upload.UploadId,
						PartNumber: number, Body: body, ContentLength: &length,
					}, streamBody)
					if err == nil {
						parts[index] = types.CompletedPart{PartNumber: number, ETag: output.ETag}
					}
					return err
				})
			})
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	_, err = c.s3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: &c.config.Bucket, Key: key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	return err
}

// retryOnlyThrottling is for a request that is not idempotent. After any other failure, the tier may have
// created an upload, which would stay open beside the one that a retry creates and completes.
func retryOnlyThrottling(options *s3.Options) {
	options.Retryer = retry.NewStandard(func(standard *retry.StandardOptions) {
		standard.Retryables = []retry.IsErrorRetryable{retry.RetryableErrorCode{Codes: retry.DefaultThrottleErrorCodes}}
	})
}

// retryPart repeats uploadPart after the errors that the SDK would retry if it could rewind the body.
func retryPart(ctx context.Context, uploadPart func() error) error {
	backoff := wait.Backoff{Min: minPartRetryDelay, Max: maxPartRetryDelay}
	for attempt := 1; ; attempt++ {
		err := uploadPart()
		isRetryable := err != nil && retry.IsErrorRetryables(retry.DefaultRetryables).IsErrorRetryable(err).Bool()
		if !isRetryable || attempt == maxPartAttempts || backoff.Sleep(ctx) != nil {
			return err
		}
	}
}

// sendRange passes a range of the source to send. The pipe isolates the source's
// reader from net/http, which may still read a request body after the response.
func (s Source) sendRange(offset, length int64, send func(io.Reader) error) error {
	if length == 0 {
		return send(bytes.NewReader(nil))
	}
	body, err := s.Open(offset, length)
	if err != nil {
		return err
	}
	reader, writer := io.Pipe()
	closeResult := make(chan error, 1)
	go func() {
		_, err := io.Copy(writer, body)
		writer.CloseWithError(err)
		closeResult <- body.Close()
	}()
	// The SDK would send a bare *io.PipeReader without its Content-Length.
	err = send(struct{ io.Reader }{reader})
	reader.CloseWithError(http.ErrBodyReadAfterClose)
	return errors.Join(err, <-closeResult)
}
