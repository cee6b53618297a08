package admin

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// releaseRetainedExtents takes a set's number, or "control".
func (h *Handler) releaseRetainedExtents(ctx context.Context, group, actor string) error {
	if strings.EqualFold(group, "control") {
		return h.config.Agent.DeleteRetainedReplicas(ctx, 0)
	}
	set, err := strconv.ParseUint(group, 10, 32)
	if err != nil || set == 0 {
		return fmt.Errorf("set %q is invalid: use control or a set number from `poolstore status`", group)
	}
	if err := h.config.GetDataServices().Repair.ReleaseRetainedExtentsForKey(ctx, clustermap.SetID(set), actor); err != nil {
		return err
	}
	if err := h.config.Agent.DeleteRetainedReplicas(ctx, clustermap.SetID(set)); err != nil {
		return fmt.Errorf("the extents of set %d are released, but %w", set, err)
	}
	return nil
}
