package auth

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

// A session token is the base64 of | 01 | role name | sealed Session |. See docs/internals/formats/settings.md.
//
// No node stores a session, so any node accepts a token from the moment of its issue. Each role has its own sealing secret.
// Removing the role or rotating that secret is therefore a change of one principal, which the sets check like any other.

const (
	tokenVersion = 1
	// MaxTokenBytes leaves half of a request's head for the rest.
	MaxTokenBytes = 8 << 10
	// maxCachedSessions bounds the cache at about 4 MB, or 60 MB if every session has the largest policy.
	maxCachedSessions = 4096
)

// The errors of session tokens.
var (
	ErrMalformedToken = errors.New("session token is malformed")
	ErrExpiredToken   = errors.New("session token has expired")
	errRevokedSession = fmt.Errorf("%w: the session token is invalid, or its role, issuer or sealing secret is gone", ErrUnknownAccessKey)
)

// Session is a temporary credential of a role. It is immutable.
type Session struct {
	AccessKeyID string      `json:"access_key_id"`
	Secret      string      `json:"secret"`
	Name        string      `json:"name"` // chosen by the client
	Policy      *iam.Policy `json:"policy,omitempty"`
	IssueTime   time.Time   `json:"issue_time"`
	ExpiryTime  time.Time   `json:"expiry_time"`
	// Issuer is the name of the access key or OIDC provider that has begun the session. IssuerID tells it from a later one of that name.
	Issuer   string `json:"issuer"`
	IssuerID string `json:"issuer_id"`
	// Subject is the claim sub of an OIDC token. Person is the user's name in that token, or the issuing access key.
	Subject string `json:"subject,omitempty"`
	Person  string `json:"person"`

	roleName, sealingSecret string
	issuerKey               *clustermap.AccessKey // nil for an OIDC provider
}

// GetRoleName returns the name of the session's role.
func (s *Session) GetRoleName() string { return s.roleName }

// ComputeIssuerID returns the Session.IssuerID of key.
func ComputeIssuerID(key *clustermap.AccessKey) string {
	digest := sha256.Sum256(fmt.Append(nil, key.CreationTime.UnixNano(), " ", key.Secret))
	return base64.RawURLEncoding.EncodeToString(digest[:12])
}

func newTokenCipher(sealingSecret string) (cipher.AEAD, error) {
	key := sha256.Sum256([]byte(sealingSecret)) // the secret has 256 random bits
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// SealSession returns the token of a new session of role.
func SealSession(role *settings.Role, session *Session) (string, error) {
	plaintext, err := json.Marshal(session)
	if err != nil {
		return "", err
	}
	aead, err := newTokenCipher(role.SealingSecret)
	if err != nil {
		return "", err
	}
	header := codec.AppendString([]byte{tokenVersion}, role.Name)
	return base64.RawURLEncoding.EncodeToString(append(header, aead.Seal(nil, nil, plaintext, header)...)), nil
}

// openSession does not check the expiry, nor the issuer beyond finding its key.
func openSession(current *settings.Settings, token string) (*Session, error) {
	if len(token) > MaxTokenBytes {
		return nil, fmt.Errorf("%w: it has over %d bytes", ErrMalformedToken, MaxTokenBytes)
	}
	data, err := base64.RawURLEncoding.Strict().DecodeString(token)
	r := codec.NewReader(data)
	r.ExpectVersion("session token", tokenVersion)
	session := &Session{roleName: r.String()}
	sealed := r.Rest()
	if err != nil || r.Err() != nil {
		return nil, fmt.Errorf("%w: this cluster has not issued it; unset AWS_SESSION_TOKEN to use an access key", ErrMalformedToken)
	}
	role := settings.Roles.GetOrZero(current, session.roleName)
	for _, session.sealingSecret = range []string{role.SealingSecret, role.PreviousSealingSecret} {
		aead, err := newTokenCipher(session.sealingSecret)
		if err != nil || session.sealingSecret == "" {
			break
		}
		if plaintext, err := aead.Open(nil, nil, sealed, data[:len(data)-len(sealed)]); err == nil {
			if err := codec.DecodeJSON(plaintext, session); err != nil {
				return nil, fmt.Errorf("%w: %w", ErrMalformedToken, err)
			}
			return session, session.findIssuerKey(current)
		}
	}
	return nil, errRevokedSession
}

func (s *Session) findIssuerKey(current *settings.Settings) error {
	if strings.HasPrefix(s.Issuer, settings.ProviderPrincipalPrefix) {
		return nil
	}
	if s.issuerKey = current.GetKey(s.Issuer); s.issuerKey == nil || ComputeIssuerID(s.issuerKey) != s.IssuerID {
		return errRevokedSession
	}
	return nil
}

// resolve fails if the role, its sealing secret or the issuer is gone in current.
func (s *Session) resolve(current *settings.Settings) (entitlements, error) {
	role := settings.Roles.Get(current, s.roleName)
	var hasIssuer bool
	if s.issuerKey != nil {
		hasIssuer = s.issuerKey.IsSameCredential(current.GetKey(s.Issuer))
	} else {
		provider := settings.Providers.Get(current, strings.TrimPrefix(s.Issuer, settings.ProviderPrincipalPrefix))
		hasIssuer = provider != nil && provider.ID == s.IssuerID
	}
	if !hasIssuer || !role.HasSealingSecret(s.sealingSecret) {
		return entitlements{}, errRevokedSession
	}
	return entitlements{Principal: iam.Principal{RoleName: role.Name, RoleID: role.ID, SessionName: s.Name, Subject: s.Subject},
		permission: clustermap.PermissionNone, policy: role.Policy, sessionPolicy: s.Policy, limitingKey: s.issuerKey}, nil
}

// sessionCache spares a request the decryption of its token and the parsing of its policy. An entry says nothing about validity.
type sessionCache struct {
	mutex    sync.RWMutex
	sessions map[string]*Session // by token
}

func (c *sessionCache) getSession(current *settings.Settings, token string) (*Session, error) {
	c.mutex.RLock()
	session := c.sessions[token]
	c.mutex.RUnlock()
	if session != nil {
		return session, nil
	}
	session, err := openSession(current, token)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sessions == nil || len(c.sessions) >= maxCachedSessions {
		c.sessions = map[string]*Session{}
	}
	c.sessions[strings.Clone(token)] = session
	return session, nil
}

// findPrincipal returns the access key with keyID or, if token is not empty, its session, and the secret of either.
func (v *Verifier) findPrincipal(keyID, token string) (_ Principal, secret string, _ error) {
	current, now := v.config.GetSettings(), v.config.Now()
	if token == "" || current == nil || current.CheckRootKey() != nil {
		key, err := FindKey(current, keyID, now)
		if err != nil {
			return Principal{}, "", err
		}
		return Principal{Key: key}, key.Secret, nil
	}
	session, err := v.sessions.getSession(current, token)
	switch {
	case err != nil:
	case session.AccessKeyID != keyID:
		err = fmt.Errorf("%w: it belongs to another access key ID", ErrMalformedToken)
	case !now.Before(session.ExpiryTime):
		err = fmt.Errorf("%w at %s", ErrExpiredToken, session.ExpiryTime.Format(time.RFC3339))
	default:
		_, err = session.resolve(current)
	}
	if err != nil {
		return Principal{}, "", err
	}
	return Principal{Session: session}, session.Secret, nil
}
