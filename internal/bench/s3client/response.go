package s3client

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
)

const (
	maxHeadSize     = 64 << 10
	maxDocumentSize = 16 << 20
)

// StatusError is an S3 error response.
type StatusError struct {
	Status  int
	Code    string // empty in the response to a HEAD
	Message string
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("HTTP %d %s: %s", e.Status, e.Code, e.Message)
}

// GetStatus returns the HTTP status in err, or 0 if err is not a *StatusError.
func GetStatus(err error) int {
	if statusError, ok := errors.AsType[*StatusError](err); ok {
		return statusError.Status
	}
	return 0
}

// Response is an HTTP response. It is an io.Reader of its own body.
type Response struct {
	Status        int
	ContentLength int64 // -1 if absent

	head      []byte // "\nname:value" for each header, names in lower case, then "\n"
	source    *bufio.Reader
	chunks    io.Reader // non-nil while a chunked body is being read
	remaining int64     // unread body bytes; -1 if the body ends with the connection
	reusable  bool
	document  bytes.Buffer
}

// GetHeader returns the value of the header with the given lower-case name, or nil.
func (r *Response) GetHeader(name string) []byte {
	var storage [64]byte
	_, rest, found := bytes.Cut(r.head, appendStrings(storage[:0], "\n", name, ":"))
	if !found {
		return nil
	}
	return rest[:bytes.IndexByte(rest, '\n')]
}

func (r *Response) readHead(source *bufio.Reader, method string) error {
	line, err := source.ReadSlice('\n')
	if err != nil {
		return err
	}
	if len(line) < 12 || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return fmt.Errorf("malformed status line %q", line)
	}
	r.Status, err = strconv.Atoi(string(line[9:12]))
	if err != nil {
		return fmt.Errorf("malformed status line %q", line)
	}
	r.head, err = readFields(source, r.head[:0])
	if err != nil {
		return err
	}
	r.ContentLength = -1
	if value := r.GetHeader("content-length"); value != nil {
		r.ContentLength, err = strconv.ParseInt(string(value), 10, 64)
		if err != nil || r.ContentLength < 0 {
			return fmt.Errorf("malformed Content-Length %q", value)
		}
	}
	r.source, r.chunks, r.remaining = source, nil, r.ContentLength
	r.reusable = !bytes.EqualFold(r.GetHeader("connection"), []byte("close"))
	switch {
	case method == http.MethodHead || r.Status == http.StatusNoContent || r.Status == http.StatusNotModified:
		r.remaining = 0
	case r.GetHeader("transfer-encoding") != nil:
		r.chunks, r.remaining = httputil.NewChunkedReader(source), 0
	case r.remaining < 0:
		r.reusable = false
	}
	return nil
}

// readFields appends header or trailer lines in the format of Response.head.
func readFields(source *bufio.Reader, head []byte) ([]byte, error) {
	for len(head) < maxHeadSize {
		line, err := source.ReadSlice('\n')
		if err != nil {
			return nil, err
		}
		head = append(head, '\n')
		name, value, found := bytes.Cut(line, []byte(":"))
		if !found {
			return head, nil
		}
		for _, c := range name {
			if 'A' <= c && c <= 'Z' {
				c += 'a' - 'A'
			}
			head = append(head, c)
		}
		head = append(append(head, ':'), bytes.TrimSpace(value)...)
	}
	return nil, fmt.Errorf("response headers exceed %d bytes", maxHeadSize)
}

// Read reads the body. A truncated body ends with io.ErrUnexpectedEOF.
func (r *Response) Read(buffer []byte) (count int, err error) {
	switch {
	case r.chunks != nil:
		count, err = r.chunks.Read(buffer)
		if err == io.EOF {
			r.chunks = nil
			_, err = readFields(r.source, nil)
		}
	case r.remaining == 0:
		return 0, io.EOF
	case r.remaining < 0:
		return r.source.Read(buffer)
	default:
		count, err = r.source.Read(buffer[:min(int64(len(buffer)), r.remaining)])
		r.remaining -= int64(count)
	}
	if err != nil {
		r.reusable = false
	}
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

// discardBody reports whether the connection can carry another request.
func (r *Response) discardBody() bool {
	if r.reusable && (r.chunks != nil || r.remaining > 0) {
		_, err := io.Copy(io.Discard, r)
		return err == nil
	}
	return r.reusable
}

// ReadDocument reads an XML body, which is valid until the next request. An
// <Error> document, which S3 can send after status 200, becomes a *StatusError.
func (r *Response) ReadDocument() ([]byte, error) {
	r.document.Reset()
	if _, err := r.document.ReadFrom(http.MaxBytesReader(nil, io.NopCloser(r), maxDocumentSize)); err != nil {
		return nil, fmt.Errorf("read body of HTTP %d response: %w", r.Status, err)
	}
	document := r.document.Bytes()
	if bytes.Contains(document[:min(len(document), 512)], []byte("<Error>")) {
		return nil, &StatusError{Status: r.Status, Code: FindText(document, "Code"), Message: FindText(document, "Message")}
	}
	return document, nil
}

func (r *Response) readError() error {
	document, err := r.ReadDocument()
	if err != nil {
		return err
	}
	return &StatusError{
		Status:  r.Status,
		Message: cmp.Or(string(document[:min(len(document), 512)]), http.StatusText(r.Status)),
	}
}
