// Package auth verifies and creates AWS request signatures, decodes signed
// bodies and authorizes requests.
package auth

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// MaxClockSkew is the largest accepted difference between a request's time and the server's.
const MaxClockSkew = 15 * time.Minute

// Every error of this package wraps one of these, or an error of the connection.
var (
	ErrMissingCredentials = errors.New("request is not signed")
	ErrMalformedHeader    = errors.New("malformed Authorization header")
	ErrMalformedQuery     = errors.New("malformed query authentication parameters")
	ErrInvalidArgument    = errors.New("invalid argument")
	ErrUnknownAccessKey   = errors.New("access key does not exist or was revoked")
	ErrExpiredAccessKey   = errors.New("access key expired")
	ErrSignatureMismatch  = errors.New("signature does not match; check the secret key and signing method")
	ErrClockSkew          = errors.New("request time differs from the server time by more than 15 minutes")
	ErrExpired            = errors.New("request has expired")
	ErrAccessDenied       = errors.New("access denied")
	ErrMissingLength      = errors.New("request has no content length")
	ErrIncompleteBody     = errors.New("body length differs from the declared length")
	ErrPayloadMismatch    = errors.New("body does not match x-amz-content-sha256")
	ErrMalformedChunk     = errors.New("malformed aws-chunked body")
)

// Config configures a Verifier.
type Config struct {
	// GetSettings returns the current access keys. It may return nil before the node has joined a cluster.
	GetSettings func() *settings.Settings
	// Now defaults to time.Now.
	Now func() time.Time
}

// Verifier authenticates requests. It accepts any region in a credential scope.
// It is safe for concurrent use.
type Verifier struct {
	config      Config
	signingKeys signingKeyCache
	sessions    sessionCache
}

// NewVerifier returns a Verifier.
func NewVerifier(config Config) *Verifier {
	if config.Now == nil {
		config.Now = time.Now
	}
	return &Verifier{config: config}
}

// Identity is the result of authenticating a request's headers.
// The body is authentic only if it is read to its end through OpenBody.
type Identity struct {
	Principal
	// Presigned is set if the signature was in the query string.
	Presigned bool
	// SigningTime is the client's time for a signature in the Authorization header, and otherwise zero.
	SigningTime time.Time

	payloadHash string
	// The remaining fields seed the chunk signatures of a SigV4 request.
	signingKey *signingKey
	timestamp  string
	signature  hexDigest
}

// Authenticate verifies a SigV4 or SigV2 signature in the Authorization header or in query,
// the request's parsed query string. hostBucket is the bucket of a virtual-hosted request, or "".
func (v *Verifier) Authenticate(request *http.Request, query url.Values, hostBucket string) (Identity, error) {
	authorization := getHeader(request.Header, "Authorization")
	presignedV4, presignedV2 := query.Has("X-Amz-Algorithm"), query.Has("AWSAccessKeyId")
	switch {
	case authorization != "" && (presignedV4 || presignedV2):
		return Identity{}, fmt.Errorf("%w: both the Authorization header and the query string are signed", ErrInvalidArgument)
	case strings.HasPrefix(authorization, algorithmV4+" "):
		return v.verifyHeaderV4(request, query, authorization[len(algorithmV4)+1:], scopeSuffix, getHeader(request.Header, "X-Amz-Content-Sha256"))
	case strings.HasPrefix(authorization, "AWS "):
		return v.verifyHeaderV2(request, query, hostBucket, authorization[len("AWS "):])
	case authorization != "":
		return Identity{}, fmt.Errorf("%w: unsupported authorization type; use %s", ErrInvalidArgument, algorithmV4)
	case presignedV4:
		return v.verifyQueryV4(request, query)
	case presignedV2:
		return v.verifyQueryV2(request, query, hostBucket)
	}
	return Identity{}, ErrMissingCredentials
}

// ReadSignedRequest authenticates a request whose SigV4 Authorization header covers the
// query string and the whole body, and returns its key and body. The admin API uses it.
func (v *Verifier) ReadSignedRequest(request *http.Request, maxBodyBytes int64) (*clustermap.AccessKey, []byte, error) {
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: query string: %w", ErrInvalidArgument, err)
	}
	identity, err := v.Authenticate(request, query, "")
	if err != nil {
		return nil, nil, err
	}
	if identity.Session != nil {
		return nil, nil, fmt.Errorf("%w: this API takes no session token", ErrAccessDenied)
	}
	if identity.Presigned || !isHexDigest(identity.payloadHash) {
		return nil, nil, fmt.Errorf("%w: this API requires a SigV4 Authorization header with a signed payload", ErrAccessDenied)
	}
	body, err := identity.OpenBody(request, request.Body)
	if err != nil {
		return nil, nil, err
	}
	if body.Size < 0 {
		return nil, nil, ErrMissingLength
	}
	if body.Size > maxBodyBytes {
		return nil, nil, fmt.Errorf("%w: body of %d bytes exceeds the limit of %d", ErrInvalidArgument, body.Size, maxBodyBytes)
	}
	content, err := io.ReadAll(body)
	if err != nil {
		return nil, nil, err
	}
	return identity.Key, content, nil
}

// GetSettings returns the settings from which v takes the keys.
func (v *Verifier) GetSettings() *settings.Settings { return v.config.GetSettings() }

// AuthenticateSTS verifies the SigV4 Authorization header of a request to STS, which covers body.
func (v *Verifier) AuthenticateSTS(request *http.Request, query url.Values, body []byte) (Identity, error) {
	parameters, isSigned := strings.CutPrefix(getHeader(request.Header, "Authorization"), algorithmV4+" ")
	if !isSigned {
		return Identity{}, fmt.Errorf("%w with SigV4 in its Authorization header", ErrMissingCredentials)
	}
	return v.verifyHeaderV4(request, query, parameters, "/sts/aws4_request", HashPayload(body))
}

// findSessionToken returns the token in a request's header or query, or "".
func findSessionToken(header http.Header, query url.Values) string {
	if token := getHeader(header, "X-Amz-Security-Token"); token != "" || len(query) == 0 {
		return token
	}
	return cmp.Or(query.Get("X-Amz-Security-Token"), query.Get("x-amz-security-token"))
}

func (v *Verifier) checkClockSkew(requestTime time.Time) error {
	if now := v.config.Now(); now.Sub(requestTime).Abs() > MaxClockSkew {
		return fmt.Errorf("%w: request %s, server %s", ErrClockSkew, requestTime.Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}

// getHeader is Header.Get for a name that is already canonical.
func getHeader(header http.Header, canonicalName string) string {
	if values := header[canonicalName]; len(values) > 0 {
		return values[0]
	}
	return ""
}

// NewAnonymousIdentity returns the identity of a request without a signature.
func NewAnonymousIdentity() Identity { return Identity{payloadHash: UnsignedPayload} }

// IsSigV4 reports whether the request has a SigV4 signature.
func (i *Identity) IsSigV4() bool { return i.signingKey != nil }

// GetSignatureTime returns the time in a SigV4 signature or a SigV2 header, or else zero.
func (i *Identity) GetSignatureTime() time.Time {
	if signatureTime, err := time.Parse(timestampLayout, i.timestamp); err == nil {
		return signatureTime
	}
	return i.SigningTime
}
