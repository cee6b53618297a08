package replication

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/peer"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/tier"
)

// ErrSiteUnavailable marks an error after which another of the site's nodes may succeed.
var ErrSiteUnavailable = errors.New("is unavailable")

// errSiteRefuses marks a reply that the other site would repeat.
var errSiteRefuses = errors.New("refuses")

// otherServerError is an answer from a server that is no node of the site.
type otherServerError struct{ error }

func (e otherServerError) Unwrap() error { return e.error }

// isURLFailure reports whether another URL of the site may succeed after err.
func isURLFailure(err error) bool {
	return errors.Is(err, ErrSiteUnavailable) || errors.As(err, new(otherServerError))
}

// siteClient sends requests to the nodes of one site, in turn. Every request may be repeated.
type siteClient struct {
	service *Service
	site    *settings.Site
	signer  *auth.Signer
	http    *http.Client
	// transportErr says why the site must get no encrypted body, or is nil.
	transportErr error
	urlFailures  peer.Tracker[int] // by index in site.URLs

	mutex     sync.Mutex
	nextIndex int
	open      *messageRequest
}

// messageRequest collects the messages of one request.
type messageRequest struct {
	encoded []byte
	count   int
	timer   *time.Timer
	done    chan struct{}
	results []messageResult
	err     error
}

func (s *Service) newSiteClient(site *settings.Site) *siteClient {
	return &siteClient{
		service: s, site: site, transportErr: checkConfidential(site), signer: auth.NewSigner(site.AccessKey, site.SecretKey, "us-east-1"),
		http: tier.NewHTTPClient(s.config.Transport, site.CACertificates, 2*maxStreams),
	}
}

// getSiteClient returns the client of the site that is the cluster clusterID.
func (s *Service) getSiteClient(clusterID string) (*siteClient, error) {
	current := s.config.Agent.GetSettings()
	if err := current.CheckRootKey(); err != nil {
		return nil, err
	}
	site := current.FindSite(clusterID)
	if site == nil {
		return nil, fmt.Errorf("the other site, cluster %s, is not defined here; run `poolstore site add`", clusterID)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.clients[clusterID]
	if c == nil || c.site != site && !reflect.DeepEqual(c.site, site) { // the idle connections of the old one expire
		c = s.newSiteClient(site)
		s.clients[clusterID] = c
	}
	return c, nil
}

// selectURL returns the index of the next URL that has answered since its last failure, or else that of the next.
func (c *siteClient) selectURL() int {
	if len(c.site.URLs) == 1 {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for range len(c.site.URLs) + 1 {
		index := (c.nextIndex + 1) % len(c.site.URLs)
		if c.nextIndex = index; !c.urlFailures.IsAvoidedUntilProbed(index, failedURLDelay, func() error { return c.probeURL(index) }) {
			break
		}
	}
	return c.nextIndex
}

// probeURL succeeds if a node of the site answers at the URL with index, even with a refusal.
func (c *siteClient) probeURL(index int) error {
	ctx, cancel := context.WithTimeout(c.service.ctx, failedURLDelay)
	defer cancel()
	body := []byte("{}") // describes no bucket
	if _, err := c.sendToURL(ctx, index, routeDescribe, bytes.NewReader(body), int64(len(body)), auth.HashPayload(body)); isURLFailure(err) {
		return err
	}
	return nil
}

// sendRequest sends a request to one node. digest is that of the signed part of body: see PathPrefix.
func (c *siteClient) sendRequest(ctx context.Context, route string, body io.Reader, size int64, digest string) ([]byte, error) {
	index, startTime := c.selectURL(), time.Now()
	reply, err := c.sendToURL(ctx, index, route, body, size, digest)
	// A caller that gives up early says nothing about the URL. One whose timeout is below the transport's still finds a silent node.
	if isURLFailure(err) && (ctx.Err() == nil || time.Since(startTime) >= failedURLDelay) {
		c.urlFailures.RecordFailure(index, failedURLDelay)
	}
	return reply, err
}

func (c *siteClient) sendToURL(ctx context.Context, index int, route string, body io.Reader, size int64, digest string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.site.URLs[index]+PathPrefix+route, body)
	if err != nil {
		return nil, err
	}
	request.ContentLength = size
	request.Header.Set(clusterHeader, c.site.ClusterID)
	if route == routeStream {
		request.Header.Set(messageDigestHeader, digest)
		digest = auth.UnsignedPayload
	}
	c.signer.Sign(request, digest, c.service.config.Now())
	return c.readResponse(c.http.Do(request))
}

func (c *siteClient) readResponse(response *http.Response, err error) ([]byte, error) {
	var reply []byte
	if err == nil {
		reply, err = io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
		err = errors.Join(err, response.Body.Close())
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("site %s %w: %w", c.site.Name, ErrSiteUnavailable, err)
	case response.StatusCode >= http.StatusInternalServerError:
		return nil, fmt.Errorf("site %s %w: HTTP status %d: %.300q", c.site.Name, ErrSiteUnavailable, response.StatusCode, bytes.TrimSpace(reply))
	case response.Header.Get(clusterHeader) == "":
		return nil, otherServerError{fmt.Errorf("site %s answers with HTTP status %d, but not as a poolstore with format version 5", c.site.Name, response.StatusCode)}
	case response.StatusCode != http.StatusOK:
		err = fmt.Errorf("site %s %w: %.1000s", c.site.Name, errSiteRefuses, bytes.TrimSpace(reply))
		if c.site.ClusterID != "" && response.Header.Get(clusterHeader) != c.site.ClusterID {
			err = otherServerError{err}
		}
		return nil, err
	}
	return reply, nil
}

// postBody is sendRequest that tries up to three nodes.
func (c *siteClient) postBody(ctx context.Context, route string, body []byte) (reply []byte, err error) {
	digest := auth.HashPayload(body)
	for range min(len(c.site.URLs), 3) {
		if reply, err = c.sendRequest(ctx, route, bytes.NewReader(body), int64(len(body)), digest); !isURLFailure(err) || ctx.Err() != nil {
			break
		}
	}
	return reply, err
}

func callSite[Reply any](ctx context.Context, c *siteClient, route string, request any) (reply Reply, err error) {
	body, err := json.Marshal(request)
	if err == nil {
		body, err = c.postBody(ctx, route, body)
	}
	if err == nil {
		err = json.Unmarshal(body, &reply)
	}
	return reply, err
}

// exchangeMessage sends m in one request with the other messages of the next requestDelay.
func (c *siteClient) exchangeMessage(ctx context.Context, m *message) (int, error) {
	c.mutex.Lock()
	if c.open == nil {
		created := &messageRequest{done: make(chan struct{})}
		c.open, created.timer = created, time.AfterFunc(requestDelay, func() { c.sendMessages(created) })
	}
	request, index := c.open, c.open.count
	request.encoded, request.count = m.appendTo(request.encoded), index+1
	if request.count == maxRequestMessages || len(request.encoded) >= requestBytes {
		if c.open = nil; request.timer.Stop() {
			request.timer.Reset(0)
		}
	}
	c.mutex.Unlock()
	select {
	case <-request.done:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	if request.err != nil {
		return 0, request.err
	}
	return request.results[index].count, request.results[index].err
}

func (c *siteClient) sendMessages(request *messageRequest) {
	c.mutex.Lock()
	if c.open == request {
		c.open = nil
	}
	c.mutex.Unlock()
	c.service.startTask(func() {
		defer close(request.done)
		reply, err := c.postBody(c.service.ctx, routeMessages, request.encoded)
		if request.err = err; err == nil {
			request.results, request.err = decodeResults(reply, request.count)
		}
	})
}

// streamMessage sends m, which has no body, followed by size bytes of body.
func (c *siteClient) streamMessage(ctx context.Context, m *message, body io.Reader, size int64) (int, error) {
	encoded := m.appendTo(nil)
	head := append(codec.AppendUint32(nil, uint32(len(encoded))), encoded...)
	reply, err := c.sendRequest(ctx, routeStream, io.MultiReader(bytes.NewReader(head), body), int64(len(head))+size, auth.HashPayload(encoded))
	if err != nil {
		return 0, err
	}
	results, err := decodeResults(reply, 1)
	if err != nil {
		return 0, err
	}
	return results[0].count, results[0].err
}
