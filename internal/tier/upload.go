package tier

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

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

// errRequestEnded stops the copy of a source to its request.
var errRequestEnded = errors.New("the request has ended")

// Source is a body to upload.
type Source struct {
	Size int64
	CRC  uint64 // CRC64NVME of the whole body
	Open func(offset, length int64) (io.ReadCloser, error)
}

// SourceError is a failure to read the Source of an upload, which says nothing about the tier that receives it.
type SourceError struct{ Cause error }

func (e *SourceError) Error() string { return "read the body: " + e.Cause.Error() }
func (e *SourceError) Unwrap() error { return e.Cause }

// NewObjectName returns a random name for one attempt to upload size bytes.
func (c *Client) NewObjectName(clusterID string, size int64) string {
	return c.addMultipartSuffix(clusterID+"/"+rand.Text(), size)
}

// NewChecksummedObjectName is NewObjectName for an object with block checksums, which needs format version 6.
func (c *Client) NewChecksummedObjectName(clusterID string, size int64) string {
	return c.addMultipartSuffix(fmt.Sprint(clusterID, "/", rand.Text(), checksumMarker, size), size)
}

func (c *Client) addMultipartSuffix(object string, bodyBytes int64) string {
	if computeObjectBytes(object, bodyBytes) > c.partBytes {
		return object + multipartSuffix
	}
	return object
}

// Upload stores source as object, reads the object back and compares its CRC with source.CRC.
func (c *Client) Upload(ctx context.Context, object string, source Source) error {
	sent := source
	if layout, hasChecksums := parseBlockLayout(object); hasChecksums {
		sent = layout.addChecksums(source)
	}
	err := c.sendObject(ctx, c.formatKey(object), sent)
	if sourceErr, ok := errors.AsType[*SourceError](err); ok && ctx.Err() == nil {
		return sourceErr
	} else if err != nil {
		return c.wrapError("write", object, err)
	}
	if err = c.VerifyObject(ctx, object, source.Size, source.CRC); IsDamaged(err) { // Another upload can succeed, so this is not permanent.
		return errors.New(err.Error())
	}
	return err
}

// ReplaceObject is Upload for a name that earlier attempts may have used. It aborts the uploads that they have left open.
func (c *Client) ReplaceObject(ctx context.Context, object string, source Source) error {
	if err := c.abortUploadsOf(ctx, object); err != nil {
		return err
	}
	return c.Upload(ctx, object, source)
}

// VerifyObject reads the whole body of an object and compares its CRC64NVME with crc.
// It continues an interrupted response for as long as each request makes progress.
func (c *Client) VerifyObject(ctx context.Context, object string, bodyBytes int64, crc uint64) error {
	digest := crc64nvme.New()
	for offset := int64(0); offset < bodyBytes; {
		body, err := c.Open(ctx, object, offset, bodyBytes-offset)
		if err != nil {
			return err
		}
		count, err := io.Copy(digest, body)
		if err = errors.Join(err, body.Close()); count == 0 || IsDamaged(err) {
			return c.wrapError("verify", object, cmp.Or(err, io.ErrUnexpectedEOF))
		}
		offset += count
	}
	if digest.Sum64() != crc {
		return c.wrapError("verify", object, fmt.Errorf("%w: read back %d bytes with CRC %016x, expected CRC %016x",
			ErrObjectCorrupt, bodyBytes, digest.Sum64(), crc))
	}
	return nil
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
		return &SourceError{err}
	}
	reader, writer := io.Pipe()
	closeResult := make(chan error, 1)
	go func() {
		_, err := io.Copy(writer, body)
		writer.CloseWithError(err)
		if err != nil && !errors.Is(err, errRequestEnded) {
			closeResult <- &SourceError{errors.Join(err, body.Close())}
		} else {
			closeResult <- body.Close()
		}
	}()
	// The SDK would send a bare *io.PipeReader without its Content-Length.
	err = send(struct{ io.Reader }{reader})
	reader.CloseWithError(errRequestEnded)
	return errors.Join(err, <-closeResult)
}
