package settings

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
)

// A set holds no policy, but from format version 6 it has a digest of each. So it can tell that an overridden control group has lost a change,
// and refuses the restored settings as it does for a lost revocation. The leader repeats the change if the digest shows that it was the
// deletion of a policy, or the return of the public access block. Otherwise a policy that denies everything takes the place of the lost one.

const (
	lostIdentityPolicy = `{"Version": "2012-10-17", "Statement": [{"Sid": "PolicyWasLost", "Effect": "Deny", "Action": "s3:*", "Resource": "*"}]}`
	lostBucketPolicy   = `{"Version": "2012-10-17", "Statement": [{"Sid": "PolicyWasLost", "Effect": "Deny", "Principal": "*", "Action": "s3:*",
  "Resource": ["arn:aws:s3:::%[1]s", "arn:aws:s3:::%[1]s/*"]}]}`
	// bucketSubjectPrefix precedes a bucket's ID in LostAccessChange.Subject.
	bucketSubjectPrefix = "bucket/"
)

// LostAccessChange is a set's summary of a key, role, provider or bucket that is newer than the control group's.
type LostAccessChange struct {
	Subject  string `json:"subject"`
	Revision uint64 `json:"revision"`
	Digest   uint64 `json:"digest"`
}

// digestAccess returns the AccessDigest of value, which must hold no secret. It is zero exactly before format version 6.
func (c *Change) digestAccess(value any) uint64 {
	if c.format < clustermap.FormatVersion6 {
		return 0
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		c.err = fmt.Errorf("encode a policy for its digest: %w", err)
	}
	return xxh3.Hash(encoded) | 1
}

func (c *Change) digestBucketAccess(access clustermap.BucketAccess) uint64 {
	return c.digestAccess([]any{access.Policy, access.GetPublicAccessBlock()})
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
	for name, own := range keySummaries.List(s) {
		// No digest shows the rotation of a role's secret.
		restored, revision := keySummaries.Get(next, name), keySummaries.GetRevision(s, name)
		if restored != nil && own.AccessDigest != 0 && revision > keySummaries.GetRevision(next, name) &&
			(own.AccessDigest != restored.AccessDigest || strings.HasPrefix(name, RolePrincipalPrefix)) {
			changes = append(changes, LostAccessChange{name, revision, own.AccessDigest})
		}
	}
	for id, own := range bucketSummaries.List(s) {
		restored, revision := bucketSummaries.Get(next, id), bucketSummaries.GetRevision(s, id)
		if restored != nil && own.AccessDigest != 0 && revision > bucketSummaries.GetRevision(next, id) && own.AccessDigest != restored.AccessDigest {
			changes = append(changes, LostAccessChange{bucketSubjectPrefix + id, revision, own.AccessDigest})
		}
	}
	return changes[:min(len(changes), maxLostRevocations)]
}

// recoverAccess stores the subjects of changes again, unless that has happened since their loss. It ends after about rewrapBatchBytes.
func (c *Change) recoverAccess(changes []LostAccessChange) {
	bucketDigests, byteCount := map[string]uint64{}, 0
	for _, lost := range changes {
		if id, isBucket := strings.CutPrefix(lost.Subject, bucketSubjectPrefix); isBucket {
			if bucketSummaries.GetRevision(c.Settings, id) < lost.Revision {
				bucketDigests[id] = lost.Digest
			}
		} else if byteCount < rewrapBatchBytes && c.HasKey(lost.Subject) && keySummaries.GetRevision(c.Settings, lost.Subject) < lost.Revision {
			byteCount += len(c.base.getEntry(c.recoverPrincipal(lost.Subject, lost.Digest)).encoded)
		}
	}
	for name, bucket := range c.base.ListBuckets() {
		if digest, isLost := bucketDigests[formatBucketID(bucket.ID)]; isLost && byteCount < rewrapBatchBytes {
			c.recoverBucketAccess(*bucket, digest)
			byteCount += len(c.base.getEntry(entryKey{Buckets.number, name}).encoded)
		}
	}
}

// recoverPrincipal returns the key of the entry that it has changed.
func (c *Change) recoverPrincipal(principal string, digest uint64) entryKey {
	if name, isRole := strings.CutPrefix(principal, RolePrincipalPrefix); isRole {
		role, canRotate := *Roles.Get(c.Settings, name), c.CheckRootKey() == nil
		if canRotate {
			role.SealingSecret, role.PreviousSealingSecret = generateSealingSecret(), ""
		}
		if !canRotate || c.digestAccess(role.RoleSpec) != digest {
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
	if digest == c.digestAccess(nil) {
		key.Policy = nil
	} else if digest != c.digestAccess(key.Policy) {
		key.Policy = c.parseLostPolicy(lostIdentityPolicy)
	}
	c.PutKey(key)
	return entryKey{Keys.number, principal}
}

func (c *Change) recoverBucketAccess(bucket clustermap.Bucket, digest uint64) {
	restored := bucket.Access
	for _, policy := range []*iam.Policy{restored.Policy, nil} {
		candidate := restored
		if candidate.Policy = policy; c.digestBucketAccess(candidate) != digest {
			candidate.PublicAccessBlock, candidate.HasNoPublicAccessBlock = nil, false
		}
		if c.digestBucketAccess(candidate) == digest {
			bucket.Access = candidate
			c.PutBucket(bucket)
			return
		}
	}
	bucket.Access.Policy = c.parseLostPolicy(fmt.Sprintf(lostBucketPolicy, bucket.Name))
	bucket.Access.PublicAccessBlock, bucket.Access.HasNoPublicAccessBlock = nil, false
	c.PutBucket(bucket)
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
