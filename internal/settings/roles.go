package settings

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
)

// The bounds of a session's duration, as on AWS.
const (
	MinSessionDuration = 15 * time.Minute
	MaxSessionDuration = 12 * time.Hour
)

// The beginnings of the principals' names in keySummaries. No access key has a slash.
const (
	RolePrincipalPrefix     = "role/"
	ProviderPrincipalPrefix = "oidc/"
)

// Roles has the roles by name.
var Roles = DefineKind(Definition{Number: 21, Name: "role", MinFormat: clustermap.FormatVersion5}, deriveFromRole).
	withSecrets(func(role *Role) []*string { return []*string{&role.SealingSecret, &role.PreviousSealingSecret} })

var roleNamePattern = regexp.MustCompile(`^[\w+=,.@-]{1,64}$`)

// RoleSpec is what an operator says of a role.
type RoleSpec struct {
	Name   string      `json:"name"`
	Policy *iam.Policy `json:"policy"`
	// Provider is the OIDC provider whose tokens may assume the role if they have all Claims. No access key may then.
	Provider          string            `json:"provider,omitempty"`
	Claims            map[string]string `json:"claims,omitempty"`
	MaxSessionSeconds int64             `json:"max_session_seconds"`
}

// Role is an identity whose credentials are temporary.
type Role struct {
	RoleSpec
	ID           string    `json:"id"` // random, so that a later role with the same name has another
	CreationTime time.Time `json:"creation_time"`
	// SealingSecret seals the tokens of new sessions. PreviousSealingSecret, unless empty, still opens those from before a rotation.
	SealingSecret         string `json:"sealing_secret"`
	PreviousSealingSecret string `json:"previous_sealing_secret,omitempty"`
}

// deriveFromRole makes every set refuse the requests that were authorized before this change.
func deriveFromRole(c *Change, previous, next *Role) {
	stored := cmp.Or(previous, next)
	principal := RolePrincipalPrefix + stored.Name
	if next == nil {
		keySummaries.Delete(c, principal)
		return
	}
	summary := c.derivePrincipalSummary(principal, stored.RoleSpec, next.RoleSpec)
	if c.format >= clustermap.FormatVersion6 {
		revision := c.Revision
		if previous != nil && previous.SealingSecret == next.SealingSecret {
			revision = c.getPrincipalPartRevision(principal, partSealingSecret)
		}
		summary.SecretDigest = AccessDigest{revision, revision}
	}
	keySummaries.Put(c, principal, summary)
}

func generateSealingSecret() string { return rand.Text() + rand.Text() }

func (s *RoleSpec) validate(current *Settings) error {
	switch {
	case !roleNamePattern.MatchString(s.Name):
		return fmt.Errorf("role name %.100q is invalid: use 1 to 64 letters, digits and the characters _+=,.@-", s.Name)
	case s.Policy == nil:
		return errors.New("a role needs a policy")
	case s.MaxSessionSeconds < int64(MinSessionDuration.Seconds()) || s.MaxSessionSeconds > int64(MaxSessionDuration.Seconds()):
		return fmt.Errorf("the longest session must be from 15 minutes to 12 hours, not %d seconds", s.MaxSessionSeconds)
	case s.Provider == "" && len(s.Claims) > 0:
		return errors.New("--claim needs --oidc-provider")
	case s.Provider != "" && Providers.Get(current, s.Provider) == nil:
		return newNoSuchProviderError(s.Provider)
	case s.Provider != "" && len(s.Claims) == 0:
		return fmt.Errorf("--oidc-provider needs a --claim such as groups=editors; to admit every user of %s, use --claim aud=%s",
			s.Provider, Providers.Get(current, s.Provider).ClientID)
	}
	for name, value := range s.Claims {
		if name == "" || value == "" {
			return fmt.Errorf("claim %.100q needs a name and a value", name+"="+value)
		}
	}
	return s.Policy.CheckForIdentity()
}

func (s *RoleSpec) isEquivalent(other *RoleSpec) bool {
	return s.Policy.IsEquivalent(other.Policy) && s.Provider == other.Provider && maps.Equal(s.Claims, other.Claims) &&
		s.MaxSessionSeconds == other.MaxSessionSeconds
}

// The commands of roles. Each returns once every set has applied it.
type (
	// CreateRole adds a role. It succeeds too if an equal one exists.
	CreateRole struct{ RoleSpec }
	// UpdateRole replaces a role's specification. Its sessions continue, under the new policy.
	UpdateRole struct{ RoleSpec }
	// RotateRole replaces a role's sealing secret, which ends its sessions unless KeepsSessions is set.
	RotateRole struct {
		Name          string `json:"name"`
		KeepsSessions bool   `json:"keeps_sessions,omitempty"`
	}
	// RemoveRole removes a role and ends its sessions.
	RemoveRole struct {
		Name string `json:"name"`
	}
)

// RemoveRoleCommand is the name of RemoveRole.
const RemoveRoleCommand = "role remove"

func init() {
	DefineCommand[CreateRole]("role create")
	DefineCommand[UpdateRole]("role update")
	DefineCommand[RotateRole]("role rotate")
	DefineCommand[RemoveRole](RemoveRoleCommand)
}

// Apply implements Command.
func (command CreateRole) Apply(c *Change) error {
	c.Subject = command.Name
	existing := Roles.Get(c.Settings, command.Name)
	switch err := command.validate(c.Settings); {
	case err != nil:
		return err
	case existing == nil:
		if err := c.checkNotInBucketPolicies(iam.PrincipalName{RoleName: command.Name}); err != nil {
			return err
		}
		Roles.Put(c, command.Name, Role{RoleSpec: command.RoleSpec, ID: "AROA" + rand.Text()[:17], CreationTime: c.Time, SealingSecret: generateSealingSecret()})
	case !existing.isEquivalent(&command.RoleSpec):
		return fmt.Errorf("role %s already exists with other settings; `poolstore role update` replaces them", command.Name)
	}
	return nil
}

// copyRole returns the named role for a command to modify.
func (c *Change) copyRole(name string) (Role, error) {
	role := Roles.GetOrZero(c.Settings, name)
	if c.Subject = name; role.Name == "" {
		return role, fmt.Errorf("role %q does not exist; `poolstore role list` shows the roles", name)
	}
	return role, nil
}

// Apply implements Command.
func (command UpdateRole) Apply(c *Change) error {
	role, err := c.copyRole(command.Name)
	if err := cmp.Or(err, command.validate(c.Settings)); err != nil {
		return err
	}
	role.RoleSpec = command.RoleSpec
	Roles.Put(c, role.Name, role)
	return nil
}

// Apply implements Command.
func (command RotateRole) Apply(c *Change) error {
	role, err := c.copyRole(command.Name)
	if err != nil {
		return err
	}
	if role.PreviousSealingSecret = ""; command.KeepsSessions {
		role.PreviousSealingSecret = role.SealingSecret
	}
	role.SealingSecret = generateSealingSecret()
	Roles.Put(c, role.Name, role)
	return nil
}

// Apply implements Command.
func (command RemoveRole) Apply(c *Change) error {
	_, err := c.copyRole(command.Name)
	Roles.Delete(c, command.Name)
	return err
}

// HasSealingSecret reports whether secret still opens the tokens of r, which may be nil.
func (r *Role) HasSealingSecret(secret string) bool {
	return r != nil && secret != "" && (secret == r.SealingSecret || secret == r.PreviousSealingSecret)
}
