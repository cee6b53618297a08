package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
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
	request.Header.Set("Authorization", fmt.Sprintf("%s Credential=%s/%s, SignedHeaders=%s, Signature=%s",
		algorithmV4, s.accessKey, current.key.scope, signedHeaders, signature[:]))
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
