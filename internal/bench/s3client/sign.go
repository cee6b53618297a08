package s3client

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// getPayloadHash leaves bodies unsigned, so that they can be generated while they are sent.
func getPayloadHash(request *Request) string {
	if request.BodyLength > 0 {
		return "UNSIGNED-PAYLOAD"
	}
	return "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855" // SHA-256 of no bytes
}

// signer writes SigV4 request heads. It allocates once per second, not per request.
type signer struct {
	credentials Credentials
	second      int64
	timestamp   string
	scope       string
	mac         hash.Hash // keyed with the signing key of scope
	headers     []Field
	scratch     []byte
}

func (s *signer) setTime(now time.Time) {
	if now.Unix() == s.second {
		return
	}
	s.second = now.Unix()
	s.timestamp = now.UTC().Format("20060102T150405Z")
	date := s.timestamp[:8]
	if strings.HasPrefix(s.scope, date) {
		return
	}
	s.scope = date + "/" + cmp.Or(s.credentials.Region, "us-east-1") + "/s3/aws4_request"
	s.mac = hmac.New(sha256.New, []byte("AWS4"+s.credentials.SecretKey))
	for part := range strings.SplitSeq(s.scope, "/") {
		s.mac.Write([]byte(part))
		s.mac = hmac.New(sha256.New, s.mac.Sum(nil))
	}
}

// appendSignedHead appends the request line, the headers and the empty line.
func (s *signer) appendSignedHead(head []byte, request *Request, host string, now time.Time) []byte {
	s.setTime(now)
	s.headers = append(s.headers[:0], Field{"host", host}, Field{"x-amz-content-sha256", getPayloadHash(request)},
		Field{"x-amz-date", s.timestamp})
	if s.credentials.SessionToken != "" {
		s.headers = append(s.headers, Field{"x-amz-security-token", s.credentials.SessionToken})
	}
	s.headers = append(s.headers, request.Headers...)
	slices.SortFunc(s.headers, func(a, b Field) int { return strings.Compare(a.Name, b.Name) })

	head = appendPath(appendStrings(head, request.Method, " "), request)
	if len(request.Query) > 0 {
		head = appendQuery(append(head, '?'), request.Query)
	}
	head = append(head, " HTTP/1.1\r\n"...)
	for _, header := range s.headers {
		head = appendStrings(head, header.Name, ": ", header.Value, "\r\n")
	}
	if request.Method == http.MethodPut || request.Method == http.MethodPost {
		head = strconv.AppendInt(append(head, "Content-Length: "...), request.BodyLength, 10)
		head = append(head, "\r\n"...)
	}
	head = appendStrings(head, "Authorization: AWS4-HMAC-SHA256 Credential=", s.credentials.AccessKey, "/", s.scope,
		", SignedHeaders=")
	head = append(s.appendHeaderNames(head), ", Signature="...)
	return append(hex.AppendEncode(head, s.computeSignature(request)), "\r\n\r\n"...)
}

func (s *signer) computeSignature(request *Request) []byte {
	text := appendPath(appendStrings(s.scratch[:0], request.Method, "\n"), request)
	text = append(appendQuery(append(text, '\n'), request.Query), '\n')
	for _, header := range s.headers {
		text = appendStrings(text, header.Name, ":", header.Value, "\n")
	}
	text = appendStrings(s.appendHeaderNames(append(text, '\n')), "\n", getPayloadHash(request))
	digest := sha256.Sum256(text)
	text = hex.AppendEncode(appendStrings(text[:0], "AWS4-HMAC-SHA256\n", s.timestamp, "\n", s.scope, "\n"), digest[:])
	s.mac.Reset()
	s.mac.Write(text)
	s.scratch = s.mac.Sum(text[:0])
	return s.scratch
}

func (s *signer) appendHeaderNames(text []byte) []byte {
	for index, header := range s.headers {
		if index > 0 {
			text = append(text, ';')
		}
		text = append(text, header.Name...)
	}
	return text
}

func appendStrings(text []byte, parts ...string) []byte {
	for _, part := range parts {
		text = append(text, part...)
	}
	return text
}

func appendPath(text []byte, request *Request) []byte {
	text = appendStrings(text, "/", request.Bucket)
	if request.Key != "" {
		text = appendEscaped(append(text, '/'), request.Key, true)
	}
	return text
}

func appendQuery(text []byte, query []Field) []byte {
	for index, parameter := range query {
		if index > 0 {
			text = append(text, '&')
		}
		text = appendEscaped(appendStrings(text, parameter.Name, "="), parameter.Value, false)
	}
	return text
}

// appendEscaped applies SigV4's URI encoding, which differs from both encodings of net/url.
func appendEscaped(text []byte, value string, keepSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for index := range len(value) {
		switch c := value[index]; {
		case 'a' <= c && c <= 'z', '0' <= c && c <= '9', 'A' <= c && c <= 'Z',
			c == '-', c == '_', c == '.', c == '~', c == '/' && keepSlash:
			text = append(text, c)
		default:
			text = append(text, '%', digits[c>>4], digits[c&15])
		}
	}
	return text
}
