package auth

import (
	"cmp"
	"fmt"
	"net/http"
	"net/mail"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// MaxPresignedLifetime is the longest validity of a SigV4 presigned URL.
	MaxPresignedLifetime = 7 * 24 * time.Hour
	maxScopeLength       = 128
	maxSignedHeaders     = 1024
)

// claimV4 holds the unverified SigV4 parameters of a request.
type claimV4 struct {
	credential    string
	scopeSuffix   string // that credential must have
	signedHeaders string
	signature     string
	timestamp     string
	payloadHash   string
	request       *http.Request // has the values of signedHeaders
}

func (v *Verifier) verifyHeaderV4(request *http.Request, query url.Values, parameters, scopeSuffix, payloadHash string) (Identity, error) {
	claim := claimV4{request: request, scopeSuffix: scopeSuffix, payloadHash: payloadHash}
	for parameter := range strings.SplitSeq(parameters, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(parameter), "="); name {
		case "Credential":
			claim.credential = value
		case "SignedHeaders":
			claim.signedHeaders = value
		case "Signature":
			claim.signature = value
		}
	}
	requestTime, timestamp, err := parseRequestTime(request.Header)
	if err != nil {
		return Identity{}, err
	}
	if err := v.checkClockSkew(requestTime); err != nil {
		return Identity{}, err
	}
	claim.timestamp = timestamp
	if claim.payloadHash == "" {
		if request.ContentLength != 0 {
			return Identity{}, fmt.Errorf("%w: a request with a body requires the x-amz-content-sha256 header", ErrInvalidArgument)
		}
		claim.payloadHash = EmptyPayloadHash
	}
	identity, err := v.verifyClaimV4(request, query, &claim, ErrMalformedHeader)
	identity.SigningTime = requestTime
	return identity, err
}

// parseRequestTime returns the time of a request and its form in a SigV4 string to sign.
func parseRequestTime(header http.Header) (time.Time, string, error) {
	text := getHeader(header, "X-Amz-Date")
	if header["X-Amz-Date"] == nil {
		text = getHeader(header, "Date")
	}
	if requestTime, err := time.Parse(timestampLayout, text); err == nil {
		return requestTime, text, nil
	}
	requestTime, err := mail.ParseDate(text)
	if err != nil || requestTime.Unix() < 0 {
		return time.Time{}, "", fmt.Errorf("%w: authentication requires a valid Date or x-amz-date header", ErrAccessDenied)
	}
	return requestTime, requestTime.UTC().Format(timestampLayout), nil
}

func (v *Verifier) verifyQueryV4(request *http.Request, query url.Values) (Identity, error) {
	if query.Get("X-Amz-Algorithm") != algorithmV4 {
		return Identity{}, fmt.Errorf("%w: X-Amz-Algorithm must be %s", ErrMalformedQuery, algorithmV4)
	}
	claim := claimV4{
		request:       request,
		scopeSuffix:   scopeSuffix,
		credential:    query.Get("X-Amz-Credential"),
		signedHeaders: query.Get("X-Amz-SignedHeaders"),
		signature:     query.Get("X-Amz-Signature"),
		timestamp:     query.Get("X-Amz-Date"),
		payloadHash:   cmp.Or(query.Get("X-Amz-Content-Sha256"), UnsignedPayload),
	}
	if claim.signedHeaders != "host" {
		claim.request = fillSignedHeaders(request, query)
	}
	if containsHeaderName(claim.signedHeaders, "x-amz-content-sha256") {
		claim.payloadHash = getHeader(claim.request.Header, "X-Amz-Content-Sha256")
	}
	requestTime, err := time.Parse(timestampLayout, claim.timestamp)
	if err != nil {
		return Identity{}, fmt.Errorf("%w: X-Amz-Date must have the form %s", ErrMalformedQuery, timestampLayout)
	}
	seconds, err := strconv.ParseInt(query.Get("X-Amz-Expires"), 10, 32)
	if err != nil {
		return Identity{}, fmt.Errorf("%w: X-Amz-Expires must be a number of seconds", ErrMalformedQuery)
	}
	lifetime := time.Duration(seconds) * time.Second
	switch age := v.config.Now().Sub(requestTime); {
	case lifetime < 0 || lifetime > MaxPresignedLifetime:
		return Identity{}, fmt.Errorf("%w: X-Amz-Expires must be between 0 and %.0f", ErrAccessDenied, MaxPresignedLifetime.Seconds())
	case age < -MaxClockSkew:
		return Identity{}, fmt.Errorf("%w: request is not valid yet", ErrAccessDenied)
	case age > lifetime:
		return Identity{}, ErrExpired
	}
	identity, err := v.verifyClaimV4(request, query, &claim, ErrMalformedQuery)
	identity.Presigned = true
	return identity, err
}

// verifyClaimV4 checks the signature. Syntax errors wrap errMalformed.
func (v *Verifier) verifyClaimV4(request *http.Request, query url.Values, claim *claimV4, errMalformed error) (Identity, error) {
	if claim.signature == "" || !containsHeaderName(claim.signedHeaders, "host") {
		return Identity{}, fmt.Errorf("%w: Signature and SignedHeaders, including host, are required", errMalformed)
	}
	if err := checkSignedHeaders(request.Header, claim.signedHeaders, errMalformed); err != nil {
		return Identity{}, err
	}
	identity, err := v.resolveCredential(claim, findSessionToken(request.Header, query), errMalformed)
	if err != nil {
		return Identity{}, err
	}
	identity.payloadHash = claim.payloadHash
	identity.signature = identity.signingKey.signRequest(claim.timestamp, func(buffer []byte) []byte {
		return appendCanonicalRequest(buffer, claim.request, query, claim.signedHeaders, claim.payloadHash)
	})
	if !identity.signature.equals(claim.signature) {
		return Identity{}, ErrSignatureMismatch
	}
	return identity, nil
}

// checkSignedHeaders requires that every x-amz-* header is signed. Otherwise the holder
// of a presigned PUT could add x-amz-copy-source and act on another object.
func checkSignedHeaders(header http.Header, signedHeaders string, errMalformed error) error {
	// A repeated name would make the canonical request larger than the request itself.
	previousName, nameCount := "", 0
	for name := range strings.SplitSeq(signedHeaders, ";") {
		if nameCount++; name <= previousName || nameCount > maxSignedHeaders {
			return fmt.Errorf("%w: SignedHeaders must list at most %d distinct names in sorted order", errMalformed, maxSignedHeaders)
		}
		previousName = name
	}
	for name := range header {
		if strings.HasPrefix(name, "X-Amz-") && name != "X-Amz-Content-Sha256" && !containsHeaderName(signedHeaders, name) {
			return fmt.Errorf("%w: header %s is not signed", ErrAccessDenied, strings.ToLower(name))
		}
	}
	return nil
}

func containsHeaderName(signedHeaders, name string) bool {
	for signedName := range strings.SplitSeq(signedHeaders, ";") {
		if len(signedName) == len(name) && strings.EqualFold(signedName, name) {
			return true
		}
	}
	return false
}

// resolveCredential returns the keys that the claim's credential, "ID/DATE/REGION/SERVICE/aws4_request", and token name.
func (v *Verifier) resolveCredential(claim *claimV4, token string, errMalformed error) (Identity, error) {
	keyID, scope, _ := strings.Cut(claim.credential, "/")
	if len(scope) > maxScopeLength || strings.Count(scope, "/") != 3 || !strings.HasSuffix(scope, claim.scopeSuffix) {
		return Identity{}, fmt.Errorf("%w: the credential must have the form KEY/YYYYMMDD/REGION%s", errMalformed, claim.scopeSuffix)
	}
	if date, _, _ := strings.Cut(scope, "/"); len(date) != dateLength || !strings.HasPrefix(claim.timestamp, date) {
		return Identity{}, fmt.Errorf("%w: credential date %q differs from the request date", errMalformed, date)
	}
	principal, secret, err := v.findPrincipal(keyID, token)
	if err != nil {
		return Identity{}, err
	}
	return Identity{Principal: principal, signingKey: v.signingKeys.getKey(secret, scope), timestamp: claim.timestamp}, nil
}
