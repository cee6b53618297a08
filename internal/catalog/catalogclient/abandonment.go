package catalogclient

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// FenceAbandonedSets logs command in set. It fails with ErrStaleSettings until the set has the command's settings.
func (c *ControlClient) FenceAbandonedSets(ctx context.Context, set clustermap.SetID, command catalog.FenceAbandonedSetsCommand) error {
	_, err := callSetJSON[struct{}](ctx, c.router, set, catalog.OpFenceAbandonedSets, command)
	return err
}
