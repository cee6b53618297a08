package admin

import (
	"context"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	routeEncryption     = "encryption"
	routeAbandonRootKey = "abandon-root-key"
)

// EncryptionQuery selects the parts of an EncryptionStatus.
type EncryptionQuery struct {
	CountsBodies bool `json:"count_bodies,omitempty"`
}

// EncryptionStatus is the reply of `poolstore encryption status`.
type EncryptionStatus struct {
	control.EncryptionStatus
	Pools []PoolEncryption `json:"pools"`
}

// PoolEncryption counts the versions whose records a pool holds, without markers. During a move, two pools can count the same version.
type PoolEncryption struct {
	Name              string `json:"name"`
	EncryptedVersions int64  `json:"encrypted_versions"`
	EncryptedBytes    int64  `json:"encrypted_bytes"`
	PlainVersions     int64  `json:"plain_versions"`
	PlainBytes        int64  `json:"plain_bytes"`
	// PlainTieredVersions is the part of PlainVersions that is in a tier.
	PlainTieredVersions int64 `json:"plain_tiered_versions"`
	// UncountedSets have not answered, so the counts are too low.
	UncountedSets []clustermap.SetID `json:"uncounted_sets,omitempty"`
}

// GetEncryptionStatus returns the state of the keys.
func (c *Client) GetEncryptionStatus(ctx context.Context, query EncryptionQuery) (EncryptionStatus, error) {
	return queryRoute[EncryptionStatus](ctx, c, routeEncryption, query)
}

// AbandonRootKeys gives up the root keys that no node has, on the authority of the cluster secret.
func (c *Client) AbandonRootKeys(ctx context.Context, clusterSecret string, isDryRun bool) (settings.RootKeyLoss, error) {
	return callLastResortRoute[settings.RootKeyLoss](ctx, c, clusterSecret, routeAbandonRootKey, control.LastResortOptions{IsDryRun: isDryRun}, isDryRun)
}

func (h *Handler) getEncryptionStatus(ctx context.Context, query EncryptionQuery) (status EncryptionStatus, err error) {
	status.Pools = []PoolEncryption{}
	if status.EncryptionStatus, err = h.config.Agent.GetEncryptionStatus(ctx); err != nil || !query.CountsBodies {
		return status, err
	}
	m := h.config.Agent.GetMap()
	sets := m.ListLiveSets()
	reports, errs := make([]catalog.SetUsageReport, len(sets)), make([]error, len(sets))
	err = callEverySet(ctx, sets, func(ctx context.Context, index int, set clustermap.SetID) error {
		reports[index], errs[index] = h.config.GetDataServices().Reports.ListBucketUsage(ctx, set)
		return nil
	})
	for index, set := range sets {
		name := m.GetSetPool(set).Name
		poolIndex := slices.IndexFunc(status.Pools, func(pool PoolEncryption) bool { return pool.Name == name })
		if poolIndex < 0 {
			poolIndex, status.Pools = len(status.Pools), append(status.Pools, PoolEncryption{Name: name})
		}
		pool := &status.Pools[poolIndex]
		if pool.addReport(reports[index]); errs[index] != nil {
			pool.UncountedSets = append(pool.UncountedSets, set)
		}
	}
	return status, err
}

func (p *PoolEncryption) addReport(report catalog.SetUsageReport) {
	for _, bucket := range report.Buckets {
		for _, counted := range bucket.Tiers {
			versionCount := counted.Versions - counted.Markers
			if counted.IsEncrypted {
				p.EncryptedVersions, p.EncryptedBytes = p.EncryptedVersions+versionCount, p.EncryptedBytes+counted.Bytes
				continue
			}
			if p.PlainVersions, p.PlainBytes = p.PlainVersions+versionCount, p.PlainBytes+counted.Bytes; counted.Tier != "" {
				p.PlainTieredVersions += versionCount
			}
		}
	}
}
