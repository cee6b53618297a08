package fastpath

import (
	"bufio"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

// response is the http.ResponseWriter of each request of a connection.
type response struct {
	connection *connection
	writer     *bufio.Writer
	header     http.Header

	isHead      bool
	status      int
	hasSentHead bool
	// remaining counts the body bytes that Content-Length still promises. If it is
	// negative, the length is unknown and the end of the connection ends the body.
	remaining int64

	date        []byte
	dateSeconds int64
}

func (r *response) reset(method string) {
	clear(r.header)
	r.isHead, r.status, r.hasSentHead = method == http.MethodHead, 0, false
	r.connection.socket.writeDeadline.requested = time.Time{}
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) {
	if r.status == 0 {
		r.status = status
	}
}

func (r *response) Write(data []byte) (int, error) {
	r.sendHead(true)
	switch {
	case !r.allowsBody():
		return len(data), nil
	case r.remaining >= int64(len(data)):
		r.remaining -= int64(len(data))
	case r.remaining >= 0:
		return 0, http.ErrContentLength
	}
	return r.writer.Write(data)
}

// SetReadDeadline is called by http.ResponseController.
func (r *response) SetReadDeadline(deadline time.Time) error {
	r.connection.socket.readDeadline.requested = deadline
	return nil
}

// SetWriteDeadline is called by http.ResponseController.
func (r *response) SetWriteDeadline(deadline time.Time) error {
	r.connection.socket.writeDeadline.requested = deadline
	return nil
}

// finish sends the rest of the response, and reports whether the client can tell where it ends.
func (r *response) finish() bool {
	r.sendHead(false)
	return r.writer.Flush() == nil && r.remaining == 0
}

func (r *response) allowsBody() bool {
	return !r.isHead && r.status != http.StatusNoContent && r.status != http.StatusNotModified
}

func (r *response) sendHead(hasBody bool) {
	if r.hasSentHead {
		return
	}
	r.WriteHeader(http.StatusOK)
	r.hasSentHead, r.remaining = true, 0
	head := strconv.AppendInt(append(r.writer.AvailableBuffer(), "HTTP/1.1 "...), int64(r.status), 10)
	head = append(append(append(head, ' '), http.StatusText(r.status)...), "\r\nDate: "...)
	head = append(append(head, r.formatDate()...), "\r\n"...)
	for name, values := range r.header {
		for _, value := range values {
			head = appendHeader(head, name, value)
		}
	}
	switch lengths := r.header["Content-Length"]; {
	case !r.allowsBody():
	case len(lengths) > 0:
		var err error
		if r.remaining, err = strconv.ParseInt(lengths[0], 10, 64); err != nil {
			r.remaining = -1
		}
	case hasBody:
		r.remaining = -1
	default:
		head = append(head, "Content-Length: 0\r\n"...)
	}
	if r.remaining < 0 || r.connection.server.draining.Err() != nil {
		head = append(head, "Connection: close\r\n"...)
	}
	// A bufio.Writer repeats its error in the next Write or Flush.
	_, _ = r.writer.Write(append(head, "\r\n"...))
}

func (r *response) formatDate() []byte {
	if now := time.Now(); now.Unix() != r.dateSeconds {
		r.date, r.dateSeconds = now.UTC().AppendFormat(r.date[:0], http.TimeFormat), now.Unix()
	}
	return r.date
}

// appendHeader drops an invalid name and replaces line breaks in a value, as net/http does.
func appendHeader(head []byte, name, value string) []byte {
	if !httpguts.ValidHeaderFieldName(name) {
		return head
	}
	value = strings.ReplaceAll(strings.ReplaceAll(value, "\r", " "), "\n", " ")
	return append(append(append(append(head, name...), ": "...), value...), "\r\n"...)
}
