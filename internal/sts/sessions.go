// Package sts issues the temporary credentials of roles, to access keys and to the holders of OIDC tokens.
package sts

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

// These are the default and the limit of AWS.
const (
	defaultDuration = time.Hour
	maxPolicyBytes  = 2048
)

// The errors of this package. It also returns those of packages auth and iam.
var (
	ErrInvalidParameter    = errors.New("invalid parameter")
	ErrPolicyTooLarge      = errors.New("session policy is too large")
	ErrInvalidIDToken      = errors.New("web identity token is invalid")
	ErrExpiredIDToken      = errors.New("web identity token has expired")
	ErrProviderUnreachable = errors.New("cannot read the keys of the OIDC provider")
)

var sessionNamePattern = regexp.MustCompile(`^[\w+=,.@-]{2,64}$`)

// Request asks for a session.
type Request struct {
	RoleName, SessionName string
	Duration              time.Duration // zero selects the default
	Policy                *iam.Policy   // may be nil
}

// Credentials are those of a new session.
type Credentials struct {
	*auth.Session
	Token     string
	Principal iam.Principal
}

// ParseRequest parses the parameters that AssumeRole and AssumeRoleWithWebIdentity share.
func ParseRequest(parameters url.Values) (request Request, err error) {
	var isRole bool
	if request.RoleName, isRole = strings.CutPrefix(parameters.Get("RoleArn"), iam.RoleARNPrefix); !isRole {
		return request, fmt.Errorf("%w: RoleArn must be %sROLE, not %.200q", ErrInvalidParameter, iam.RoleARNPrefix, parameters.Get("RoleArn"))
	}
	if request.SessionName = parameters.Get("RoleSessionName"); !sessionNamePattern.MatchString(request.SessionName) {
		return request, fmt.Errorf("%w: RoleSessionName must be 2 to 64 letters, digits and the characters _+=,.@-", ErrInvalidParameter)
	}
	if parameters.Has("DurationSeconds") {
		seconds, err := strconv.ParseUint(parameters.Get("DurationSeconds"), 10, 31)
		if request.Duration = time.Duration(seconds) * time.Second; err != nil || request.Duration < settings.MinSessionDuration {
			return request, fmt.Errorf("%w: DurationSeconds must be an integer of at least %.0f", ErrInvalidParameter, settings.MinSessionDuration.Seconds())
		}
	}
	if !parameters.Has("Policy") {
		return request, nil
	}
	if request.Policy, err = iam.ParseCompactly(parameters.Get("Policy")); err != nil {
		return request, err
	}
	if byteCount := len(request.Policy.GetText()); byteCount > maxPolicyBytes {
		return request, fmt.Errorf("%w: it has %d bytes without white space; the limit is %d", ErrPolicyTooLarge, byteCount, maxPolicyBytes)
	}
	return request, request.Policy.CheckForIdentity()
}

// AssumeRole begins a session for an access key. current must be confirmed, and context has the request's condition values.
// The session ends with the key, and has its limits.
func AssumeRole(current *settings.Settings, caller auth.Principal, context iam.Context, request *Request, now time.Time) (*Credentials, error) {
	if caller.Key == nil { // Otherwise a session could shed its policy, or outlive its expiry.
		return nil, fmt.Errorf("%w: only an access key may perform %s, and no session", auth.ErrAccessDenied, iam.AssumeRole)
	}
	decision, err := auth.Authorize(current, &auth.Request{Principal: caller, Action: auth.AssumeRole, Object: request.RoleName, Context: context})
	role := settings.Roles.Get(current, request.RoleName)
	switch {
	case err != nil:
		return nil, err
	case role == nil || decision.IsUndetermined:
		return nil, fmt.Errorf("%w: role %.64q does not exist", auth.ErrAccessDenied, request.RoleName)
	case role.Provider != "":
		return nil, fmt.Errorf("%w: role %s trusts only the OIDC provider %s; use AssumeRoleWithWebIdentity", auth.ErrAccessDenied, role.Name, role.Provider)
	}
	key := caller.Key
	return issueCredentials(role, request, auth.Session{Issuer: key.ID, IssuerID: auth.ComputeIssuerID(key), Person: key.ID, ExpiryTime: key.ExpiryTime}, now)
}

// issueCredentials completes session, which has its issuer and, unless that is zero, its latest expiry time.
func issueCredentials(role *settings.Role, request *Request, session auth.Session, now time.Time) (*Credentials, error) {
	duration, maxDuration := request.Duration, time.Duration(role.MaxSessionSeconds)*time.Second
	if duration == 0 {
		duration = min(defaultDuration, maxDuration)
	} else if duration > maxDuration {
		return nil, fmt.Errorf("%w: DurationSeconds exceeds %d, the longest session of role %s", ErrInvalidParameter, role.MaxSessionSeconds, role.Name)
	}
	if session.ExpiryTime.IsZero() || now.Add(duration).Before(session.ExpiryTime) {
		session.ExpiryTime = now.Add(duration)
	}
	session.IssueTime, session.ExpiryTime = now.UTC().Truncate(time.Second), session.ExpiryTime.UTC().Truncate(time.Second)
	session.AccessKeyID, session.Secret = "ASIA"+rand.Text()[:16], (rand.Text() + rand.Text())[:40]
	session.Name, session.Policy = request.SessionName, request.Policy
	token, err := auth.SealSession(role, &session)
	if len(token) > auth.MaxTokenBytes { // JSON's escapes can multiply the policy's size.
		return nil, fmt.Errorf("%w: its token would have %d bytes; the limit is %d", ErrPolicyTooLarge, len(token), auth.MaxTokenBytes)
	}
	return &Credentials{&session, token, iam.Principal{RoleName: role.Name, RoleID: role.ID, SessionName: session.Name}}, err
}
