// Package webhooktest has a receiver of events for tests.
package webhooktest

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/webhook"
)

// Responder returns the HTTP status for a request's messages. It may block until the request's context ends.
type Responder func(request *http.Request, messages []webhook.Message) int

// Receiver records the events that it acknowledges, by the path of their URL. The zero value acknowledges all.
type Receiver struct {
	mutex        sync.Mutex
	responders   map[string]Responder
	messages     map[string][]webhook.Message
	requestCount int
}

// Refuse is a Responder for a receiver that is down.
func Refuse(*http.Request, []webhook.Message) int { return http.StatusServiceUnavailable }

// Hang is a Responder for a receiver that never answers.
func Hang(request *http.Request, _ []webhook.Message) int {
	<-request.Context().Done()
	return http.StatusGatewayTimeout
}

// SetResponder decides the later requests to path. With nil, all are acknowledged.
func (r *Receiver) SetResponder(path string, respond Responder) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.responders == nil {
		r.responders = map[string]Responder{}
	}
	r.responders[path] = respond
}

// ListMessages returns the acknowledged events of path, in the order of their arrival.
func (r *Receiver) ListMessages(path string) []webhook.Message {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.messages[path])
}

// CountRequests returns the number of requests to all paths.
func (r *Receiver) CountRequests() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.requestCount
}

// ServeHTTP implements http.Handler.
func (r *Receiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var document webhook.Document
	if err := json.NewDecoder(request.Body).Decode(&document); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	r.mutex.Lock()
	r.requestCount++
	respond := r.responders[request.URL.Path]
	r.mutex.Unlock()
	if respond != nil {
		if status := respond(request, document.Records); status/100 != 2 {
			writer.WriteHeader(status)
			return
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.messages == nil {
		r.messages = map[string][]webhook.Message{}
	}
	r.messages[request.URL.Path] = append(r.messages[request.URL.Path], document.Records...)
}

// RoundTrip implements http.RoundTripper, without a network.
func (r *Receiver) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if r.ServeHTTP(recorder, request); request.Context().Err() != nil {
		return nil, request.Context().Err()
	}
	return recorder.Result(), request.Body.Close()
}
