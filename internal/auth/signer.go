package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Signer signs requests with SigV4 for the service "s3". It is safe for concurrent use.
type Signer struct {
	accessKey string
	secretKey string
	region    string
	current   atomic.Pointer[signingTime]
}

// signingTime caches the values that all signatures of one second share.
type signingTime struct {
	unixSeconds int64
	timestamp   string
	key         *signingKey
}

// NewSigner returns a Signer for one credential and region.
func NewSigner(accessKey, secretKey, region string) *Signer {
	return &Signer{accessKey: accessKey, secretKey: secretKey, region: region}
}

// HashPayload returns the payload hash that makes a signature cover body.
func HashPayload(body []byte) string {
	digest := sha256.Sum256(body)
	return hex.EncodeToString(digest[:])
}

func (s *Signer) getSigningTime(now time.Time) *signingTime {
	previous := s.current.Load()
	if previous != nil && previous.unixSeconds == now.Unix() {
		return previous
	}
	next := &signingTime{unixSeconds: now.Unix(), timestamp: now.UTC().Format(timestampLayout)}
	if date := next.timestamp[:dateLength]; previous != nil && strings.HasPrefix(previous.timestamp, date) {
		next.key = previous.key
	} else {
		next.key = deriveSigningKey(s.secretKey, date+"/"+s.region+scopeSuffix)
	}
	s.current.Store(next)
	return next
}

// Sign sets the Authorization, X-Amz-Date and X-Amz-Content-Sha256 headers. It signs the host
// and all x-amz-* headers. payloadHash is a result of HashPayload, or UnsignedPayload.
func (s *Signer) Sign(request *http.Request, payloadHash string, now time.Time) {
	current := s.getSigningTime(now)
	request.Header["X-Amz-Date"] = []string{current.timestamp}
	request.Header["X-Amz-Content-Sha256"] = []string{payloadHash}
	signedHeaders := formatSignedHeaders(request.Header)
	signature := current.key.signRequest(current.timestamp, func(buffer []byte) []byte {
		return appendCanonicalRequest(buffer, request, request.URL.Query(), signedHeaders, payloadHash)
	})
	authorization := s.appendAuthorization(make([]byte, 0, 256), current.key, []byte(signedHeaders), &signature)
	request.Header["Authorization"] = []string{string(authorization)}
}

// Presign adds a signature that is valid for lifetime to the query string of request.URL.
func (s *Signer) Presign(request *http.Request, lifetime time.Duration, now time.Time) {
	current := s.getSigningTime(now)
	signedHeaders := formatSignedHeaders(request.Header)
	query := request.URL.Query()
	query.Set("X-Amz-Algorithm", algorithmV4)
	query.Set("X-Amz-Credential", s.accessKey+"/"+current.key.scope)
	query.Set("X-Amz-Date", current.timestamp)
	query.Set("X-Amz-Expires", strconv.Itoa(int(lifetime.Seconds())))
	query.Set("X-Amz-SignedHeaders", signedHeaders)
	signature := current.key.signRequest(current.timestamp, func(buffer []byte) []byte {
		return appendCanonicalRequest(buffer, request, query, signedHeaders, UnsignedPayload)
	})
	request.URL.RawQuery = string(appendCanonicalQuery(nil, query)) + "&X-Amz-Signature=" + string(signature[:])
}

func formatSignedHeaders(header http.Header) string {
	return strings.Join(slices.Insert(listAmzHeaders(header), 0, "host"), ";")
}

func (s *Signer) appendAuthorization(buffer []byte, key *signingKey, signedHeaders []byte, signature *hexDigest) []byte {
	buffer = appendStrings(buffer, algorithmV4+" Credential=", s.accessKey, "/", key.scope, ", SignedHeaders=")
	buffer = append(append(buffer, signedHeaders...), ", Signature="...)
	return append(buffer, signature[:]...)
}

// RawRequest describes a request for a client that writes HTTP/1.1 itself.
type RawRequest struct {
	Method      string
	Host        string
	Path        string            // not escaped, with the leading slash
	Query       string            // canonical: sorted "name=value" pairs, escaped by EscapeQueryValue
	Headers     []clustermap.Pair // further headers to send and sign, with distinct lowercase names
	PayloadHash string
}

// AppendRequestHead appends the request line and the signed headers without allocating.
// The caller appends unsigned headers, such as Content-Length, and the empty line.
func (s *Signer) AppendRequestHead(head []byte, request *RawRequest, now time.Time) []byte {
	current := s.getSigningTime(now)
	headers := append(make([]clustermap.Pair, 0, 12),
		clustermap.Pair{Name: "host", Value: request.Host},
		clustermap.Pair{Name: "x-amz-content-sha256", Value: request.PayloadHash},
		clustermap.Pair{Name: "x-amz-date", Value: current.timestamp})
	headers = append(headers, request.Headers...)
	slices.SortFunc(headers, func(left, right clustermap.Pair) int { return strings.Compare(left.Name, right.Name) })

	head = AppendEscapedPath(appendStrings(head, request.Method, " "), request.Path)
	if request.Query != "" {
		head = appendStrings(head, "?", request.Query)
	}
	head = append(head, " HTTP/1.1\r\n"...)
	signedHeaders := make([]byte, 0, 256)
	for _, header := range headers {
		head = appendStrings(head, header.Name, ": ", header.Value, "\r\n")
		signedHeaders = appendStrings(signedHeaders, ";", header.Name)
	}
	signedHeaders = signedHeaders[1:]
	signature := current.key.signRequest(current.timestamp, func(buffer []byte) []byte {
		buffer = AppendEscapedPath(appendLines(buffer, request.Method), request.Path)
		buffer = appendLines(buffer, "", request.Query)
		for _, header := range headers {
			buffer = appendStrings(buffer, header.Name, ":", collapseSpaces(header.Value), "\n")
		}
		return appendStrings(append(append(buffer, '\n'), signedHeaders...), "\n", request.PayloadHash)
	})
	head = s.appendAuthorization(append(head, "Authorization: "...), current.key, signedHeaders, &signature)
	return append(head, "\r\n"...)
}
