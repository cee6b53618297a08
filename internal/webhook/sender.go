// Package webhook sends events to their targets, as the JSON documents of Amazon S3.
package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/outbox"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	// maxResponseBytes of a response are read, so that its connection can be used again.
	maxResponseBytes = 64 << 10
	// idleConnectionCount covers the default concurrency of every set that a node can lead.
	idleConnectionCount = 256
)

// eventStatuses are the refusals that one event of a request can cause. Most frameworks answer an exception with 500.
var eventStatuses = []int{
	http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity, http.StatusInternalServerError,
}

// Config configures a Sender.
type Config struct {
	View       settings.View
	Region     string
	Transport  http.RoundTripper     // replaces the network; may be nil
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
}

// Sender implements outbox.Sender for events.
type Sender struct {
	config     Config
	lostEvents prometheus.Counter

	mutex   sync.Mutex
	clients map[string]*client // by target
}

type client struct {
	*http.Client
	caCertificates string
}

// NewSender returns a Sender.
func NewSender(config Config) *Sender {
	config.Region, config.Logger = cmp.Or(config.Region, "us-east-1"), cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	return &Sender{config: config, clients: map[string]*client{}, lostEvents: promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{
		Name: "poolstore_outbox_lost_events_total", Help: "Events that cannot be sent, because every copy of their record was corrupt.",
	})}
}

// Close closes the idle connections.
func (s *Sender) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, c := range s.clients {
		c.CloseIdleConnections()
	}
}

// GetLimits implements outbox.Sender.
func (s *Sender) GetLimits(name string) outbox.Limits {
	if target := settings.Targets.Get(s.config.View.GetSettings(), name); target != nil {
		return outbox.Limits{BatchSize: target.BatchSize, Concurrency: target.Concurrency, IsAtomic: true}
	}
	return outbox.Limits{BatchSize: 1, Concurrency: 1, IsAtomic: true}
}

// IsDropped implements outbox.Sender.
func (s *Sender) IsDropped(stored *catalog.OutboxRecord) bool {
	dropRevision := s.config.View.GetSettings().GetDropRevision(string(stored.Key.OutboxTarget()), stored.Key.Bucket())
	return dropRevision > 0 && catalog.DecodeEventRevision(stored.Payload) < dropRevision
}

// Send implements outbox.Sender. Any status from 200 to 299 acknowledges the request. A redirect is a failure.
func (s *Sender) Send(ctx context.Context, batch *outbox.Batch) error {
	current := s.config.View.GetSettings()
	if err := current.CheckRootKey(); err != nil {
		return err
	}
	target := settings.Targets.Get(current, batch.Target)
	if target == nil {
		return fmt.Errorf("target %s does not exist", batch.Target)
	}
	document := s.encodeDocument(batch.Records)
	if document == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, target.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.URL, bytes.NewReader(document))
	if err != nil {
		return describeError(target, err)
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "poolstore")
	if target.Token != "" {
		request.Header.Set("Authorization", formatAuthorization(target.Token))
	}
	response, err := s.getClient(target).Do(request)
	if err != nil {
		return describeError(target, err)
	}
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // the status is the whole result
	_ = response.Body.Close()
	if response.StatusCode/100 == 2 {
		return nil
	}
	err = fmt.Errorf("%s answered with HTTP status %d", target.GetRedactedURL(), response.StatusCode)
	if slices.Contains(eventStatuses, response.StatusCode) {
		return outbox.RecordError{Err: err}
	}
	return err
}

// formatAuthorization sends a token that names its scheme, such as "Basic dXNlcjpwYXNz", as it is.
func formatAuthorization(token string) string {
	if strings.Contains(token, " ") {
		return token
	}
	return "Bearer " + token
}

// describeError omits the URL's path and query.
func describeError(target *settings.Target, err error) error {
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("%s did not answer within %v", target.GetRedactedURL(), target.Timeout)
	}
	if requestErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = requestErr.Err
	}
	return fmt.Errorf("%s: %w", target.GetRedactedURL(), err)
}

func (s *Sender) getClient(target *settings.Target) *client {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := s.clients[target.Name]
	if c == nil || c.caCertificates != target.CACertificates { // the idle connections of the old one expire
		c = &client{newHTTPClient(s.config.Transport, target.CACertificates), target.CACertificates}
		s.clients[target.Name] = c
	}
	return c
}

func newHTTPClient(transport http.RoundTripper, caCertificates string) *http.Client {
	if transport == nil {
		network := http.DefaultTransport.(*http.Transport).Clone()
		network.MaxIdleConns, network.MaxIdleConnsPerHost = idleConnectionCount, idleConnectionCount
		// After a timeout, HTTP/2 would send the retry over the same dead connection.
		network.Protocols = new(http.Protocols)
		network.Protocols.SetHTTP1(true)
		network.TLSClientConfig = &tls.Config{}
		if caCertificates != "" {
			network.TLSClientConfig.RootCAs = x509.NewCertPool()
			network.TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(caCertificates))
		}
		transport = network
	}
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
}
