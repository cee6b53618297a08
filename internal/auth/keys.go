package auth

import (
	"cmp"
	"crypto/subtle"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// FindKey returns the access key with the given ID, unless it has expired. settings may be nil.
func FindKey(settings *settings.Settings, id string, now time.Time) (*clustermap.AccessKey, error) {
	if err := settings.CheckRootKey(); err != nil {
		return nil, err
	}
	if settings == nil || settings.GetKey(id) == nil {
		return nil, ErrUnknownAccessKey
	}
	key := settings.GetKey(id)
	if key.IsExpired(now) {
		return nil, fmt.Errorf("%w at %s", ErrExpiredAccessKey, key.ExpiryTime.UTC().Format(time.RFC3339))
	}
	return key, nil
}

// VerifySecret is FindKey for a client that sends the secret itself instead of a signature.
func VerifySecret(settings *settings.Settings, id, secret string, now time.Time) (*clustermap.AccessKey, error) {
	key, err := FindKey(settings, id, now)
	if err == nil && subtle.ConstantTimeCompare([]byte(key.Secret), []byte(secret)) != 1 {
		return nil, ErrSignatureMismatch
	}
	return key, err
}

// ParseClaimedKeyID returns the unverified access key ID in a request's headers or query string, or "".
func ParseClaimedKeyID(request *http.Request) string {
	if id, _, found := request.BasicAuth(); found {
		return id
	}
	authorization, query := getHeader(request.Header, "Authorization"), request.URL.Query()
	_, credential, _ := strings.Cut(authorization, "Credential=")
	if signature, isV2 := strings.CutPrefix(authorization, "AWS "); isV2 {
		credential, _, _ = strings.Cut(signature, ":")
	}
	return trimCredentialScope(cmp.Or(credential, query.Get("X-Amz-Credential"), query.Get("AWSAccessKeyId")))
}

// ParseFormKeyID is ParseClaimedKeyID for the fields of an upload form.
func ParseFormKeyID(fields http.Header) string {
	return trimCredentialScope(cmp.Or(fields.Get("X-Amz-Credential"), fields.Get("AWSAccessKeyId")))
}

func trimCredentialScope(credential string) string {
	id, _, _ := strings.Cut(credential, "/")
	return id
}

// maxUnknownIDBytes is above the 20 bytes of a generated ID, and below the 40 of a generated secret.
const maxUnknownIDBytes = 31

// RedactKeyID returns an unverified ID in a form that may be logged: a client may have swapped it with its secret.
func RedactKeyID(settings *settings.Settings, id string) string {
	const redacted = "(redacted)"
	if settings != nil {
		if settings.GetKey(id) != nil || settings.CheckNotRevoked(id) != nil {
			return id
		}
		for _, key := range settings.ListKeys() {
			if strings.Contains(id, key.Secret) {
				return redacted
			}
		}
	}
	if len(id) > maxUnknownIDBytes {
		return redacted
	}
	return id
}
