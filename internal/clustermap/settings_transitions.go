package clustermap

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
)

var (
	accessKeyPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{3,128}$`)
	secretKeyPattern = regexp.MustCompile(`^[!-~]{8,128}$`)
)

// Derive returns the next revision. Its maps may be modified, but the buckets, keys
// and tiers in them are shared and must be replaced instead.
func (s *Settings) Derive() *Settings {
	next := *s
	next.Revision++
	next.Buckets, next.Keys, next.Tiers = maps.Collect(maps.All(s.Buckets)), maps.Collect(maps.All(s.Keys)), maps.Collect(maps.All(s.Tiers))
	return &next
}

// SetBucketFrozen freezes or unfreezes an existing bucket.
func (s *Settings) SetBucketFrozen(name string, isFrozen bool) {
	bucket := *s.Buckets[name]
	bucket.Frozen = isFrozen
	s.Buckets[name] = &bucket
}

// AddKey validates and adds an access key.
func (s *Settings) AddKey(key AccessKey) error {
	switch {
	case !accessKeyPattern.MatchString(key.ID):
		return fmt.Errorf("access key %q is invalid: use 3 to 128 letters, digits, dots, underscores and hyphens", key.ID)
	case !secretKeyPattern.MatchString(key.Secret):
		return errors.New("secret key is invalid: use 8 to 128 printable ASCII characters without spaces")
	case key.Permission < PermissionRead || key.Permission > PermissionAdmin:
		return fmt.Errorf("permission %d is invalid: use read, write or admin", key.Permission)
	case slices.Contains(key.Buckets, ""):
		return errors.New("a bucket name in the key's scope is empty")
	case s.Keys[key.ID] != nil:
		return fmt.Errorf("access key %s already exists", key.ID)
	case slices.Contains(s.RevokedKeyIDs, key.ID):
		return fmt.Errorf("access key %s was revoked and its ID cannot be reused; choose another", key.ID)
	}
	s.Keys[key.ID] = &key
	return nil
}

// RevokeKey removes an access key, unless no cluster administrator would remain.
func (s *Settings) RevokeKey(id string) error {
	if s.Keys[id] == nil {
		return fmt.Errorf("access key %q does not exist; `poolstore key list` shows the keys", id)
	}
	delete(s.Keys, id)
	s.RevokedKeyIDs = append(slices.Clip(s.RevokedKeyIDs), id)
	for _, key := range s.Keys {
		if key.Permission == PermissionAdmin && len(key.Buckets) == 0 {
			return nil
		}
	}
	return fmt.Errorf("%s is the last key that can administer the cluster; run `poolstore key create --permission admin` first", id)
}

// CheckNotRevoked returns an error if the access key with the given ID was revoked.
func (s *Settings) CheckNotRevoked(id string) error {
	if slices.Contains(s.RevokedKeyIDs, id) {
		return fmt.Errorf("access key %s was revoked", id)
	}
	return nil
}

// ListTransitionTiers returns the tier of each transition in the bucket's lifecycle rules.
func (b *Bucket) ListTransitionTiers() (tiers []string) {
	for _, rule := range b.Lifecycle {
		for _, transition := range slices.Concat(rule.Transitions, rule.NoncurrentTransitions) {
			tiers = append(tiers, transition.Tier)
		}
	}
	return tiers
}

// String returns read, write or admin.
func (p Permission) String() string {
	if p < PermissionRead || p > PermissionAdmin {
		return "none"
	}
	return [...]string{"read", "write", "admin"}[p-PermissionRead]
}

// ParsePermission parses read, write or admin in any letter case.
func ParsePermission(text string) (Permission, error) {
	for permission := PermissionRead; permission <= PermissionAdmin; permission++ {
		if strings.EqualFold(strings.TrimSpace(text), permission.String()) {
			return permission, nil
		}
	}
	return 0, fmt.Errorf("permission %q is invalid: use read, write or admin", text)
}

// String returns auto, max or a rate such as "50 MiB/s".
func (t Throttle) String() string {
	switch {
	case t.Unlimited:
		return "max"
	case t.BytesPerSecond > 0:
		return humanize.IBytes(uint64(t.BytesPerSecond)) + "/s"
	}
	return "auto"
}

// ParseThrottle parses auto, max or a byte rate in any letter case. The "/s" is optional.
func ParseThrottle(text string) (Throttle, error) {
	normalized := strings.ToLower(strings.TrimSpace(text))
	if normalized == "auto" || normalized == "max" {
		return Throttle{Unlimited: normalized == "max"}, nil
	}
	rate, err := humanize.ParseBytes(strings.TrimSuffix(normalized, "/s"))
	if err != nil || rate == 0 || rate > math.MaxInt64 || strings.Contains(text, ",") { // a comma may be a decimal point
		return Throttle{}, fmt.Errorf("throttle %q is invalid: use auto, max or a positive rate such as 50MiB/s", text)
	}
	return Throttle{BytesPerSecond: int64(rate)}, nil
}
