package admin

import (
	"context"
	"fmt"
	"strconv"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func (h *Handler) releaseKeptExtents(ctx context.Context, setNumber, actor string) error {
	set, err := strconv.ParseUint(setNumber, 10, 32)
	if err != nil {
		return fmt.Errorf("set %q is invalid: use a set number from `poolstore status`", setNumber)
	}
	return h.config.GetDataServices().Repair.ReleaseKeptExtentsForKey(ctx, clustermap.SetID(set), actor)
}
