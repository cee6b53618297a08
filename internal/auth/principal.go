package auth

import (
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

// Principal is the authenticated sender of a request. The zero value is anonymous.
type Principal struct {
	// Key is as it was at the authentication. Authorize reads its policy from the settings.
	Key *clustermap.AccessKey
	// Session is set instead of Key if the request has a session token.
	Session *Session
}

// IsAnonymous reports whether the request is unsigned.
func (p Principal) IsAnonymous() bool { return p.Key == nil && p.Session == nil }

// GetName returns the name by which the sets and the control leader check the principal.
func (p Principal) GetName() string {
	if p.Key != nil {
		return p.Key.ID
	}
	if p.Session != nil {
		return settings.RolePrincipalPrefix + p.Session.roleName
	}
	return settings.AnonymousPrincipal
}

// GetIssuer returns the name of a session's issuer, which they check too, or "".
func (p Principal) GetIssuer() string {
	if p.Session != nil {
		return p.Session.Issuer
	}
	return ""
}

// Describe returns the principal as a policy sees it. It fails if the credential is revoked in current.
func (p Principal) Describe(current *settings.Settings) (iam.Principal, error) {
	resolved, err := p.resolve(current)
	return resolved.Principal, err
}

// GetKeyID returns the access key ID that has signed the request, or "".
func (p Principal) GetKeyID() string {
	if p.Key != nil {
		return p.Key.ID
	}
	if p.Session != nil {
		return p.Session.AccessKeyID
	}
	return ""
}

// entitlements is what one revision of the settings gives a principal.
type entitlements struct {
	iam.Principal
	permission clustermap.Permission
	policy     *iam.Policy
	// sessionPolicy, unless nil, must allow a request too.
	sessionPolicy *iam.Policy
	// limitingKey, unless nil, has the buckets and prefixes that bound the principal. It is the key itself, or a session's issuer.
	limitingKey *clustermap.AccessKey
}

// resolve fails if the principal's credential is revoked in current.
func (p Principal) resolve(current *settings.Settings) (entitlements, error) {
	if p.Session != nil {
		return p.Session.resolve(current)
	}
	if p.Key == nil {
		return entitlements{}, nil
	}
	key := current.GetKey(p.Key.ID)
	if !p.Key.IsSameCredential(key) {
		return entitlements{}, ErrUnknownAccessKey
	}
	return entitlements{Principal: iam.Principal{KeyID: key.ID}, permission: key.Permission, policy: key.Policy, limitingKey: key}, nil
}
