package catalog

import (
	"context"
	"strings"

	"github.com/poolstore/poolstore/internal/codec"
)

// Authorizer decides one client's access to one object or listing. A request asks it before each attempt, so a
// write whose policies change while its body is stored is decided again, and keeps that body.
type Authorizer interface {
	// Authorize returns the limits of the request and the revision of the settings that allow it, or its denial.
	// isOutdated means that a set has refused the last result with settings.ErrAuthorizationOutdated.
	Authorize(ctx context.Context, isOutdated bool) (_ Grant, revision uint64, _ error)
}

// Grant is the part of an authorization that only the key's owner can check. Any but the zero value needs format version 5.
type Grant struct {
	// Issuer is the principal whose revocation ends a role's session.
	Issuer string
	// IsAppendOnly means that the request must not destroy a version's data.
	IsAppendOnly bool
	// Version, unless zero, is the version whose tags have allowed an update. If the update
	// selects another version or revision, it fails with ErrSourceChanged.
	Version SourceCondition
}

// grantMarker starts a credential with a Grant. No principal's name has that byte.
const grantMarker = "\x00"

// AppendCredential appends a string that holds only accessKey if grant is zero, as in format version 4.
func AppendCredential(dst []byte, accessKey string, grant Grant) []byte {
	if grant == (Grant{}) {
		return codec.AppendString(dst, accessKey)
	}
	fields := codec.AppendString(codec.AppendString(append(make([]byte, 0, 128), grantMarker...), accessKey), grant.Issuer)
	return codec.AppendBytes(dst, grant.Version.AppendTo(codec.AppendBool(fields, grant.IsAppendOnly)))
}

// ReadCredential reads what AppendCredential wrote.
func ReadCredential(r *codec.Reader) (accessKey string, grant Grant) {
	credential, hasGrant := strings.CutPrefix(r.String(), grantMarker)
	if !hasGrant {
		return credential, grant
	}
	fields := codec.NewReader([]byte(credential))
	accessKey, grant = fields.String(), Grant{fields.String(), fields.Bool(), ReadSourceCondition(fields)}
	if err := fields.Finish(); err != nil || grant == (Grant{}) {
		r.Failf("the grant of a request is empty or malformed: %v", err)
	}
	return accessKey, grant
}
