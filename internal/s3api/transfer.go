package s3api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/socket"
)

// Connection deadlines use the real clock. A ResponseWriter without deadlines, as in tests, needs none.

func (r *request) extendReadDeadline() {
	_ = http.NewResponseController(r.writer).SetReadDeadline(time.Now().Add(transferIdleTimeout))
}

func (r *request) extendWriteDeadline() {
	_ = http.NewResponseController(r.writer).SetWriteDeadline(time.Now().Add(transferIdleTimeout))
}

// Write sends a part of the response body, after startResponse.
func (r *request) Write(data []byte) (written int, err error) {
	// The deadline applies to each segment, so a slow client that makes progress is not cut off.
	const segmentBytes = 1 << 20
	for written < len(data) {
		if r.sentBytes > 0 {
			r.extendWriteDeadline()
		}
		count, err := r.writer.Write(data[written:min(written+segmentBytes, len(data))])
		written += count
		r.sentBytes += int64(count)
		if err != nil {
			return written, fmt.Errorf("%w: %w", errClientDisconnected, err)
		}
	}
	return written, nil
}

// maxChunkedReadBytes keeps one Read of a chunked body that arrives at over 100 KB/s from looking like a stall.
const maxChunkedReadBytes = 256 << 10

// connectionReader reads a request's undecoded body, and attributes read errors to the client.
type connectionReader struct {
	io.ReadCloser
	request *request
	meter   sdkattempt.BodyMeter
	ended   bool
	// isDeadlineFixed keeps reads from extending the connection's deadline.
	isDeadlineFixed bool
}

func newConnectionReader(r *request) connectionReader {
	return connectionReader{ReadCloser: r.Body, request: r, ended: r.ContentLength == 0}
}

func (c *connectionReader) Read(buffer []byte) (int, error) {
	// After the body, a deadline would end net/http's background read and cancel the request.
	if c.ended {
		return 0, io.EOF
	}
	if !c.isDeadlineFixed {
		c.request.extendReadDeadline()
		// One Read of a chunked body lasts until buffer is full or the chunk ends.
		socket.SetReadIdleTimeout(c.request.Context(), transferIdleTimeout)
		defer socket.SetReadIdleTimeout(c.request.Context(), 0)
	}
	if len(c.request.TransferEncoding) > 0 {
		buffer = buffer[:min(len(buffer), maxChunkedReadBytes)]
	}
	startTime := time.Now()
	count, err := c.ReadCloser.Read(buffer)
	c.meter.RecordRead(&c.request.write, startTime, time.Since(startTime), count)
	c.request.receivedBytes += int64(count)
	switch {
	case err == nil:
	case err == io.EOF:
		c.ended = true
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = errRequestTimeout
	default:
		err = errIncompleteBody.withMessage("The body ended after %d bytes: %v.", c.request.receivedBytes, err)
	}
	return count, err
}
