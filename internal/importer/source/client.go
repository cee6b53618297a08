// Package source reads a versioned bucket of another S3 store. It never writes to it.
//
// It does not use the AWS SDK, which returns a listing's markers apart from its versions and so
// loses their order. A request that may succeed later is repeated until its context ends, so a
// slow or failing source stalls its caller. Only an answer about one version is a verdict on it.
package source

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/peer"
	"github.com/poolstore/poolstore/internal/tier"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// The delay between attempts starts below a typical request's duration, and ends at one
	// that spares a throttling source and still notices its recovery soon.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 5 * time.Second
	// versionFailureTimeout is how long one version may fail while the source answers listings.
	// It equals the time after which a move reports a waiting version.
	versionFailureTimeout = 5 * time.Minute
	// doubtfulAttempts take about a second, which outlasts a lock or a drive's reconnection.
	doubtfulAttempts = 5
	// responseTimeout is how long requests may go unanswered before that counts as a problem.
	responseTimeout = 10 * time.Second
	// maxDocumentBytes holds 1,000 listed versions with the longest keys, IDs, metadata and tags.
	maxDocumentBytes = 64 << 20
	maxErrorBytes    = 16 << 10
)

var (
	// ErrUnreadable is the verdict that a version cannot be copied until an operator acts.
	ErrUnreadable = errors.New("the source cannot deliver the version")
	// ErrChanged means that the source no longer has a version as it was listed.
	ErrChanged = errors.New("the source does not have the version as it was listed")
)

// Config configures a Client.
type Config struct {
	clustermap.ImportSource
	ConnectionCount int
	HasOpaqueETags  bool
	// AllowsEncrypted lets OpenBody read a version that the source stores encrypted.
	AllowsEncrypted  bool
	ObjectAttributes clustermap.OperationSupport // of GetObjectAttributes, as InspectBucket has found
	HasObjectLock    bool                        // the bucket has it enabled
	PageVersions     int                         // the size of a listing page; zero is the largest
	// TargetImportID identifies the importing bucket, whose own listings are refused. It may be empty.
	TargetImportID string
	// MaxAttempts, unless zero, ends the retries of a request. It is for commands that an operator waits for.
	MaxAttempts int
	Transport   http.RoundTripper // may be nil
}

// Client reads one bucket. It is safe for concurrent use.
type Client struct {
	config       Config
	addresses    []*url.URL
	urls         *peer.URLSelector // of indexes in addresses
	signer       *auth.Signer
	httpClient   *http.Client
	connections  chan struct{} // has an element for each open response
	cancelProbes context.CancelFunc

	// trailingKinds is nil until a key's times have contradicted its listed order.
	trailingKinds atomic.Pointer[trailingKinds]
	// interleavesMarkers is set once one page has shown that the store does not group its markers.
	interleavesMarkers       atomic.Bool
	listsMarkerBeforeVersion atomic.Bool

	lastFailure  atomic.Pointer[failure]
	pendingCount atomic.Int64 // requests and reads that wait for the source
	lastActivity atomic.Int64 // Unix nanoseconds of the last answer, or of the start of a wait after idleness
}

type failure struct {
	time time.Time
	err  error
}

// NewClient validates config and returns a client. It opens no connection.
func NewClient(config Config) (*Client, error) {
	if len(config.URLs) == 0 || config.Bucket == "" || config.AccessKey == "" || config.SecretKey == "" {
		return nil, errors.New("a source needs a URL, a bucket, an access key and a secret key")
	}
	c := &Client{
		config:      config,
		signer:      auth.NewSigner(config.AccessKey, config.SecretKey, cmp.Or(config.Region, "us-east-1")),
		httpClient:  tier.NewHTTPClient(config.Transport, config.CACertificates, config.ConnectionCount),
		connections: make(chan struct{}, config.ConnectionCount),
	}
	for _, text := range config.URLs {
		address, err := url.Parse(text)
		if err != nil || address.Host == "" || address.User != nil || strings.Trim(address.Path, "/") != "" ||
			address.Scheme != "http" && address.Scheme != "https" {
			return nil, errors.New("a source URL is invalid: use http://HOST:PORT or https://HOST:PORT, without a path")
		}
		c.addresses = append(c.addresses, address)
	}
	probeContext, cancelProbes := context.WithCancel(context.Background())
	c.urls, c.cancelProbes = peer.NewURLSelector(probeContext, len(c.addresses), c.probeURL), cancelProbes
	return c, nil
}

// Close ends the probes and closes the idle connections.
func (c *Client) Close() {
	c.cancelProbes()
	c.httpClient.CloseIdleConnections()
}

// DescribeProblem returns why requests are being repeated or have no answer, or "".
func (c *Client) DescribeProblem() string {
	if last := c.lastFailure.Load(); last != nil && time.Since(last.time) < 2*maxRetryDelay {
		return last.err.Error()
	}
	unansweredTime := time.Since(time.Unix(0, c.lastActivity.Load()))
	if c.pendingCount.Load() > 0 && unansweredTime > responseTimeout {
		return fmt.Sprintf("the source has not answered for %s", unansweredTime.Round(time.Second))
	}
	return ""
}

func (c *Client) beginWait() {
	if c.pendingCount.Add(1) == 1 {
		c.lastActivity.Store(time.Now().UnixNano())
	}
}

func (c *Client) endWait() {
	c.pendingCount.Add(-1)
	c.lastActivity.Store(time.Now().UnixNano())
}

// statusError is an answer with a status of 300 or above, or with another document than the requested one.
type statusError struct {
	status        int
	header        http.Header
	Code, Message string
}

func (e *statusError) Error() string {
	return strings.TrimSpace(fmt.Sprintf("the source answered HTTP %d %s %.200s", e.status, e.Code, e.Message))
}

// isAbsent reports whether the store itself, and no proxy, says that the key or version does not exist.
func (e *statusError) isAbsent() bool {
	return e.status == http.StatusNotFound && (e.Code == "NoSuchKey" || e.Code == "NoSuchVersion")
}

// needsCode reports whether only an error code tells a refused version from throttling or expired
// credentials. The answer to a HEAD request has none, so the request is then repeated as a GET.
func (e *statusError) needsCode() bool {
	return e.status == http.StatusBadRequest || e.status == http.StatusForbidden ||
		e.status == http.StatusServiceUnavailable
}

// throttlingCodes are those that the AWS SDK for Go retries as throttling, with any status.
var throttlingCodes = []string{
	"Throttling", "ThrottlingException", "ThrottledException", "RequestThrottled", "RequestThrottledException",
	"TooManyRequestsException", "ProvisionedThroughputExceededException", "TransactionInProgressException",
	"RequestLimitExceeded", "BandwidthLimitExceeded", "LimitExceededException", "PriorRequestNotComplete", "EC2ThrottledException",
}

func (e *statusError) isThrottled() bool {
	// SlowDownRead is MinIO's code for an object without a read quorum.
	return e.status == http.StatusTooManyRequests || slices.Contains(throttlingCodes, e.Code) ||
		strings.HasPrefix(e.Code, "SlowDown") && e.Code != "SlowDownRead"
}

// isPermanent reports whether the answer concerns the requested resource, and a retry would repeat it.
func (e *statusError) isPermanent() bool {
	switch {
	case e.status == 0 || e.status == http.StatusRequestTimeout || e.isThrottled():
		return false
	case e.status == http.StatusNotImplemented:
		return true
	}
	concernsEveryRequest := []string{
		"RequestTimeout", "InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken", "RequestTimeTooSkewed",
		"RequestTimeoutException", "NoSuchBucket", "InvalidToken", "InvalidTokenId", "TokenRefreshRequired",
	}
	return e.status < http.StatusInternalServerError && !slices.Contains(concernsEveryRequest, e.Code)
}

// getStatusError returns the answer that err wraps, or one with status zero.
func getStatusError(err error) *statusError {
	if answer, isAnswer := errors.AsType[*statusError](err); isAnswer {
		return answer
	}
	return &statusError{}
}

// request is a GET or HEAD request for the bucket or, if key is set, for one of its objects.
type request struct {
	method, key string
	path        string // replaces that of the bucket, unless it is empty
	query       url.Values
	header      http.Header
	// returnsRefusal ends the retries of a request for the bucket at an answer that a retry would repeat.
	returnsRefusal bool
	// isDoubtful makes a version unreadable after doubtfulAttempts, if the last one got a server error.
	isDoubtful bool
}

func newVersionRequest(method, key, versionID string) *request {
	r := &request{method: method, key: key, query: url.Values{}, header: http.Header{}}
	if versionID != "" {
		r.query.Set("versionId", versionID)
	}
	return r
}

// responseBody returns its connection to the client's limit when it is closed.
type responseBody struct {
	io.ReadCloser
	client  *Client
	release sync.Once
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	b.client.beginWait()
	defer b.client.endWait()
	return b.ReadCloser.Read(buffer)
}

func (b *responseBody) Close() error {
	defer b.release.Do(func() { <-b.client.connections })
	return b.ReadCloser.Close()
}

// send makes one attempt. The caller closes the body of the response, and sends no other request until then.
func (c *Client) send(ctx context.Context, r *request) (*http.Response, error) {
	select {
	case c.connections <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	selected := c.urls.SelectURL(ctx)
	address := c.addresses[selected]
	c.beginWait()
	response, err := c.sendTo(ctx, selected, r)
	c.endWait()
	if err != nil {
		<-c.connections
		return nil, fmt.Errorf("no answer from the source at %s: %w", address.Host, err)
	}
	response.Body = &responseBody{ReadCloser: response.Body, client: c}
	if id := c.config.TargetImportID; id != "" && response.Header.Get(clustermap.ImportIDHeader) == id {
		return nil, errors.Join(fmt.Errorf("the source address %s leads to the importing bucket itself", address.Host),
			response.Body.Close())
	}
	if response.StatusCode < http.StatusMultipleChoices {
		return response, nil
	}
	content, err := readBody(response, maxErrorBytes)
	if err != nil {
		return nil, fmt.Errorf("incomplete HTTP %d answer from the source at %s: %w", response.StatusCode, address.Host, err)
	}
	answer := &statusError{status: response.StatusCode, header: response.Header}
	_ = xml.Unmarshal(content, answer) // the answer to a HEAD request, or of a proxy, has no code
	// Some stores echo the credentials in their messages.
	for _, secret := range []string{c.config.SessionToken, c.config.SecretKey, c.config.AccessKey} {
		if secret != "" {
			answer.Message = strings.ReplaceAll(answer.Message, secret, "[redacted]")
		}
	}
	return nil, answer
}

// probeURL sends HeadBucket.
func (c *Client) probeURL(ctx context.Context, index int) {
	if response, err := c.sendTo(ctx, index, &request{method: http.MethodHead}); err == nil {
		_ = response.Body.Close() // it is empty
	}
}

// sendTo signs and sends r, and records whether the URL at index has answered. Any status below 500 counts as an answer.
func (c *Client) sendTo(ctx context.Context, index int, r *request) (*http.Response, error) {
	address := *c.addresses[index]
	if address.Path = cmp.Or(r.path, "/"+c.config.Bucket); r.key != "" {
		address.Path += "/" + r.key
	}
	address.RawPath = string(auth.AppendEscapedPath(nil, address.Path))
	address.RawQuery = strings.ReplaceAll(r.query.Encode(), "+", "%20")
	outgoing := &http.Request{Method: r.method, URL: &address, Host: address.Host, Header: r.header.Clone()}
	if outgoing.Header == nil {
		outgoing.Header = http.Header{}
	}
	if outgoing.Header.Get("Accept-Encoding") == "" { // without the header, HTTP allows any encoding
		outgoing.Header.Set("Accept-Encoding", "identity")
	}
	if c.config.SessionToken != "" {
		outgoing.Header.Set("X-Amz-Security-Token", c.config.SessionToken)
	}
	c.signer.Sign(outgoing, auth.UnsignedPayload, time.Now())
	if id := c.config.TargetImportID; id != "" { // unsigned, because a proxy may remove it
		outgoing.Header.Set(clustermap.ImportIDHeader, id)
	}
	response, err := c.httpClient.Transport.RoundTrip(outgoing.WithContext(ctx))
	if err == nil && response.StatusCode < http.StatusInternalServerError {
		c.urls.RecordAnswer(index)
	} else if err != nil && ctx.Err() == nil {
		c.urls.RecordFailure(index)
	}
	return response, err
}

// decodeDocument reads an XML body and closes it.
func decodeDocument(response *http.Response, maxBytes int64, document any) error {
	content, err := readBody(response, maxBytes)
	if err != nil {
		return err
	}
	return xml.Unmarshal(content, document)
}

func readBody(response *http.Response, maxBytes int64) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(response.Body, maxBytes))
	return content, errors.Join(err, response.Body.Close())
}

// retrier paces the attempts of one request, or of one stream since its last progress.
type retrier struct {
	client       *Client
	isForVersion bool
	backoff      wait.Backoff
	attemptCount int
	startTime    time.Time
	isSourceUp   bool // a listing succeeded just before the last attempt
}

func (c *Client) newRetrier(isForVersion bool) retrier {
	return retrier{client: c, isForVersion: isForVersion, backoff: wait.Backoff{Min: minRetryDelay, Max: maxRetryDelay}}
}

// waitForRetry returns nil when it is time for the attempt after one that failed with cause.
func (r *retrier) waitForRetry(ctx context.Context, cause error) error {
	if r.attemptCount++; r.attemptCount == 1 {
		r.startTime = time.Now()
	}
	answer := getStatusError(cause)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case r.isForVersion && (answer.isPermanent() || r.isSourceUp):
		return fmt.Errorf("%w: %w", ErrUnreadable, cause)
	case r.attemptCount == r.client.config.MaxAttempts:
		return cause
	}
	r.client.lastFailure.Store(&failure{time.Now(), cause})
	if err := r.backoff.Sleep(ctx); err != nil {
		return err
	}
	if r.isForVersion && !answer.isThrottled() && time.Since(r.startTime) > versionFailureTimeout {
		_, err := r.client.sendListing(ctx, newListingRequest(listingQuery{maxVersions: 1}))
		r.isSourceUp = err == nil
	}
	return nil
}

// call repeats a request until handle, which closes the response, accepts an answer.
func (c *Client) call(ctx context.Context, r *request, handle func(*http.Response) error) error {
	for retries := c.newRetrier(r.key != ""); ; {
		response, err := c.send(ctx, r)
		if r.method == http.MethodHead && getStatusError(err).needsCode() {
			response, err = c.send(ctx, &request{method: http.MethodGet, key: r.key, query: r.query, header: r.header})
		}
		if err == nil {
			err = handle(response)
		}
		if err == nil || r.returnsRefusal && getStatusError(err).isPermanent() {
			return err
		}
		if answer := getStatusError(err); r.isDoubtful && retries.attemptCount+1 >= doubtfulAttempts &&
			answer.status >= http.StatusInternalServerError && !answer.isThrottled() {
			return fmt.Errorf("%w: %w", ErrUnreadable, err)
		}
		if err := retries.waitForRetry(ctx, err); err != nil {
			return err
		}
	}
}

// getDocument returns the XML answer to a GET request.
func getDocument[Document any](ctx context.Context, c *Client, r *request) (document Document, err error) {
	err = c.call(ctx, r, func(response *http.Response) error {
		document = *new(Document)
		return decodeDocument(response, maxDocumentBytes, &document)
	})
	return document, err
}

// getHeader returns the headers of the answer to a HEAD request.
func (c *Client) getHeader(ctx context.Context, r *request) (header http.Header, err error) {
	err = c.call(ctx, r, func(response *http.Response) error {
		header = response.Header
		return response.Body.Close()
	})
	return header, err
}
