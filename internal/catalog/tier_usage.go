package catalog

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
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
				recordCount, err := callSetJSON[int64](groupCtx, c, set, opCountTierRecords, tier)
				isInUse.CompareAndSwap(false, recordCount != 0)
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return false, err
		}
	}
	return true, nil
}

func serveCountTierRecords(_ context.Context, s *Set, tier string) (recordCount int64, err error) {
	err = s.store.readView(func(view *reader) error {
		recordCount = view.getTierCount(tier)
		return nil
	})
	return recordCount, err
}

// tierChange is a batch's change of the number of records, of any kind, that name a tier.
type tierChange struct {
	tier  string
	delta int64
}

func (a *applyContext) countTierRecord(tier []byte, sign int64) {
	for index := range a.tierChanges {
		if a.tierChanges[index].tier == string(tier) {
			a.tierChanges[index].delta += sign
			return
		}
	}
	a.tierChanges = append(a.tierChanges, tierChange{string(tier), sign})
}

func (a *applyContext) writeTierCounts() {
	for _, change := range a.tierChanges {
		if recordCount := a.getTierCount(change.tier) + change.delta; recordCount == 0 {
			a.delete(encodeTierCountKey(change.tier))
		} else {
			a.setJSON(encodeTierCountKey(change.tier), recordCount)
		}
	}
	a.tierChanges = a.tierChanges[:0]
}

func (r *reader) getTierCount(tier string) (recordCount int64) {
	r.getJSON(encodeTierCountKey(tier), &recordCount)
	return recordCount
}

func encodeTierCountKey(tier string) []byte { return append([]byte{prefixTierCount}, tier...) }

// listTransitionTiers returns the tiers that any lifecycle rule names.
func listTransitionTiers(settings *clustermap.Settings) (tiers []string) {
	for _, bucket := range settings.Buckets {
		tiers = append(tiers, bucket.ListTransitionTiers()...)
	}
	slices.Sort(tiers)
	return slices.Compact(tiers)
}
