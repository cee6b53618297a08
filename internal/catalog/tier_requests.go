package catalog

import "github.com/poolstore/poolstore/internal/rpc"

// Errors of tiering operations. The operation had no effect.
var (
	ErrNotTiered         = rpc.NewError("catalog.not_tiered", "version is not in a remote tier")
	ErrRestoreInProgress = rpc.NewError("catalog.restore_in_progress", "a restore of the version is in progress")
)

// RestoreRequest asks for a local copy of a tiered version that lasts Days days.
type RestoreRequest struct {
	Target
	Version Selector
	Days    int
}
