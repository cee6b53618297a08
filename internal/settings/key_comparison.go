package settings

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// CheckSameKey returns an error unless existing is what a request to create requested would have produced,
// and is still valid at now. An empty requested.Secret matches any secret.
func CheckSameKey(existing, requested clustermap.AccessKey, now time.Time) error {
	requested.Secret, requested.CreationTime = cmp.Or(requested.Secret, existing.Secret), existing.CreationTime
	if existing.Policy.IsEquivalent(requested.Policy) {
		requested.Policy = existing.Policy
	}
	for _, key := range []*clustermap.AccessKey{&existing, &requested} {
		key.Buckets = slices.Compact(slices.Sorted(slices.Values(key.Buckets)))
		key.Prefixes = slices.Compact(slices.Sorted(slices.Values(key.Prefixes)))
		key.ExpiryTime = key.ExpiryTime.UTC()
	}
	var difference string
	switch {
	case existing.IsExpired(now):
		difference = "and has expired"
	case existing.Permission != requested.Permission:
		difference = fmt.Sprintf("with permission %s, not %s", existing.Permission, requested.Permission)
	case !slices.Equal(existing.Buckets, requested.Buckets):
		difference = fmt.Sprintf("with buckets %q, not %q", existing.Buckets, requested.Buckets)
	case !slices.Equal(existing.Prefixes, requested.Prefixes):
		difference = fmt.Sprintf("with prefixes %q, not %q", existing.Prefixes, requested.Prefixes)
	case !existing.ExpiryTime.Equal(requested.ExpiryTime):
		difference = "with another expiry time"
	case existing.Policy != requested.Policy:
		return fmt.Errorf("access key %s already exists with another policy; `poolstore key policy set` replaces that", existing.ID)
	case existing.Secret != requested.Secret:
		difference = "with another secret"
	case !reflect.DeepEqual(existing, requested): // covers every field that has no case above
		difference = "with other settings"
	default:
		return nil
	}
	return fmt.Errorf("access key %s already exists %s; a key cannot be changed, so choose another ID", existing.ID, difference)
}
