package catalog

import (
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// SetSettings is the part of the cluster settings that decides key operations.
// It holds no secrets.
type SetSettings struct {
	Revision        uint64                                 `json:"Revision"`
	Buckets         map[clustermap.BucketID]BucketSettings `json:"Buckets"`
	AccessKeys      map[string]bool                        `json:"AccessKeys"`
	TransitionTiers []string                               `json:"TransitionTiers"`
	// AppendOnlyKeys are the access keys whose writes must not destroy a version's data.
	AppendOnlyKeys map[string]bool `json:"AppendOnlyKeys,omitempty"`
}

// BucketSettings is the part of a bucket's settings that decides key operations.
type BucketSettings struct {
	Versioning clustermap.Versioning `json:"Versioning"`
	Frozen     bool                  `json:"Frozen"`
	ObjectLock clustermap.ObjectLock `json:"ObjectLock"`
	// While IsImporting is set, only ImportPass, if it is not zero, may write.
	IsImporting  bool   `json:"IsImporting,omitempty"`
	ImportPass   uint32 `json:"ImportPass,omitempty"`
	SequenceBase uint64 `json:"SequenceBase,omitempty"`
}

// NewSetSettings selects what a set stores of the cluster settings.
func NewSetSettings(settings *clustermap.Settings) *SetSettings {
	result := &SetSettings{
		Revision: settings.Revision, Buckets: map[clustermap.BucketID]BucketSettings{}, AccessKeys: map[string]bool{},
		TransitionTiers: listTransitionTiers(settings),
	}
	for _, bucket := range settings.Buckets {
		result.Buckets[bucket.ID] = newBucketSettings(bucket)
	}
	for id, key := range settings.Keys {
		result.AccessKeys[id] = true
		if key.Permission == clustermap.PermissionAppend {
			if result.AppendOnlyKeys == nil {
				result.AppendOnlyKeys = map[string]bool{}
			}
			result.AppendOnlyKeys[id] = true
		}
	}
	return result
}

func newBucketSettings(bucket *clustermap.Bucket) BucketSettings {
	settings := BucketSettings{
		Versioning: bucket.Versioning, Frozen: bucket.Frozen, ObjectLock: bucket.ObjectLock,
		IsImporting: bucket.IsImporting(), ImportPass: bucket.GetActivePass(),
	}
	if bucket.Import != nil {
		settings.SequenceBase = bucket.Import.SequenceBase
	}
	return settings
}

// CheckRevision returns ErrStaleSettings unless s has at least the required revision.
func (s *SetSettings) CheckRevision(required uint64) error {
	if s.Revision < required {
		return fmt.Errorf("%w: it has revision %d and needs %d", ErrStaleSettings, s.Revision, required)
	}
	return nil
}

// listTransitionTiers returns the tiers that any lifecycle rule names, unless they are suspended.
func listTransitionTiers(settings *clustermap.Settings) (tiers []string) {
	for _, bucket := range settings.Buckets {
		tiers = append(tiers, bucket.ListTransitionTiers()...)
	}
	tiers = slices.DeleteFunc(tiers, func(tier string) bool { return tier == settings.SuspendedTier })
	slices.Sort(tiers)
	return slices.Compact(tiers)
}
