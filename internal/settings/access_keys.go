package settings

import (
	"cmp"
	"fmt"
	"iter"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
)

var (
	// Keys has the access keys by ID.
	Keys = DefineKind(Definition{Number: 3, Name: "access key"}, deriveFromKey).
		withSecrets(func(key *clustermap.AccessKey) []*string { return []*string{&key.Secret} })
	// keySummaries has an entry for each access key, role and OIDC provider, with its revision.
	keySummaries = DefineKind[KeySummary](Definition{Number: 4, Name: "set's access key", IsSentToSets: true}, nil)
	// revokedKeys has the IDs that cannot be used for a new key.
	revokedKeys = DefineKind[revokedKey](Definition{Number: 5, Name: "revoked access key"}, nil)
)

// maxForgettableKeys bounds the revoked IDs at about 600 KB. Safety needs none of them, because a request names
// the revision at which it was authenticated. They keep a script that is run again from restoring a revoked key.
// Tests lower it.
var maxForgettableKeys = 10000

type revokedKey struct {
	// IsForgettable is not set before format version 5, nor for an admin key: operators' commands and
	// the revocations that an override schedules name only its ID.
	IsForgettable bool `json:"is_forgettable,omitempty"`
}

// KeySummary is the part of an access key that decides key operations.
type KeySummary struct {
	// IsAppendOnly means that the key's writes must not destroy a version's data.
	IsAppendOnly bool `json:"is_append_only,omitempty"`
	// The rest needs format version 6. CreationRevision may be a later one if the principal is older than that.
	CreationRevision uint64 `json:"created,omitempty"`
	// PolicyDigest covers a key's policy, or the specification of a role or a provider.
	PolicyDigest AccessDigest `json:"policy,omitzero"`
	// SecretDigest has the revision of a role's sealing secret as its value too.
	SecretDigest AccessDigest `json:"sealing,omitzero"`
}

func deriveFromKey(c *Change, previous, next *clustermap.AccessKey) {
	if next == nil {
		keySummaries.Delete(c, previous.ID)
		return
	}
	summary := c.derivePrincipalSummary(next.ID, cmp.Or(previous, next).Policy, next.Policy)
	summary.IsAppendOnly = next.Permission == clustermap.PermissionAppend
	keySummaries.Put(c, next.ID, summary)
}

// GetKey returns the access key with the given ID, or nil.
func (s *Settings) GetKey(id string) *clustermap.AccessKey { return Keys.Get(s, id) }

// ListKeys returns the access keys in the order of their IDs.
func (s *Settings) ListKeys() iter.Seq2[string, *clustermap.AccessKey] { return Keys.List(s) }

// ListAdminKeyIDs returns the sorted IDs of the keys with the admin permission, whatever their scope.
func (s *Settings) ListAdminKeyIDs() (ids []string) {
	for id, key := range s.ListKeys() {
		if key.Permission == clustermap.PermissionAdmin {
			ids = append(ids, id)
		}
	}
	return ids
}

// ListRevokedKeyIDs returns the sorted IDs that are remembered as revoked, which those of admin keys always are.
func (s *Settings) ListRevokedKeyIDs() (ids []string) {
	for id := range revokedKeys.List(s) {
		ids = append(ids, id)
	}
	return ids
}

// MayHaveForgottenRevocations reports whether ListRevokedKeyIDs may lack a revoked key.
func (s *Settings) MayHaveForgottenRevocations() bool {
	return revokedKeys.Count(s) >= maxForgettableKeys
}

// HasKey also works on a set's copy of the settings.
func (s *Settings) HasKey(id string) bool { return keySummaries.Get(s, id) != nil }

// IsAppendOnlyKey also works on a set's copy of the settings.
func (s *Settings) IsAppendOnlyKey(id string) bool { return keySummaries.GetOrZero(s, id).IsAppendOnly }

// CheckNotRevoked returns an error if the access key with the given ID was revoked.
func (s *Settings) CheckNotRevoked(id string) error {
	if revokedKeys.Get(s, id) != nil {
		return fmt.Errorf("access key %s was revoked", id)
	}
	return nil
}

// PutKey creates or replaces an access key without any check.
func (c *Change) PutKey(key clustermap.AccessKey) { Keys.Put(c, key.ID, key) }

// RevokeKeyUnchecked revokes an existing access key, which may be the last administrator.
func (c *Change) RevokeKeyUnchecked(id string) {
	isForgettable := c.format >= clustermap.FormatVersion5 && Keys.GetOrZero(c.Settings, id).Permission != clustermap.PermissionAdmin
	Keys.Delete(c, id)
	revokedKeys.Put(c, id, revokedKey{IsForgettable: isForgettable})
	c.forgetOldestRevokedKey()
}

func (c *Change) forgetOldestRevokedKey() {
	if revokedKeys.Count(c.Settings) <= maxForgettableKeys {
		return
	}
	count, oldestID, oldestRevision := 0, "", c.Revision
	for id, key := range revokedKeys.List(c.Settings) {
		if !key.IsForgettable {
			continue
		}
		if count++; revokedKeys.GetRevision(c.Settings, id) < oldestRevision {
			oldestID, oldestRevision = id, revokedKeys.GetRevision(c.Settings, id)
		}
	}
	if count > maxForgettableKeys {
		revokedKeys.Delete(c, oldestID)
	}
}

// CreateKey validates and adds an access key.
type CreateKey struct{ Key clustermap.AccessKey }

// Apply implements Command.
func (command CreateKey) Apply(c *Change) error {
	key := command.Key
	c.Subject, key.CreationTime = key.ID, c.Time
	switch err := key.Validate(); {
	case err != nil:
		return err
	case c.format < clustermap.FormatVersion5 && key.NeedsFormat5():
		return c.requireFormat5("a key with a policy or the permission none")
	case key.IsExpired(key.CreationTime):
		return fmt.Errorf("the expiry time %s is not in the future", key.ExpiryTime.Format(time.RFC3339))
	case c.GetKey(key.ID) != nil:
		return fmt.Errorf("access key %s already exists", key.ID)
	case c.CheckNotRevoked(key.ID) != nil:
		return fmt.Errorf("access key %s was revoked and its ID cannot be reused; choose another", key.ID)
	}
	c.PutKey(key)
	return c.checkNotInBucketPolicies(iam.PrincipalName{KeyID: key.ID})
}

// checkNotInBucketPolicies keeps a new key or role from inheriting the grants of a removed one with the same name.
func (s *Settings) checkNotInBucketPolicies(principal iam.PrincipalName) error {
	for _, bucket := range s.ListBuckets() {
		if bucket.Access.Policy.NamesPrincipal(principal) {
			return fmt.Errorf("the policy of bucket %s still names a removed key or role %s%s; change that policy first, or choose another name",
				bucket.Name, principal.KeyID, principal.RoleName)
		}
	}
	return nil
}

// SetKeyPolicy replaces the policy of an access key, or removes it if Policy is nil.
type SetKeyPolicy struct {
	ID     string      `json:"id"`
	Policy *iam.Policy `json:"policy"`
}

func init() { DefineCommand[SetKeyPolicy]("key policy") }

// Apply implements Command.
func (command SetKeyPolicy) Apply(c *Change) error {
	key := Keys.GetOrZero(c.Settings, command.ID)
	if c.Subject, key.Policy = command.ID, command.Policy; key.ID == "" {
		return fmt.Errorf("access key %q does not exist; `poolstore key list` shows the keys", command.ID)
	}
	if err := cmp.Or(c.requireFormat5("a key's policy"), key.Validate()); err != nil {
		return err
	}
	c.PutKey(key)
	return nil
}

// RevokeKey removes an access key, unless no permanent cluster administrator would remain.
type RevokeKey struct{ ID string }

// Apply implements Command.
func (command RevokeKey) Apply(c *Change) error {
	revoked := c.GetKey(command.ID)
	if c.Subject = command.ID; revoked == nil {
		return fmt.Errorf("access key %q does not exist; `poolstore key list` shows the keys", command.ID)
	}
	c.RevokeKeyUnchecked(command.ID)
	if !isPermanentAdministrator(revoked) {
		return nil
	}
	for _, key := range c.ListKeys() {
		if isPermanentAdministrator(key) {
			return nil
		}
	}
	return fmt.Errorf("%s is the last key that can administer the cluster and does not expire; "+
		"run `poolstore key create --permission admin` first", command.ID)
}

func isPermanentAdministrator(key *clustermap.AccessKey) bool {
	return key.Permission == clustermap.PermissionAdmin && !key.IsScoped() && key.ExpiryTime.IsZero()
}
