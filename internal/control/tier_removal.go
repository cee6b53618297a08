package control

import (
	"context"
	"fmt"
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
