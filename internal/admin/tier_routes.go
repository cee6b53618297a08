package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/tier"
)

// TierInfo describes a tier without its secret.
type TierInfo struct {
	Name         string `json:"name"`
	Endpoint     string `json:"endpoint"`
	Region       string `json:"region"`
	Bucket       string `json:"bucket"`
	Prefix       string `json:"prefix"`
	AccessKey    string `json:"access_key"`
	StorageClass string `json:"storage_class,omitempty"`
}

func (h *Handler) listTiers(context.Context, struct{}) ([]TierInfo, error) {
	tiers, infos := h.config.Agent.GetSettings().Tiers, []TierInfo{}
	for _, name := range slices.Sorted(maps.Keys(tiers)) {
		remote := tiers[name]
		infos = append(infos, TierInfo{Name: name, Endpoint: remote.Endpoint, Region: remote.Region,
			Bucket: remote.Bucket, Prefix: remote.Prefix, AccessKey: remote.AccessKey, StorageClass: remote.StorageClass})
	}
	return infos, nil
}

// checkTier proves that config gives the needed access and, if it changes the URL of a tier in use,
// that the new URL leads to this cluster's objects.
func (h *Handler) checkTier(ctx context.Context, config clustermap.Tier) error {
	settings := h.config.Agent.GetSettings()
	if err := settings.Derive().AddTier(config); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, tierCheckTimeout)
	defer cancel()
	if err := tier.Check(ctx, config); err != nil {
		return fmt.Errorf("the tier is not usable: %w; check its endpoint, bucket and credentials", err)
	}
	old := settings.Tiers[clustermap.NormalizeTierName(config.Name)]
	if old == nil || old.Endpoint == config.Endpoint {
		return nil
	}
	clusterID := h.config.Agent.GetMap().ClusterID
	hasObjects, err := tier.HasObjects(ctx, config, clusterID)
	if hasObjects || err != nil {
		return err
	}
	isInUse, err := h.config.GetDataServices().Catalog.IsTierInUse(ctx, old.Name)
	if isInUse {
		return fmt.Errorf("tier %s holds versions, and %s has no object under %s/%s; copy the objects there first",
			old.Name, config.Endpoint, config.Bucket, config.FormatObjectKey(clusterID+"/"))
	}
	return err
}
