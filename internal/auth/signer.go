package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// Signer signs requests for the service "s3" with the AWS SDK's SigV4. A signature covers the host and the
// x-amz-* headers, but not those that a proxy may change, such as Accept-Encoding. It is safe for concurrent use.
type Signer struct {
	credentials aws.Credentials
	region      string
	sdk         *v4.Signer
}

// NewSigner returns a Signer for one credential and region.
func NewSigner(accessKey, secretKey, region string) *Signer {
	sdk := v4.NewSigner(func(options *v4.SignerOptions) {
		options.DisableURIPathEscaping, options.DisableHeaderHoisting = true, true
	})
	return &Signer{aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, region, sdk}
}

// HashPayload returns the payload hash that makes a signature cover body.
func HashPayload(body []byte) string {
	digest := sha256.Sum256(body)
	return hex.EncodeToString(digest[:])
}

// Sign sets the Authorization, X-Amz-Date and X-Amz-Content-Sha256 headers.
// payloadHash is a result of HashPayload, or UnsignedPayload.
func (s *Signer) Sign(request *http.Request, payloadHash string, now time.Time) {
	request.Header.Set("X-Amz-Content-Sha256", payloadHash)
	signed := copySignedParts(request)
	_ = s.sdk.SignHTTP(request.Context(), s.credentials, signed, payloadHash, "s3", s.region, now) // it performs no I/O, and never fails
	request.Header["X-Amz-Date"], request.Header["Authorization"] = signed.Header["X-Amz-Date"], signed.Header["Authorization"]
}

// Presign adds a signature that is valid for lifetime to the query string of request.URL.
func (s *Signer) Presign(request *http.Request, lifetime time.Duration, now time.Time) {
	signed := copySignedParts(request)
	signed.URL.RawQuery += "&X-Amz-Expires=" + strconv.Itoa(int(lifetime.Seconds()))
	presigned, _, _ := s.sdk.PresignHTTP(request.Context(), s.credentials, signed, UnsignedPayload, "s3", s.region, now) // as in Sign
	_, request.URL.RawQuery, _ = strings.Cut(presigned, "?")
}

// copySignedParts returns the parts of request that its signature covers, with the path in its canonical encoding.
func copySignedParts(request *http.Request) *http.Request {
	path := request.URL.Path
	signed := &http.Request{Method: request.Method, Host: request.Host, Header: http.Header{}, URL: &url.URL{
		Host: request.URL.Host, Path: path, RawPath: string(AppendEscapedPath(nil, path)), RawQuery: request.URL.RawQuery,
	}}
	for name, values := range request.Header {
		if strings.HasPrefix(name, "X-Amz-") {
			signed.Header[name] = values
		}
	}
	return signed
}
