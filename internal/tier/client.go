// Package tier stores version bodies in a remote S3 bucket.
package tier

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const defaultRegion = "us-east-1"

// ErrUnknownTier means that the settings have no tier with the requested name.
var ErrUnknownTier = errors.New("tier is not configured")

// ErrObjectLost means that a tier has answered that an object is missing or shorter than its version.
var ErrObjectLost = errors.New("remote object is missing or truncated")

// Registry returns the client of each tier in a node's settings.
type Registry struct {
	view       clustermap.View
	httpClient *http.Client

	mutex   sync.Mutex
	clients map[string]*Client
}

// NewRegistry returns a Registry. A nil transport selects the real network.
func NewRegistry(view clustermap.View, transport http.RoundTripper) *Registry {
	return &Registry{view: view, httpClient: newHTTPClient(transport), clients: map[string]*Client{}}
}

// GetClient returns the client of the named tier.
func (r *Registry) GetClient(name string) (*Client, error) {
	config := r.view.GetSettings().Tiers[name]
	if config == nil {
		r.view.RequestRefresh()
		return nil, fmt.Errorf("%w: %q", ErrUnknownTier, name)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if client := r.clients[name]; client == nil || client.config != *config {
		r.clients[name] = newClient(*config, r.httpClient)
	}
	return r.clients[name], nil
}

// Close closes the idle connections to all tiers.
func (r *Registry) Close() { r.httpClient.CloseIdleConnections() }

// Client accesses the objects of one tier. Object names exclude the tier's prefix.
type Client struct {
	config    clustermap.Tier
	s3        *s3.Client
	partBytes int64
}

// newClient takes all options from config, never from the environment or a metadata service.
func newClient(config clustermap.Tier, httpClient *http.Client) *Client {
	options := s3.Options{
		BaseEndpoint: aws.String(config.Endpoint),
		Region:       config.Region,
		Credentials:  credentials.NewStaticCredentialsProvider(config.AccessKey, config.SecretKey, ""),
		HTTPClient:   httpClient,
		UsePathStyle: true,
		// Not every S3 implementation has checksums; Upload reads the object back instead.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if options.Region == "" {
		options.Region = defaultRegion
	}
	return &Client{config: config, s3: s3.New(options), partBytes: minPartBytes}
}

// Open streams length bytes of an object from offset.
func (c *Client) Open(ctx context.Context, object string, offset, length int64) (io.ReadCloser, error) {
	if length == 0 {
		return http.NoBody, nil
	}
	output, err := c.s3.GetObject(ctx, &s3.GetObjectInput{
		Bucket: &c.config.Bucket, Key: c.formatKey(object),
		Range: aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
	})
	if hasCode(err, "NoSuchKey") || hasCode(err, "InvalidRange") {
		return nil, fmt.Errorf("%w: %w", ErrObjectLost, c.wrapError("read", object, err))
	}
	if err != nil {
		return nil, c.wrapError("read", object, err)
	}
	if output.ContentLength != nil && *output.ContentLength != length {
		err := fmt.Errorf("response has %d bytes, expected %d at offset %d", *output.ContentLength, length, offset)
		return nil, fmt.Errorf("%w: %w", ErrObjectLost, c.wrapError("read", object, errors.Join(err, output.Body.Close())))
	}
	return output.Body, nil
}

func (c *Client) formatKey(object string) *string {
	if prefix := strings.Trim(c.config.Prefix, "/"); prefix != "" {
		object = prefix + "/" + object
	}
	return &object
}

// wrapError keeps only the text of err, without the credentials, which some
// S3 implementations echo in their error messages.
func (c *Client) wrapError(action, object string, err error) error {
	if err == nil {
		return nil
	}
	text := err.Error()
	for _, credential := range []string{c.config.SecretKey, c.config.AccessKey} {
		if credential != "" {
			text = strings.ReplaceAll(text, credential, "[redacted]")
		}
	}
	return fmt.Errorf("tier %s: %s %s/%s: %s", c.config.Name, action, c.config.Bucket, *c.formatKey(object), text)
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

func hasCode(err error, code string) bool {
	apiError, ok := errors.AsType[smithy.APIError](err)
	return ok && apiError.ErrorCode() == code
}
