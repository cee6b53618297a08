package httpserver

import (
	"bytes"
	"io"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
)

// parseHead parses the request head at the start of data into request, and returns its length. It returns
// zero unless the head is complete, valid, in plain HTTP/1.1 syntax, and determines the length of the body.
// request.Header must be empty. The values of its fields are appended to values.
func parseHead(data []byte, request *http.Request, values []string) (headBytes int) {
	const terminator = "\r\n\r\n"
	end := bytes.Index(data, []byte(terminator))
	if end < 0 {
		return 0
	}
	// Every string of the request is a part of this one.
	requestLine, headerLines, _ := strings.Cut(string(data[:end]), "\r\n")
	if !parseRequestLine(requestLine, request) || !parseHeaders(headerLines, request, values) {
		return 0
	}
	return end + len(terminator)
}

func parseRequestLine(line string, request *http.Request) bool {
	method, rest, _ := strings.Cut(line, " ")
	target, protocol, _ := strings.Cut(rest, " ")
	switch method {
	case http.MethodGet, http.MethodPut, http.MethodHead, http.MethodDelete, http.MethodPost:
	default:
		return false
	}
	if protocol != "HTTP/1.1" || !strings.HasPrefix(target, "/") {
		return false
	}
	parsed, err := url.ParseRequestURI(target)
	request.Method, request.RequestURI, request.URL = method, target, parsed
	request.Proto, request.ProtoMajor, request.ProtoMinor = protocol, 1, 1
	return err == nil
}

func parseHeaders(lines string, request *http.Request, values []string) bool {
	for index := len(values); lines != ""; index++ {
		var line string
		line, lines, _ = strings.Cut(lines, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		values = append(values, textproto.TrimString(value))
		if !addHeader(request, canonicalizeName(name), values[index:index+1:index+1]) {
			return false
		}
	}
	return request.Host != ""
}

// canonicalizeName returns "" for an invalid name. It does not allocate for the names that most requests have.
func canonicalizeName(name string) string {
	switch name {
	case "host", "Host":
		return "Host"
	case "authorization", "Authorization":
		return "Authorization"
	case "content-length", "Content-Length":
		return "Content-Length"
	case "content-type", "Content-Type":
		return "Content-Type"
	case "x-amz-date", "X-Amz-Date":
		return "X-Amz-Date"
	case "x-amz-content-sha256", "X-Amz-Content-Sha256", "X-Amz-Content-SHA256":
		return "X-Amz-Content-Sha256"
	}
	if !httpguts.ValidHeaderFieldName(name) {
		return ""
	}
	return http.CanonicalHeaderKey(name)
}

// addHeader returns false for a repeated header and for one that changes how net/http parses the request.
func addHeader(request *http.Request, name string, values []string) bool {
	switch value := values[0]; name {
	case "", "Transfer-Encoding", "Upgrade", "Pragma":
		return false
	case "Host":
		isFirst := request.Host == ""
		request.Host = value
		return isFirst && value != "" && httpguts.ValidHostHeader(value)
	case "Connection":
		if !strings.EqualFold(value, "keep-alive") {
			return false
		}
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 63)
		if err != nil {
			return false
		}
		request.ContentLength = int64(length)
	}
	previousCount := len(request.Header)
	request.Header[name] = values
	return len(request.Header) > previousCount
}

// fastBody is the body of a request on the fast path.
type fastBody struct {
	// mutex keeps a goroutine that outlives the handler from reading the next request.
	mutex          sync.Mutex
	conn           *fastConn
	prefix         []byte // arrived with the head
	remainingBytes int64  // includes prefix
	err            error
}

// Read returns io.EOF together with the last bytes, as net/http does.
func (b *fastBody) Read(buffer []byte) (count int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case b.err != nil:
		return 0, b.err
	case len(b.prefix) > 0:
		count = copy(buffer, b.prefix)
		b.prefix = b.prefix[count:]
	default:
		count, b.err = b.conn.readSocket(buffer[:min(int64(len(buffer)), b.remainingBytes)])
	}
	if b.remainingBytes -= int64(count); b.remainingBytes == 0 {
		b.err = io.EOF
	} else if b.err == io.EOF {
		b.err = io.ErrUnexpectedEOF
	}
	return count, b.err
}

func (*fastBody) Close() error { return nil }

// detach fails all later reads. After a handler's panic, another connection reuses the memory of prefix.
func (b *fastBody) detach() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.err = http.ErrBodyReadAfterClose
}

// discardRemainder reports whether the whole body has arrived.
func (b *fastBody) discardRemainder() bool {
	_, err := io.Copy(io.Discard, b)
	return err == nil
}
