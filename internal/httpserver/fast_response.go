package httpserver

import (
	"bufio"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
)

const unknownLength = -1

// responseBuffers are taken when a handler starts its response. So a request that waits
// for the cluster holds none, and the response is built in memory that is in the CPU's cache.
type responseBuffers struct {
	writer      *bufio.Writer
	header      http.Header
	date        string
	dateSeconds int64
}

var responsePool = sync.Pool{New: func() any { return &responseBuffers{writer: bufio.NewWriter(nil), header: http.Header{}} }}

// fastResponse is the http.ResponseWriter of the fast path. It supports neither interim responses nor trailers.
type fastResponse struct {
	*responseBuffers // nil before the first call of Header, and after finish
	conn             *fastConn
	requestBody      *fastBody // may be nil

	isHead bool
	status int // zero before WriteHeader
	// remainingBytes counts the body bytes that Content-Length still promises, or is unknownLength.
	remainingBytes   int64
	needsContentType bool
	isHeadComplete   bool
	isChunked        bool
	isLast           bool // the connection closes after this response
}

// Header takes the response's buffers. After finish it panics, so that a late call cannot affect another response.
func (r *fastResponse) Header() http.Header {
	if r.responseBuffers == nil && r.status == 0 {
		r.responseBuffers = responsePool.Get().(*responseBuffers)
		r.writer.Reset(socketWriter{r.conn})
	}
	return r.header
}

// WriteHeader buffers the status line and the handler's header fields. completeHead adds those that depend on the body.
func (r *fastResponse) WriteHeader(status int) {
	if r.status != 0 || status < http.StatusOK {
		return
	}
	header := r.Header()
	r.status = status
	r.applyHeaderRules()
	head := strconv.AppendInt(append(r.writer.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	head = append(append(append(head, ' '), http.StatusText(status)...), "\r\n"...)
	if _, hasDate := header["Date"]; !hasDate {
		head = appendHeader(head, "Date", r.formatDate())
	}
	for name, values := range header {
		for _, value := range values {
			head = appendHeader(head, name, value)
		}
	}
	_, _ = r.writer.Write(head) // a bufio.Writer repeats its error in Flush
}

// applyHeaderRules reads the fields that affect the framing, and removes those that the status forbids.
func (r *fastResponse) applyHeaderRules() {
	if r.status == http.StatusNotModified {
		delete(r.header, "Content-Type")
	}
	r.remainingBytes = unknownLength
	if values := r.header["Content-Length"]; len(values) > 0 {
		if length, err := strconv.ParseUint(values[0], 10, 63); err == nil && r.allowsBody() {
			r.remainingBytes = int64(length)
		} else {
			delete(r.header, "Content-Length")
		}
	}
	_, hasContentType := r.header["Content-Type"]
	r.needsContentType = !hasContentType && r.header["Content-Encoding"] == nil
	if r.conn.server.isShuttingDown.Load() {
		r.header.Set("Connection", "close")
	}
	r.isLast = httpguts.HeaderValuesContainsToken(r.header["Connection"], "close")
}

func (r *fastResponse) allowsBody() bool {
	return r.status != http.StatusNoContent && r.status != http.StatusNotModified
}

// completeHead ends the head. bodyPrefix is the first write, and isFinished is set if the handler has returned.
func (r *fastResponse) completeHead(bodyPrefix []byte, isFinished bool) {
	if r.isHeadComplete {
		return
	}
	r.WriteHeader(http.StatusOK)
	r.isHeadComplete = true
	head := r.writer.AvailableBuffer()
	// If a response precedes the end of the request's body, nginx promises its client keep-alive and then disconnects it.
	if !r.isLast && r.requestBody != nil && !r.discardRequestBody(isFinished) {
		head, r.isLast = appendHeader(head, "Connection", "close"), true
	}
	if r.needsContentType && len(bodyPrefix) > 0 {
		head = appendHeader(head, "Content-Type", http.DetectContentType(bodyPrefix))
	}
	switch {
	case r.isHead || !r.allowsBody():
		r.remainingBytes = 0
	case r.remainingBytes != unknownLength:
	case isFinished:
		head, r.remainingBytes = append(head, "Content-Length: 0\r\n"...), 0
	default:
		head, r.remainingBytes, r.isChunked = append(head, "Transfer-Encoding: chunked\r\n"...), 0, true
	}
	_, _ = r.writer.Write(append(head, "\r\n"...)) // a bufio.Writer repeats its error in Flush
}

// discardRequestBody reports whether the whole body has arrived. The connection can be evicted meanwhile.
func (r *fastResponse) discardRequestBody(isFinished bool) bool {
	if !isFinished {
		r.conn.socket.markIdle()
		defer r.conn.socket.markActive()
	}
	return r.requestBody.discardRemainder()
}

func (r *fastResponse) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	if len(data) == 0 {
		return 0, nil
	}
	if !r.allowsBody() {
		return 0, http.ErrBodyNotAllowed
	}
	r.completeHead(data, false)
	switch {
	case r.isHead:
		return len(data), nil
	case r.isChunked:
		return httputil.NewChunkedWriter(r.writer).Write(data)
	case int64(len(data)) > r.remainingBytes:
		r.isLast = true
		return 0, http.ErrContentLength
	}
	r.remainingBytes -= int64(len(data))
	return r.writer.Write(data)
}

// FlushError is called by http.ResponseController.
func (r *fastResponse) FlushError() error {
	r.completeHead(nil, false)
	return r.writer.Flush()
}

// SetReadDeadline is called by http.ResponseController. It does not affect a read in progress.
func (r *fastResponse) SetReadDeadline(deadline time.Time) error {
	r.conn.readDeadline.requested = deadline
	return nil
}

// SetWriteDeadline is called by http.ResponseController. It does not affect a write in progress.
func (r *fastResponse) SetWriteDeadline(deadline time.Time) error {
	r.conn.writeDeadline.requested = deadline
	return nil
}

// finish sends the rest of the response, and reports whether another response may follow it.
func (r *fastResponse) finish() bool {
	r.completeHead(nil, true)
	if r.isChunked {
		_, _ = r.writer.WriteString("0\r\n\r\n") // a bufio.Writer repeats its error in Flush
	}
	err := r.writer.Flush()
	clear(r.header)
	r.writer.Reset(nil)
	responsePool.Put(r.responseBuffers)
	r.responseBuffers = nil
	return err == nil && r.remainingBytes == 0 && !r.isLast
}

func (b *responseBuffers) formatDate() string {
	if now := time.Now(); now.Unix() != b.dateSeconds {
		b.date, b.dateSeconds = now.UTC().Format(http.TimeFormat), now.Unix()
	}
	return b.date
}

// appendHeader drops an invalid name and replaces line breaks in a value, as net/http does.
func appendHeader(head []byte, name, value string) []byte {
	if !httpguts.ValidHeaderFieldName(name) {
		return head
	}
	value = textproto.TrimString(strings.ReplaceAll(strings.ReplaceAll(value, "\r", " "), "\n", " "))
	return append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
}
