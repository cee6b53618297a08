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

// sharedError is a failure that any other key would have had too.
type sharedError struct{ error }

func (e sharedError) Unwrap() error { return e.error }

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
	urls         *peer.URLSelector // of indexes in site.URLs

	mutex sync.Mutex
	open  *messageRequest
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
	c := &siteClient{
		service: s, site: site, transportErr: checkConfidential(site), signer: auth.NewSigner(site.AccessKey, site.SecretKey, "us-east-1"),
		http: tier.NewHTTPClient(s.config.Transport, site.CACertificates, 2*maxStreams),
	}
	c.urls = peer.NewURLSelector(s.ctx, len(site.URLs), c.probeURL)
	return c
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

func (c *siteClient) probeURL(ctx context.Context, index int) {
	body := []byte("{}")                                                                                           // describes no bucket
	_, _ = c.sendToURL(ctx, index, routeDescribe, bytes.NewReader(body), int64(len(body)), auth.HashPayload(body)) // It records the result.
}

// sendToURL sends a request to one node. digest is that of the signed part of body: see PathPrefix.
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
	reply, err := c.readResponse(c.http.Do(request))
	if !isURLFailure(err) {
		c.urls.RecordAnswer(index)
	} else if ctx.Err() == nil { // A caller that gives up says nothing about the URL.
		c.urls.RecordFailure(index)
	}
	return reply, err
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

// tryURLs calls send for up to three URLs, until the site answers at one.
func (c *siteClient) tryURLs(ctx context.Context, send func(index int) error) (err error) {
	for range min(len(c.site.URLs), 3) {
		if err = send(c.urls.SelectURL(ctx)); !isURLFailure(err) || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (c *siteClient) postToURL(ctx context.Context, index int, route string, body []byte) ([]byte, error) {
	ctx, stopWatching := c.urls.WatchRequest(ctx, index)
	defer stopWatching()
	return c.sendToURL(ctx, index, route, bytes.NewReader(body), int64(len(body)), auth.HashPayload(body))
}

func (c *siteClient) postBody(ctx context.Context, route string, body []byte) (reply []byte, _ error) {
	err := c.tryURLs(ctx, func(index int) (err error) {
		reply, err = c.postToURL(ctx, index, route, body)
		return err
	})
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
		return 0, sharedError{request.err}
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
	body = io.MultiReader(bytes.NewReader(head), body)
	// A stream is not watched, because it can starve the probes of its own URL. The transport ends one that stalls.
	reply, err := c.sendToURL(ctx, c.urls.SelectURL(ctx), routeStream, body, int64(len(head))+size, auth.HashPayload(encoded))
	if err != nil {
		return 0, err
	}
	results, err := decodeResults(reply, 1)
	if err != nil {
		return 0, err
	}
	return results[0].count, results[0].err
}
