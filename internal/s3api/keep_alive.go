package s3api

import (
	"encoding/xml"
	"net/http"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
)

// runWithKeepAlive runs an operation whose duration grows with the object's size. If it is slow, the response
// starts early with status 200, as on AWS, and whitespace keeps clients and proxies from timing out. The result
// follows in the body, and a failure aborts the connection.
// Interim responses would preserve the headers, but nginx takes one for final.
// A lost connection cancels the operation through the request's context.
func runWithKeepAlive(r *request, operation func() (catalog.PutResult, error)) (catalog.PutResult, error) {
	finished, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for delay := keepAliveDelay; ; delay = keepAliveInterval {
			select {
			case <-finished:
				return
			case <-time.After(delay):
				r.sendKeepAlive()
			}
		}
	}()
	defer func() {
		close(finished)
		<-stopped
	}()
	return operation()
}

func (r *request) sendKeepAlive() {
	text := " "
	if !r.awaitsDocument {
		r.setHeader("Content-Type", "application/xml")
		r.setHeader("X-Accel-Buffering", "no") // or nginx would hold the whitespace back
		r.startResponse(http.StatusOK)
		// No whitespace may precede the XML declaration.
		r.awaitsDocument, text = true, xml.Header
	}
	if _, err := r.Write([]byte(text)); err == nil {
		_ = http.NewResponseController(r.writer).Flush()
	}
}

// getLateVersionID returns the ID of a new version if it is too late for the header x-amz-version-id.
func (r *request) getLateVersionID() string {
	if !r.awaitsDocument {
		return ""
	}
	return r.writer.Header().Get("X-Amz-Version-Id")
}
