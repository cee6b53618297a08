package auth

import (
	"cmp"
	"crypto/subtle"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// FindKey returns the access key with the given ID, unless it has expired. settings may be nil.
func FindKey(settings *settings.Settings, id string, now time.Time) (*clustermap.AccessKey, error) {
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

// Authorize returns an error that wraps ErrAccessDenied unless key has permission on the whole of bucket.
// An empty bucket denotes the whole cluster, on which a scoped key has no permission.
func Authorize(key *clustermap.AccessKey, bucket string, permission clustermap.Permission) error {
	return AuthorizePrefix(key, bucket, "", permission)
}

// AuthorizePrefix is Authorize for the objects whose keys start with prefix. It also serves for one object's key.
func AuthorizePrefix(key *clustermap.AccessKey, bucket, prefix string, permission clustermap.Permission) error {
	if err := AuthorizePart(key, bucket, permission); err != nil || len(key.Prefixes) == 0 {
		return err
	}
	if !slices.ContainsFunc(key.Prefixes, func(allowed string) bool { return strings.HasPrefix(prefix, allowed) }) {
		return fmt.Errorf("%w: access key %s is limited to the prefixes %q", ErrAccessDenied, key.ID, key.Prefixes)
	}
	return nil
}

// AuthorizePart is Authorize for at least a part of bucket.
func AuthorizePart(key *clustermap.AccessKey, bucket string, permission clustermap.Permission) error {
	if err := CheckPermission(key, permission); err != nil {
		return err
	}
	if len(key.Buckets) > 0 && !slices.Contains(key.Buckets, bucket) {
		return fmt.Errorf("%w: access key %s is limited to the buckets %s", ErrAccessDenied, key.ID,
			strings.Join(key.Buckets, ", "))
	}
	return nil
}

// CheckPermission is Authorize for at least a part of the cluster.
func CheckPermission(key *clustermap.AccessKey, permission clustermap.Permission) error {
	if !key.Permission.Includes(permission) {
		return fmt.Errorf("%w: access key %s lacks the %s permission", ErrAccessDenied, key.ID, permission)
	}
	return nil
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
