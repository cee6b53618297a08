package catalog

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// IsTierInUse reports whether any version or task names an object in a tier. The
// answer false stays true while no lifecycle rule names the tier, because the sets
// then refuse new transitions to it.
func (c *Client) IsTierInUse(ctx context.Context, tier string) (bool, error) {
	var isInUse atomic.Bool
	// One pass can miss a record that moves during it. Without a handoff, it moves only once.
	for epoch, passCount := clustermap.Epoch(0), 0; !isInUse.Load(); passCount++ {
		clusterMap := c.view.GetMap()
		if clusterMap.Epoch != epoch {
			epoch, passCount = clusterMap.Epoch, 0
		}
		if passCount == 2 {
			return false, nil
		}
		group, groupCtx := errgroup.WithContext(ctx)
		for _, set := range clusterMap.ListLiveSets() {
			group.Go(func() error {
				isFound, err := callSetJSON[bool](groupCtx, c, set, opFindTierRecord, tier)
				isInUse.CompareAndSwap(false, isFound)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return false, err
		}
	}
	return true, nil
}

func serveFindTierRecord(ctx context.Context, s *Set, tier string) (isFound bool, err error) {
	err = s.store.readView(func(view *reader) error {
		view.scanStored(nil, []byte{record.PartitionCount}, func(_ record.Key, value record.Value) bool {
			if value.IsTiered() {
				mutable, err := value.DecodeMutable()
				isFound = err != nil || mutable.Remote.Tier == tier
			}
			return !isFound && ctx.Err() == nil
		})
		return ctx.Err()
	})
	return isFound, err
}

// listTransitionTiers returns the tiers that any lifecycle rule names.
func listTransitionTiers(settings *clustermap.Settings) (tiers []string) {
	for _, bucket := range settings.Buckets {
		tiers = append(tiers, bucket.ListTransitionTiers()...)
	}
	slices.Sort(tiers)
	return slices.Compact(tiers)
}
