package control

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// tierScan is the result of asking every set whether a record names a tier. That
// waits for every set, so it runs without settingsLock.
type tierScan struct {
	revision uint64 // of the settings when the scan began
	refusal  error  // nil if the tier was unused
}

func (c *settingsChanger) scanTier(ctx context.Context, name string) tierScan {
	settings := c.getState().Settings
	scan := tierScan{revision: settings.Revision, refusal: settings.Derive().RemoveTier(name)}
	if scan.refusal != nil {
		return scan
	}
	// A set with older settings could begin a transition behind the scan.
	isInUse, err := false, c.waitForSettings(true)
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, emptinessTimeout)
		defer cancel()
		isInUse, err = c.agent.services.IsTierInUse(ctx, name)
	}
	if err != nil {
		scan.refusal = fmt.Errorf("cannot check whether tier %s holds versions: %w", name, err)
	} else if isInUse {
		scan.refusal = fmt.Errorf("tier %s still holds versions or has remote deletes pending; "+
			"delete those versions first", name)
	}
	return scan
}

// removeTier trusts scan only if no rule has named the tier since it began. The caller holds settingsLock.
func (c *settingsChanger) removeTier(settings *clustermap.Settings, name string, scan tierScan) error {
	if err := settings.RemoveTier(name); err != nil {
		return err
	}
	if c.tierRuleRevisions[name] > scan.revision {
		return fmt.Errorf("a lifecycle rule named tier %s while its use was checked; try again", name)
	}
	return scan.refusal
}

// recordTierRules checks and notes the tiers that bucket's rules name. The caller holds settingsLock.
func (c *settingsChanger) recordTierRules(settings *clustermap.Settings, bucket *clustermap.Bucket) error {
	for _, name := range bucket.ListTransitionTiers() {
		if settings.Tiers[name] == nil {
			return fmt.Errorf("%w: %s", ErrNoSuchTier, name)
		}
		c.tierRuleRevisions[name] = settings.Revision
	}
	return nil
}
