// Package tier stores version bodies in a remote S3 bucket.
package tier

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const defaultRegion = "us-east-1"

// The errors that a retry of the same request does not cure.
var (
	// ErrObjectLost means that a tier has answered that an object is missing or shorter than its version.
	ErrObjectLost = errors.New("remote object is missing or truncated")
	// ErrObjectCorrupt means that an object, or a block of it, does not match its checksum.
	ErrObjectCorrupt = errors.New("remote object does not match its checksum")
	// ErrObjectArchived means that the tier has moved an object to a class that cannot be read directly.
	ErrObjectArchived = errors.New("remote object is archived")
	// ErrAccessDenied means that the tier accepts the credentials and denies them this request.
	ErrAccessDenied = errors.New("remote tier denies access")
)

// IsPermanent reports whether err lasts until an operator changes something at the tier.
func IsPermanent(err error) bool {
	return IsDamaged(err) || errors.Is(err, ErrObjectArchived) || errors.Is(err, ErrAccessDenied)
}

// IsDamaged reports whether err means that the tier no longer has the bytes of an object.
func IsDamaged(err error) bool {
	return errors.Is(err, ErrObjectLost) || errors.Is(err, ErrObjectCorrupt)
}

// Client accesses the objects of one tier. Object names exclude the tier's prefix.
type Client struct {
	config     clustermap.Tier
	s3         *s3.Client
	httpClient *http.Client
	partBytes  int64
	health     health
	versioning atomic.Pointer[versioningState]
}

// newClient takes all options from config, never from the environment or a metadata service.
func newClient(config clustermap.Tier, transport http.RoundTripper) *Client {
	httpClient := NewHTTPClient(transport, config.CACertificates, maxIdleConnections)
	options := s3.Options{
		BaseEndpoint: aws.String(config.GetRedactedEndpoint()),
		Region:       config.Region,
		Credentials:  credentials.NewStaticCredentialsProvider(config.AccessKey, config.SecretKey, ""),
		HTTPClient:   httpClient,
		UsePathStyle: true,
		APIOptions:   []func(*middleware.Stack) error{omitAcceptEncoding},
		// Not every S3 implementation has checksums; Upload reads the object back instead.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if options.Region == "" {
		options.Region = defaultRegion
	}
	return &Client{config: config, s3: s3.New(options), httpClient: httpClient, partBytes: minPartBytes}
}

// IsActiveLocation reports whether config names the objects that the client accesses, with whatever credentials, and is not paused.
// Otherwise what the client has written, deleted or verified may not hold for the store that the tier has from then on.
func (c *Client) IsActiveLocation(config *clustermap.Tier) bool {
	return !config.IsPaused && c.config.Endpoint == config.Endpoint && c.config.Bucket == config.Bucket && c.config.Prefix == config.Prefix
}

// omitAcceptEncoding keeps the SDK from signing a header that Google Cloud Storage and some
// proxies rewrite. The transport does not ask for compression either.
func omitAcceptEncoding(stack *middleware.Stack) error {
	_, err := stack.Finalize.Remove("DisableAcceptEncodingGzip")
	return err
}

// Open streams length bytes of an object's body from offset, which it verifies if the object HasBlockChecksums.
func (c *Client) Open(ctx context.Context, object string, offset, length int64) (io.ReadCloser, error) {
	if layout, hasChecksums := parseBlockLayout(object); hasChecksums && length > 0 {
		return c.openBlocks(ctx, layout, offset, length)
	}
	return c.openRange(ctx, object, offset, length)
}

func (c *Client) openRange(ctx context.Context, object string, offset, length int64) (io.ReadCloser, error) {
	if length == 0 {
		return http.NoBody, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	var output *s3.GetObjectOutput
	var body *bufio.Reader
	err := c.health.awaitResponse(ctx, cancel, func() (err error) {
		output, err = c.s3.GetObject(ctx, &s3.GetObjectInput{
			Bucket: &c.config.Bucket, Key: c.formatKey(object),
			Range: aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
		})
		if err == nil {
			body = bufio.NewReader(output.Body)
			_, _ = body.Peek(1) // Headers alone are no response. The caller's first read repeats an error.
		}
		return err
	})
	if err == nil {
		err = checkRange(output, offset, length)
	}
	if err == nil {
		return responseBody{body, output.Body, cancel}, nil
	}
	cancel()
	if output != nil {
		err = errors.Join(err, output.Body.Close())
	}
	return nil, c.wrapError("read", object, err)
}

// checkRange fails unless output has length bytes from offset. HTTP allows a server to answer a range with the whole object.
func checkRange(output *s3.GetObjectOutput, offset, length int64) error {
	contentRange := aws.ToString(output.ContentRange)
	isWholeObjectAcceptable := offset == 0 && aws.ToInt64(output.ContentLength) <= length
	if !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)) && (contentRange != "" || !isWholeObjectAcceptable) {
		return fmt.Errorf("response has Content-Range %q, expected the range from offset %d", contentRange, offset)
	}
	if output.ContentLength != nil && *output.ContentLength != length {
		return fmt.Errorf("%w: response has %d bytes, expected %d at offset %d", ErrObjectLost, *output.ContentLength, length, offset)
	}
	return nil
}

// responseBody releases the context of its request when it is closed.
type responseBody struct {
	io.Reader
	closer io.Closer
	cancel context.CancelFunc
}

func (b responseBody) Close() error {
	defer b.cancel()
	return b.closer.Close()
}

// CheckObject returns nil if an object with bodyBytes can be read. It fetches the last byte, because the answer
// to a HEAD request has no error code, and is a success for an archived object.
func (c *Client) CheckObject(ctx context.Context, object string, bodyBytes int64) error {
	size := computeObjectBytes(object, bodyBytes)
	body, err := c.openRange(ctx, object, max(size-1, 0), min(size, 1))
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, body)
	return c.wrapError("read", object, errors.Join(err, body.Close()))
}

func (c *Client) formatKey(object string) *string { return new(c.config.FormatObjectKey(object)) }

// requestError holds only the text of a failure and its cause, if that is permanent or ErrUnresponsive.
type requestError struct {
	text  string
	cause error
}

func (e requestError) Error() string { return e.text }
func (e requestError) Unwrap() error { return e.cause }

// wrapError classifies err and removes the credentials, which some S3 implementations echo
// in their error messages. Unless the failure concerns one object, it asks for a probe.
func (c *Client) wrapError(action, object string, err error) error {
	if err == nil {
		return nil
	}
	text := strings.ReplaceAll(err.Error(), "\n", ": ")
	for _, credential := range []string{c.config.SecretKey, c.config.AccessKey} {
		if credential != "" {
			text = strings.ReplaceAll(text, credential, "[redacted]")
		}
	}
	wrapped := requestError{
		text: fmt.Sprintf("tier %s: %s %s/%s: %s", c.config.Name, action, c.config.Bucket, *c.formatKey(object), text),
	}
	switch {
	case errors.Is(err, ErrObjectLost) || hasCode(err, "NoSuchKey") || hasStatus(err, http.StatusRequestedRangeNotSatisfiable):
		wrapped.cause = ErrObjectLost
	case errors.Is(err, ErrObjectCorrupt):
		wrapped.cause = ErrObjectCorrupt
	case hasCode(err, "InvalidObjectState"):
		wrapped.cause = ErrObjectArchived
	case errors.Is(err, ErrUnresponsive):
		wrapped.cause = ErrUnresponsive
		c.health.needsProbe.Store(true)
	case hasCode(err, "AccessDenied"):
		wrapped.cause = ErrAccessDenied
		fallthrough
	default:
		c.health.needsProbe.Store(true)
	}
	return wrapped
}

// streamBody lets a request send a body that cannot be rewound for signing or a retry.
func streamBody(options *s3.Options) {
	options.APIOptions = append(options.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
	options.Retryer = aws.NopRetryer{}
}

// ignoreCode returns nil if err is the S3 error with the given code.
func ignoreCode(err error, code string) error {
	if hasCode(err, code) {
		return nil
	}
	return err
}

func hasStatus(err error, status int) bool {
	responseError, ok := errors.AsType[*smithyhttp.ResponseError](err)
	return ok && responseError.HTTPStatusCode() == status
}

func isNotImplemented(err error) bool {
	return hasStatus(err, http.StatusNotImplemented) || hasStatus(err, http.StatusMethodNotAllowed)
}

func hasCode(err error, code string) bool {
	apiError, ok := errors.AsType[smithy.APIError](err)
	return ok && apiError.ErrorCode() == code
}
