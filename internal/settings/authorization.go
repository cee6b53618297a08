package settings

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// A gateway authorizes a request with its own copy of the settings, and the request names that revision. The set or control
// leader that performs it holds no policy. It only checks that nothing which the decision has read has changed since:
//
//   - the entry of the principal in keySummaries, which is stored again with each change of a key or a role;
//   - that of a session's issuer;
//   - BucketSummary.AccessRevision;
//   - from format version 6, the entry of requestFences.
//
// A change of those returns after every set has applied it. So no later request is decided by the old values.

// AnonymousPrincipal is the principal of an unsigned request. No access key has this ID.
const AnonymousPrincipal = "*"

// The errors of CheckAuthorization. The request had no effect.
var (
	ErrPrincipalRevoked      = rpc.NewError("catalog.access_key_revoked", "access key is revoked")
	ErrAuthorizationOutdated = rpc.NewError("settings.authorization_outdated", "a policy has changed since the request was authorized")
)

// CheckAuthorization returns an error unless a decision at revision still holds. principal is empty for the cluster's
// own requests, and issuer unless principal is a role. It also works on a set's copy of the settings.
func (s *Settings) CheckAuthorization(principal, issuer string, bucket *BucketSummary, revision uint64) error {
	if principal == "" {
		return nil
	}
	for _, name := range [...]string{principal, issuer} {
		if name == "" || name == AnonymousPrincipal {
			continue
		}
		if found := s.getEntry(entryKey{keySummaries.number, name}); found == nil {
			return ErrPrincipalRevoked
		} else if found.revision > revision {
			return ErrAuthorizationOutdated
		}
	}
	if bucket.AccessRevision > revision || s.fenceRevision > revision {
		return ErrAuthorizationOutdated
	}
	return nil
}

// requireFormat5 refuses a feature that adds a field to a kind of an earlier format version.
func (c *Change) requireFormat5(feature string) error {
	return CheckFormat5(c.format, feature)
}

// CheckFormat5 returns an error that names feature and the remedy if active is below format version 5.
func CheckFormat5(active clustermap.FormatVersion, feature string) error {
	if active >= clustermap.FormatVersion5 {
		return nil
	}
	return fmt.Errorf("%w: %s needs format version %d, and the cluster has %d; install this release on every node, "+
		"and run `poolstore cluster upgrade`", ErrFormatTooOld, feature, clustermap.FormatVersion5, active)
}

// ErrFormatTooOld is the error of CheckFormat5.
var ErrFormatTooOld = rpc.NewError("settings.format_too_old", "the cluster is not upgraded")

// accessDefaults has at most one entry, with the empty name.
var accessDefaults = DefineKind[AccessDefaults](Definition{Number: 20, Name: "default for public access", MinFormat: clustermap.FormatVersion5}, nil)

// AccessDefaults is what new buckets get, and the command that sets it.
type AccessDefaults struct {
	// AllowsPublicAccess creates buckets without a public access block.
	AllowsPublicAccess bool `json:"allows_public_access,omitempty"`
}

// SetPublicAccess removes or restores the public access block of an existing bucket.
type SetPublicAccess struct {
	Bucket    string `json:"bucket"`
	IsAllowed bool   `json:"is_allowed"`
}

// SetQuota sets the quota of an existing bucket, or removes it if Bytes is zero.
type SetQuota struct {
	Bucket string `json:"bucket"`
	Bytes  int64  `json:"bytes"`
}

// The names of SetPublicAccess and SetQuota. A name that starts with "bucket " would denote an S3 request.
const (
	PublicAccessCommand = "public-access"
	QuotaCommand        = "quota"
)

func init() {
	DefineCommand[AccessDefaults]("cluster public-access")
	DefineCommand[SetQuota](QuotaCommand)
	DefineCommand[SetPublicAccess](PublicAccessCommand)
}

// Apply implements Command.
func (command AccessDefaults) Apply(c *Change) error {
	if c.Subject = "block"; command.AllowsPublicAccess {
		c.Subject = "allow"
	}
	accessDefaults.Put(c, "", command)
	return nil
}

// Apply implements Command.
func (command SetPublicAccess) Apply(c *Change) error {
	return c.editBucket(command.Bucket, "a change of public access", func(bucket *clustermap.Bucket) {
		bucket.Access.PublicAccessBlock, bucket.Access.HasNoPublicAccessBlock = nil, command.IsAllowed
	})
}

// Apply implements Command.
func (command SetQuota) Apply(c *Change) error {
	if command.Bytes < 0 {
		return fmt.Errorf("the quota of %d bytes is negative", command.Bytes)
	}
	return c.editBucket(command.Bucket, "a quota", func(bucket *clustermap.Bucket) { bucket.Access.QuotaBytes = command.Bytes })
}

// editBucket applies an operator's command that needs format version 5 to the named bucket.
func (c *Change) editBucket(name, feature string, edit func(*clustermap.Bucket)) error {
	current := c.GetBucket(name)
	if c.Subject = name; current == nil || name == clustermap.KeyListBucket {
		return fmt.Errorf("%w: %q", ErrNoSuchBucket, name)
	}
	if err := c.requireFormat5(feature); err != nil {
		return err
	}
	edited := *current
	edit(&edited)
	c.PutBucket(edited)
	return nil
}
