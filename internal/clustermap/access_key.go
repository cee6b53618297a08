package clustermap

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/poolstore/poolstore/internal/iam"
)

// MaxObjectKeyBytes is the limit of S3.
const MaxObjectKeyBytes = 1024

var (
	accessKeyPattern  = regexp.MustCompile(`^[A-Za-z0-9._-]{3,128}$`)
	secretKeyPattern  = regexp.MustCompile(`^[!-~]{8,128}$`)
	bucketNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?(\.[a-z0-9]([a-z0-9-]*[a-z0-9])?)*$`)
)

// Permission is an access level. Its number is stored and says nothing about its rank.
type Permission uint8

// The access levels.
const (
	PermissionRead Permission = iota + 1
	PermissionWrite
	PermissionAdmin
	// PermissionAppend adds versions and markers, but never destroys a version's data.
	PermissionAppend
	PermissionMetrics
	// PermissionNone has only what policies allow. It needs format version 5.
	PermissionNone
)

// rankedPermissions is ordered so that each level includes the earlier ones.
var rankedPermissions = []Permission{
	PermissionNone, PermissionMetrics, PermissionRead, PermissionAppend, PermissionWrite, PermissionAdmin,
}

var permissionNames = map[Permission]string{
	PermissionMetrics: "metrics", PermissionRead: "read", PermissionAppend: "append",
	PermissionWrite: "write", PermissionAdmin: "admin", PermissionNone: "none",
}

// PermissionChoices lists the names that ParsePermission accepts.
const PermissionChoices = "none, metrics, read, append, write or admin"

// Includes reports whether p allows all that required does. Nothing includes an invalid permission.
func (p Permission) Includes(required Permission) bool {
	requiredRank := slices.Index(rankedPermissions, required)
	return requiredRank >= 0 && slices.Index(rankedPermissions, p) >= requiredRank
}

// String returns one of PermissionChoices, or "invalid".
func (p Permission) String() string { return cmp.Or(permissionNames[p], "invalid") }

// ParsePermission parses one of PermissionChoices in any letter case.
func ParsePermission(text string) (Permission, error) {
	for permission, name := range permissionNames {
		if strings.EqualFold(strings.TrimSpace(text), name) {
			return permission, nil
		}
	}
	return 0, fmt.Errorf("permission %q is invalid: use %s", text, PermissionChoices)
}

// AccessKey is a credential for S3 and the admin API. Only its policy changes after its creation.
type AccessKey struct {
	ID           string     `json:"ID"`
	Secret       string     `json:"Secret"`
	Permission   Permission `json:"Permission"`
	Buckets      []string   `json:"Buckets"`            // empty means every bucket
	Prefixes     []string   `json:"Prefixes,omitempty"` // of object keys, in each of the buckets; empty means every object
	CreationTime time.Time  `json:"CreationTime"`
	ExpiryTime   time.Time  `json:"ExpiryTime,omitzero"` // zero means never
	// Policy allows more than Permission, or denies a part of it. It needs format version 5.
	Policy *iam.Policy `json:"Policy,omitempty"`
}

// IsScoped reports whether the key is limited to buckets or prefixes.
func (k *AccessKey) IsScoped() bool { return len(k.Buckets)+len(k.Prefixes) > 0 }

// IsSameCredential reports whether other, which may be nil, is k with any policy, and not a later key with its ID.
func (k *AccessKey) IsSameCredential(other *AccessKey) bool {
	return k == other || other != nil && k.ID == other.ID && k.Secret == other.Secret && k.CreationTime.Equal(other.CreationTime)
}

// NeedsFormat5 reports whether the release of format version 4 cannot read the key.
func (k *AccessKey) NeedsFormat5() bool { return k.Policy != nil || k.Permission == PermissionNone }

// IsExpired reports whether the key is no longer valid at now.
func (k *AccessKey) IsExpired(now time.Time) bool {
	return !k.ExpiryTime.IsZero() && !now.Before(k.ExpiryTime)
}

// IsValidBucketName reports whether a bucket can have the given name.
func IsValidBucketName(name string) bool {
	_, addressErr := netip.ParseAddr(name)
	return addressErr != nil && len(name) >= 3 && len(name) <= 63 && bucketNamePattern.MatchString(name)
}

// Validate also refuses a scope that could match nothing, or that is probably meant as a pattern.
func (k *AccessKey) Validate() error {
	switch {
	case !accessKeyPattern.MatchString(k.ID):
		return fmt.Errorf("access key %q is invalid: use 3 to 128 letters, digits, dots, underscores and hyphens", k.ID)
	case !secretKeyPattern.MatchString(k.Secret):
		return errors.New("secret key is invalid: use 8 to 128 printable ASCII characters without spaces")
	case permissionNames[k.Permission] == "":
		return fmt.Errorf("permission %d is invalid: use %s", k.Permission, PermissionChoices)
	case k.Permission == PermissionMetrics && k.IsScoped():
		return errors.New("a metrics key reads no bucket, so it takes neither --bucket nor --prefix")
	case k.Policy != nil && (k.Permission == PermissionAdmin || k.Permission == PermissionMetrics):
		return fmt.Errorf("a key with the %s permission takes no policy; use the permission none, read, append or write", k.Permission)
	}
	for _, bucket := range k.Buckets {
		if !IsValidBucketName(bucket) {
			return fmt.Errorf("no bucket can be named %q: --bucket takes whole names without wildcards, "+
				"and --prefix limits a key to a part of a bucket", bucket)
		}
	}
	for _, prefix := range k.Prefixes {
		if prefix == "" || len(prefix) > MaxObjectKeyBytes || !utf8.ValidString(prefix) ||
			strings.Contains(prefix, "*") {
			return fmt.Errorf(
				"prefix %.64q is invalid: use the first 1 to %d bytes of the object keys, without wildcards",
				prefix, MaxObjectKeyBytes)
		}
	}
	if k.Policy != nil {
		return k.Policy.CheckForIdentity()
	}
	return nil
}
