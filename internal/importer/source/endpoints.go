package source

import (
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// An endpoint that has been silent for probeInterval is probed, and after maxSilence it gets no further requests.
	probeInterval     = time.Second
	maxSilence        = 3 * probeInterval
	probePollInterval = 5 * time.Millisecond
)

// endpoint is one URL of the source.
type endpoint struct {
	address *url.URL

	mutex                 sync.Mutex
	answerTime, probeTime time.Time // of the last response, and of the start of the last probe
	isProbing             bool
}

func (e *endpoint) setAnswerTime(answerTime time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.answerTime = answerTime
}

// selectEndpoint spreads requests over the endpoints that answer or, if none does, over all.
func (c *Client) selectEndpoint(ctx context.Context) *endpoint {
	candidates := c.endpoints
	for deadline := time.Now().Add(maxSilence); len(c.endpoints) > 1; {
		answering, isProbing := c.listAnsweringEndpoints()
		if len(answering) > 0 {
			candidates = answering
			break
		}
		if !isProbing || time.Now().After(deadline) || wait.Sleep(ctx, probePollInterval) != nil {
			break
		}
	}
	return candidates[c.requestCount.Add(1)%uint64(len(candidates))]
}

// listAnsweringEndpoints also starts the probes that are due.
func (c *Client) listAnsweringEndpoints() (answering []*endpoint, isProbing bool) {
	now := time.Now()
	for _, e := range c.endpoints {
		e.mutex.Lock()
		silence := now.Sub(e.answerTime)
		if silence < maxSilence {
			answering = append(answering, e)
		}
		if !e.isProbing && min(silence, now.Sub(e.probeTime)) >= probeInterval {
			e.isProbing, e.probeTime = true, now
			go c.probeEndpoint(e)
		}
		isProbing = isProbing || e.isProbing
		e.mutex.Unlock()
	}
	return answering, isProbing
}

// probeEndpoint sends HeadBucket. Any status below 500 counts as an answer.
func (c *Client) probeEndpoint(e *endpoint) {
	ctx, cancel := context.WithTimeout(c.probeContext, responseTimeout)
	defer cancel()
	if response, err := c.sendTo(ctx, e, &request{method: http.MethodHead}); err == nil {
		_ = response.Body.Close() // it is empty
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isProbing = false
}
