package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// pingTimeout covers a lost SYN packet and a TLS handshake. A ping waits for neither a set nor a disk.
	pingTimeout = 3 * time.Second
	// pingHedgeDelay is how long one endpoint may be silent before the next is tried as well.
	pingHedgeDelay = 200 * time.Millisecond
	// failoverTimeout is how long a call keeps trying after its first failure.
	failoverTimeout = 15 * time.Second
	// searchTimeout is how long a request that is certainly not executed tries further endpoints.
	searchTimeout = 3 * time.Second
	retryInterval = 250 * time.Millisecond
	signingRegion = "us-east-1"
)

// ClientConfig configures a Client.
type ClientConfig struct {
	// Endpoints are the URLs of nodes. A bare host:port means http.
	Endpoints            []string
	AccessKey, SecretKey string
	HTTPClient           *http.Client // may be nil
}

// Client calls the admin API, failing over between endpoints. It is safe for concurrent use.
type Client struct {
	config    ClientConfig
	endpoints []string
	signer    *auth.Signer
	preferred atomic.Int64 // index of the endpoint to try first
	// lastChange is set once a request may have changed something. It has the ID of the last applied operation, or "".
	lastChange atomic.Pointer[string]
}

// NewClient validates config and returns a client. It opens no connection.
func NewClient(config ClientConfig) (*Client, error) {
	config.HTTPClient = cmp.Or(config.HTTPClient, http.DefaultClient)
	c := &Client{config: config, signer: auth.NewSigner(config.AccessKey, config.SecretKey, signingRegion)}
	for _, endpoint := range config.Endpoints {
		text := strings.TrimSpace(endpoint)
		if text == "" {
			continue
		}
		if !strings.Contains(text, "://") {
			text = "http://" + text
		}
		parsed, err := url.Parse(text)
		if err != nil || parsed.Host == "" || strings.Trim(parsed.Path, "/") != "" || parsed.Scheme != "http" &&
			parsed.Scheme != "https" {
			return nil, fmt.Errorf("endpoint %q is invalid: use http://HOST:PORT or https://HOST:PORT", endpoint)
		}
		c.endpoints = append(c.endpoints, parsed.Scheme+"://"+parsed.Host)
	}
	if len(c.endpoints) == 0 {
		return nil, errors.New("no endpoint is configured")
	}
	return c, nil
}

// callRoute sends a request that changes something.
func callRoute[Reply any](ctx context.Context, c *Client, signer *auth.Signer, route string, request any) (Reply, error) {
	reply, mayBeExecuted, failure := sendUntilAnswered[Reply](ctx, c, signer, route, request)
	if failure == nil {
		c.lastChange.CompareAndSwap(nil, new(""))
		return reply, nil
	}
	// The last answer says nothing about an earlier attempt, whose effect may be the reason for a refusal.
	if mayBeExecuted && failure.Code != CodeOutcomeUnknown {
		failure.Code, failure.Message = CodeOutcomeUnknown, "an attempt without a reply may have taken effect, and its repetition got: "+failure.Message
	}
	return reply, failure
}

// ClassifyIncomplete returns the error of a command that has used c, and has ended with err. If it has changed
// something, and was then interrupted or lost access to the cluster, that is no refusal.
func (c *Client) ClassifyIncomplete(ctx context.Context, err error) error {
	failure, isFailure := errors.AsType[*Error](err)
	isCutOff := isFailure && (failure.Code == CodeUnavailable || failure.Code == CodeNotJoined || failure.Code == CodeAccessDenied)
	if id := c.lastChange.Load(); err != nil && id != nil && (isCutOff || !isFailure && ctx.Err() != nil) {
		return &Error{Code: CodeOutcomeUnknown, OperationID: *id, Message: "the command was accepted, but its end was not seen: " + err.Error()}
	}
	return err
}

// sendUntilAnswered sends an idempotent request until a node gives a definite answer. While
// the request is certainly not executed, each endpoint gets at most one attempt. Once it may
// have been, the client keeps asking, to learn the outcome.
func sendUntilAnswered[Reply any](
	ctx context.Context, c *Client, signer *auth.Signer, route string, request any,
) (reply Reply, mayBeExecuted bool, _ *Error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, false, &Error{Code: CodeInvalidRequest, Message: err.Error()}
	}
	var deadline time.Time
	startTime := time.Now()
	for attemptCount := 1; ; attemptCount++ {
		index, failure := c.findEndpoint(ctx)
		isExhausted := failure != nil || attemptCount >= len(c.endpoints) || attemptCount > 1 &&
			time.Since(startTime) > searchTimeout
		if failure == nil {
			if failure = c.sendRequest(ctx, signer, c.endpoints[index], route, body, &reply); failure == nil {
				c.preferred.Store(int64(index))
				return reply, true, nil
			}
			c.preferred.Store(int64(index + 1))
		}
		// An override has no operation ID, and a second one can give up further writes.
		if !failure.isTransient() || (route == routeRecover || route == routeResume) && failure.Code == CodeOutcomeUnknown {
			return reply, mayBeExecuted, failure
		}
		if attemptCount == 1 {
			deadline = time.Now().Add(failoverTimeout)
		}
		mayBeExecuted = mayBeExecuted || failure.Code == CodeOutcomeUnknown
		if isExhausted && !mayBeExecuted || time.Now().After(deadline) || isExhausted &&
			wait.Sleep(ctx, retryInterval) != nil {
			return reply, mayBeExecuted, failure
		}
	}
}

// queryRoute is callRoute for a request that changes nothing, and so has no outcome to be unknown.
func queryRoute[Reply any](ctx context.Context, c *Client, route string, request any) (Reply, error) {
	return querySignedRoute[Reply](ctx, c, c.signer, route, request)
}

func querySignedRoute[Reply any](ctx context.Context, c *Client, signer *auth.Signer, route string, request any) (Reply, error) {
	reply, _, failure := sendUntilAnswered[Reply](ctx, c, signer, route, request)
	if failure == nil {
		return reply, nil
	} else if failure.Code == CodeOutcomeUnknown {
		failure.Code = CodeUnavailable
	}
	return reply, failure
}

// findEndpoint returns the first endpoint that answers. A command is never sent to
// a paused node, which would execute it at some later time.
func (c *Client) findEndpoint(ctx context.Context) (int, *Error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type pingResult struct {
		index int
		err   error
	}
	results, first := make(chan pingResult, len(c.endpoints)), int(c.preferred.Load())
	var firstErr error
	for startedCount, failedCount := 0, 0; failedCount < len(c.endpoints); {
		if startedCount < len(c.endpoints) {
			index := (first + startedCount) % len(c.endpoints)
			go func() { results <- pingResult{index, c.pingEndpoint(ctx, c.endpoints[index])} }()
			startedCount++
		}
		select {
		case result := <-results:
			if result.err == nil {
				return result.index, nil
			}
			firstErr, failedCount = cmp.Or(firstErr, result.err), failedCount+1
		case <-time.After(pingHedgeDelay):
		}
	}
	return 0, &Error{Code: CodeUnavailable, Message: fmt.Sprintf("no endpoint answers (%d tried; %v); "+
		"check POOLSTORE_ENDPOINT and that the servers run", len(c.endpoints), firstErr)}
}

// pingEndpoint succeeds on any HTTP response. The request is unsigned, so the server refuses it at no cost.
func (c *Client) pingEndpoint(ctx context.Context, endpoint string) error {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodHead, endpoint+PathPrefix, nil)
	if err != nil {
		return err
	}
	response, err := c.config.HTTPClient.Do(request)
	if err != nil {
		return fmt.Errorf("%s: %w", endpoint, cmp.Or(errors.Unwrap(err), err))
	}
	return response.Body.Close()
}

// sendRequest has no timeout, because commands differ widely in duration. It gives
// up when the endpoint stops answering pings.
func (c *Client) sendRequest(
	ctx context.Context, signer *auth.Signer, endpoint, route string, body []byte, reply any,
) *Error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for wait.Sleep(ctx, time.Second) == nil {
			if c.pingEndpoint(ctx, endpoint) != nil {
				cancel()
			}
		}
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, endpoint+versionedPrefix+route,
		bytes.NewReader(body))
	if err != nil {
		return &Error{Code: CodeInvalidRequest, Message: err.Error()}
	}
	request.Header.Set("Content-Type", "application/json")
	signer.Sign(request, auth.HashPayload(body), time.Now())
	response, err := c.config.HTTPClient.Do(request)
	if err == nil {
		body, err = io.ReadAll(response.Body)
		err = errors.Join(err, response.Body.Close())
	}
	if err != nil {
		return &Error{Code: CodeOutcomeUnknown,
			Message: fmt.Sprintf("no reply from %s: %v", endpoint, cmp.Or(errors.Unwrap(err), err))}
	}
	return decodeResponse(endpoint, response, body, reply)
}

func decodeResponse(endpoint string, response *http.Response, body []byte, reply any) *Error {
	if response.StatusCode == http.StatusOK && json.Unmarshal(body, reply) == nil {
		return nil
	}
	if failure := (&Error{}); json.Unmarshal(body, failure) == nil && failure.Code != "" {
		return failure
	}
	failure := &Error{Code: CodeUnavailable, Message: fmt.Sprintf("%s answered %q, which is not a reply of the "+
		"poolstore admin API", endpoint, response.Status)}
	if response.StatusCode >= http.StatusInternalServerError {
		failure.Code = CodeOutcomeUnknown // a proxy may have lost the node's reply
	}
	return failure
}
