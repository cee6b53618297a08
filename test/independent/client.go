package main

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

const (
	requestTimeout  = 20 * time.Second
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

// client is an S3 client that records every operation and retries only a write that was refused as overtaken.
type client struct {
	endpoints   atomic.Pointer[[]string] // replaced when nodes are evicted or added
	credentials aws.Credentials
	signer      *v4.Signer
	transport   *http.Transport
	recorder    *recorder
	isReplica   bool
	// requestGate makes the recorded requests wait while it is locked.
	requestGate sync.RWMutex
}

func newClient(endpoints []string, accessKey, secretKey string, recorder *recorder) *client {
	c := &client{
		credentials: aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey},
		signer:      v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }),
		transport:   &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true},
		recorder:    recorder,
	}
	c.endpoints.Store(&endpoints)
	return c
}

// getEndpoint returns the endpoint at index modulo the current number of endpoints.
func (c *client) getEndpoint(index int) string {
	endpoints := *c.endpoints.Load()
	return endpoints[index%len(endpoints)]
}

func (c *client) chooseEndpoint() string { return c.getEndpoint(rand.Int()) }

type request struct {
	method string
	path   string
	query  url.Values
	header http.Header
	body   []byte
	result any // receives the XML of a successful reply, unless nil
}

// sendRequest sends r to o.Endpoint and stores the status, the error and the version headers in o.
// It returns the reply's headers and as much of its body as arrived.
func (c *client) sendRequest(o *operation, r request) (http.Header, []byte) {
	c.requestGate.RLock()
	defer c.requestGate.RUnlock()
	o.IsReplica = c.isReplica
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	var isConnected atomic.Bool
	var sendDuration atomic.Int64
	signingTime := getTime()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn:      func(httptrace.GotConnInfo) { isConnected.Store(true) },
		WroteRequest: func(httptrace.WroteRequestInfo) { sendDuration.Store(getTime() - signingTime) },
	})
	response, err := c.signAndSend(ctx, o.Endpoint, r)
	o.SendDuration = sendDuration.Load()
	if err != nil {
		o.Status, o.Error, o.IsUnsent = 0, describeError(err), !isConnected.Load()
		return nil, nil
	}
	body, err := io.ReadAll(response.Body)
	err = errors.Join(err, response.Body.Close())
	o.Status = response.StatusCode
	o.Received = version{
		ID:       response.Header.Get("X-Amz-Version-Id"),
		IsMarker: response.Header.Get("X-Amz-Delete-Marker") == "true",
		ETag:     strings.Trim(response.Header.Get("ETag"), `"`),
	}
	var failure struct {
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}
	switch {
	case err != nil && o.Kind == kindGet && o.isSuccess(): // the received prefix is still checked
		o.Error = "truncated body: " + describeError(err)
	case err != nil:
		o.Status, o.Error = 0, describeError(err)
	case (!o.isSuccess() || o.Kind == kindMultipart || o.Kind == kindCopy) && xml.Unmarshal(body, &failure) == nil:
		if o.isSuccess() { // CompleteMultipartUpload and CopyObject may report an error after status 200
			o.Status = http.StatusInternalServerError
		}
		if o.Error = failure.Code; o.isUnknown() {
			o.Message = failure.Message
		}
	case o.isSuccess() && r.result != nil:
		if err := xml.Unmarshal(body, r.result); err != nil {
			o.Error = "malformed reply: " + err.Error()
		}
	}
	return response.Header, body
}

func (c *client) signAndSend(ctx context.Context, endpoint string, r request) (*http.Response, error) {
	target := url.URL{Path: "/" + r.path, RawPath: "/" + escapePath(r.path), RawQuery: r.query.Encode()}
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, endpoint+target.String(), bytes.NewReader(r.body))
	if err != nil {
		return nil, err
	}
	if r.header != nil {
		httpRequest.Header = r.header.Clone()
	}
	httpRequest.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	if err := c.signer.SignHTTP(ctx, c.credentials, httpRequest, unsignedPayload, "s3", "us-east-1", time.Now()); err != nil {
		return nil, err
	}
	return c.transport.RoundTrip(httpRequest)
}

// describeError omits addresses, so that equal causes have equal text.
func describeError(err error) string {
	if networkError, ok := errors.AsType[*net.OpError](err); ok {
		return describeError(networkError.Err)
	}
	return err.Error()
}
