package fastpath

import (
	"bytes"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	maxBodyBytes   = 64 << 10
	maxHeaderCount = 32
)

// requestParser parses the request heads of one connection into memory that it reuses.
type requestParser struct {
	request http.Request
	values  [maxHeaderCount]string
	// names remembers each position's last header name, because a client repeats its order.
	names [maxHeaderCount]struct{ received, canonical string }
}

// parseHead returns the request at the start of data, without a Body, and the length of its head.
// The request is nil unless it is complete, valid and within the fast path's subset of HTTP.
func (p *requestParser) parseHead(data []byte) (*http.Request, int) {
	const terminator = "\r\n\r\n"
	end := bytes.Index(data, []byte(terminator))
	if end < 0 {
		return nil, 0
	}
	// Every string of the request is a part of this one.
	requestLine, headerLines, _ := strings.Cut(string(data[:end]), "\r\n")
	if !p.parseRequestLine(requestLine) || !p.parseHeaders(headerLines) {
		return nil, 0
	}
	return &p.request, end + len(terminator)
}

func (p *requestParser) parseRequestLine(line string) bool {
	method, rest, _ := strings.Cut(line, " ")
	target, protocol, _ := strings.Cut(rest, " ")
	isSupported := method == http.MethodGet || method == http.MethodPut || method == http.MethodHead || method == http.MethodDelete
	if !isSupported || protocol != "HTTP/1.1" || !strings.HasPrefix(target, "/") {
		return false
	}
	parsed, err := url.ParseRequestURI(target)
	request := &p.request
	request.Method, request.RequestURI, request.URL = method, target, parsed
	request.Proto, request.ProtoMajor, request.ProtoMinor = protocol, 1, 1
	return err == nil
}

func (p *requestParser) parseHeaders(lines string) bool {
	request := &p.request
	if request.Header == nil {
		request.Header = http.Header{}
	}
	clear(request.Header)
	request.Host, request.ContentLength = "", 0
	for index := 0; lines != ""; index++ {
		var line string
		line, lines, _ = strings.Cut(lines, "\r\n")
		name, value, hasColon := strings.Cut(line, ":")
		if !hasColon || index == maxHeaderCount || !httpguts.ValidHeaderFieldValue(value) {
			return false
		}
		p.values[index] = textproto.TrimString(value)
		if !p.addHeader(p.canonicalizeName(index, name), p.values[index:index+1:index+1]) {
			return false
		}
	}
	return request.Host != ""
}

// canonicalizeName returns "" for an invalid name.
func (p *requestParser) canonicalizeName(index int, name string) string {
	if canonical := findCommonName(name); canonical != "" {
		return canonical
	}
	cached := &p.names[index]
	if cached.received != name {
		if !httpguts.ValidHeaderFieldName(name) {
			return ""
		}
		cached.received = strings.Clone(name)
		cached.canonical = http.CanonicalHeaderKey(cached.received)
	}
	return cached.canonical
}

// findCommonName returns the canonical form of a header that most requests have, or "".
// Unlike a connection's memory, these constants stay in the CPU's cache between requests.
func findCommonName(name string) string {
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
	return ""
}

// addHeader returns false for a repeated header and for one that changes how net/http treats the request.
func (p *requestParser) addHeader(name string, values []string) bool {
	request, value := &p.request, values[0]
	switch name {
	case "", "Transfer-Encoding", "Expect", "Upgrade", "Pragma":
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
		if err != nil || length > maxBodyBytes {
			return false
		}
		request.ContentLength = int64(length)
	}
	previousCount := len(request.Header)
	request.Header[name] = values
	return len(request.Header) > previousCount
}
