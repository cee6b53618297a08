package settings

import (
	"fmt"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
)

// A set holds no policy, but from format version 6 it has a digest of each. So it can tell that an overridden control group has lost a change,
// and refuses the restored settings as it does for a lost revocation. The leader repeats the change if the digest shows that it was the
// deletion of a policy or of a public access block. Otherwise a policy that denies everything, or a full block, replaces the lost one.

const (
	lostIdentityPolicy = `{"Version": "2012-10-17", "Statement": [{"Sid": "PolicyWasLost", "Effect": "Deny", "Action": "s3:*", "Resource": "*"}]}`
	lostBucketPolicy   = `{"Version": "2012-10-17", "Statement": [{"Sid": "PolicyWasLost", "Effect": "Deny", "Principal": "*", "Action": "s3:*",
  "Resource": ["arn:aws:s3:::%[1]s", "arn:aws:s3:::%[1]s/*"]}]}`
	// bucketSubjectPrefix precedes a bucket's ID in LostAccessChange.Subject.
	bucketSubjectPrefix = "bucket/"
)

// LostAccessChange is a set's digest of one part of a key, role, provider or bucket that is newer than the control group's.
type LostAccessChange struct {
	Subject string       `json:"subject"`
	Part    accessPart   `json:"part"`
	Digest  AccessDigest `json:"digest"`
}

// FindLostAccess returns the command, without Keys, that gives next the first revocations and changes of policies which only s has.
func (s *Settings) FindLostAccess(next *Settings) RecoverKeys {
	return RecoverKeys{RevokedKeyIDs: s.ListLostRevocations(next), AccessChanges: s.listLostAccessChanges(next)}
}

// listLostAccessChanges returns the first of the later summaries of s whose subjects next may decide differently.
func (s *Settings) listLostAccessChanges(next *Settings) (changes []LostAccessChange) {
	if restorations.Count(next) == 0 || next.Revision <= s.Revision {
		return nil
	}
	compare := func(subject string, part accessPart, own, restored *AccessDigest, restoredRevision uint64) {
		if own.Revision > restoredRevision && own.Value != restored.Value {
			changes = append(changes, LostAccessChange{subject, part, *own})
		}
	}
	for name, own := range keySummaries.List(s) {
		if restored := keySummaries.Get(next, name); restored != nil {
			for _, part := range []accessPart{partPolicy, partSealingSecret} {
				compare(name, part, own.getDigest(part), restored.getDigest(part), next.getPrincipalPartRevision(name, part))
			}
		}
	}
	for id, own := range bucketSummaries.List(s) {
		if restored := bucketSummaries.Get(next, id); restored != nil {
			for _, part := range []accessPart{partPolicy, partPublicAccessBlock} {
				compare(bucketSubjectPrefix+id, part, own.getDigest(part), restored.getDigest(part), next.getBucketPartRevision(id, part))
			}
		}
	}
	return changes[:min(len(changes), maxLostRevocations)]
}

// recoverAccess replaces the parts of changes, unless they have changed since their loss. It ends after about rewrapBatchBytes.
// Each gets the present revision even if it stays the same, so that no set reports it again.
func (c *Change) recoverAccess(changes []LostAccessChange) {
	bucketNames, byteCount := map[string]string{}, 0
	for name, bucket := range c.base.ListBuckets() {
		bucketNames[formatBucketID(bucket.ID)] = name
	}
	for _, lost := range changes {
		id, isBucket := strings.CutPrefix(lost.Subject, bucketSubjectPrefix)
		switch name, exists := bucketNames[id]; {
		case byteCount >= rewrapBatchBytes:
			return
		case isBucket && exists && c.base.getBucketPartRevision(id, lost.Part) < lost.Digest.Revision:
			c.recoverBucketAccess(*c.GetBucket(name), lost)
			summary := bucketSummaries.GetOrZero(c.Settings, id)
			c.renewDigest(summary.getDigest(lost.Part))
			bucketSummaries.Put(c, id, summary)
			byteCount += len(c.base.getEntry(entryKey{Buckets.number, name}).encoded)
		case !isBucket && c.HasKey(id) && c.base.getPrincipalPartRevision(id, lost.Part) < lost.Digest.Revision:
			byteCount += len(c.base.getEntry(c.recoverPrincipal(lost)).encoded)
			if summary := keySummaries.GetOrZero(c.Settings, id); c.HasKey(id) {
				c.renewDigest(summary.getDigest(lost.Part))
				keySummaries.Put(c, id, summary)
			}
		}
	}
}

func (c *Change) renewDigest(digest *AccessDigest) {
	if c.format >= clustermap.FormatVersion6 {
		digest.Revision = c.Revision
	}
}

// recoverPrincipal returns the key of the entry that it has changed.
func (c *Change) recoverPrincipal(lost LostAccessChange) entryKey {
	principal, digest := lost.Subject, lost.Digest.Value
	if name, isRole := strings.CutPrefix(principal, RolePrincipalPrefix); isRole {
		role := *Roles.Get(c.Settings, name)
		if lost.Part == partSealingSecret && c.CheckRootKey() == nil {
			role.SealingSecret, role.PreviousSealingSecret = generateSealingSecret(), ""
		} else if lost.Part == partSealingSecret || c.digestAccess(role.RoleSpec) != digest {
			role.Policy = c.parseLostPolicy(lostIdentityPolicy)
		}
		Roles.Put(c, name, role)
		return entryKey{Roles.number, name}
	}
	if name, isProvider := strings.CutPrefix(principal, ProviderPrincipalPrefix); isProvider {
		if provider := Providers.Get(c.Settings, name); c.digestAccess(provider) == digest {
			Providers.Put(c, name, *provider)
		} else {
			Providers.Delete(c, name)
		}
		return entryKey{Providers.number, name}
	}
	key := *c.GetKey(principal)
	key.Policy = c.recoverPolicy(key.Policy, digest, lostIdentityPolicy)
	c.PutKey(key)
	return entryKey{Keys.number, principal}
}

func (c *Change) recoverBucketAccess(bucket clustermap.Bucket, lost LostAccessChange) {
	access := &bucket.Access
	if lost.Part == partPolicy {
		access.Policy = c.recoverPolicy(access.Policy, lost.Digest.Value, fmt.Sprintf(lostBucketPolicy, bucket.Name))
	} else if c.digestAccess(access.GetPublicAccessBlock()) != lost.Digest.Value {
		access.PublicAccessBlock, access.HasNoPublicAccessBlock = nil, true
		access.HasNoPublicAccessBlock = c.digestAccess(access.GetPublicAccessBlock()) == lost.Digest.Value
	}
	c.PutBucket(bucket)
}

// recoverPolicy returns restored or nil if that has digest, and otherwise the policy with the text replacement.
func (c *Change) recoverPolicy(restored *iam.Policy, digest uint64, replacement string) *iam.Policy {
	switch digest {
	case c.digestAccess(restored):
		return restored
	case c.digestAccess(nil):
		return nil
	}
	return c.parseLostPolicy(replacement)
}

func (c *Change) parseLostPolicy(text string) *iam.Policy {
	policy, err := iam.Parse(text)
	if err != nil {
		c.err = fmt.Errorf("parse the replacement of a lost policy: %w", err)
	}
	return policy
}

// ListLostPolicies names the keys, roles and buckets whose policy denies everything because its last change was lost.
func (s *Settings) ListLostPolicies() (subjects []string) {
	if restorations.Count(s) == 0 {
		return nil
	}
	for id, key := range s.ListKeys() {
		if key.Policy.GetText() == lostIdentityPolicy {
			subjects = append(subjects, "key "+id)
		}
	}
	for name, role := range Roles.List(s) {
		if role.Policy.GetText() == lostIdentityPolicy {
			subjects = append(subjects, "role "+name)
		}
	}
	for name, bucket := range s.ListBuckets() {
		if policy := bucket.Access.Policy; policy != nil && policy.GetText() == fmt.Sprintf(lostBucketPolicy, name) {
			subjects = append(subjects, "bucket "+name)
		}
	}
	return subjects
}
