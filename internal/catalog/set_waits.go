package catalog

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// SetWaiter is a client's request that holds resources which all sets share. The catalog client
// tells it which set it waits for, so that it can move to that set's own budget. Calls may be concurrent.
type SetWaiter interface {
	// ChargeSet moves the request if the budget has room. It does not block.
	ChargeSet(set clustermap.SetID)
	// AdmitToSet moves the request, and can wait for room. After false, the request must end.
	AdmitToSet(set clustermap.SetID) bool
}

// SetWaiterKey is the key under which a context holds its SetWaiter.
type SetWaiterKey struct{}

// GetSetWaiter returns nil if ctx belongs to no client's request.
func GetSetWaiter(ctx context.Context) SetWaiter {
	waiter, _ := ctx.Value(SetWaiterKey{}).(SetWaiter)
	return waiter
}

// ErrSourceUnavailable accompanies ErrUnavailable if the owner needs a source of which no replica answers.
var ErrSourceUnavailable = rpc.NewError("catalog.source_unavailable", "source is unavailable")

// SourceError names an unavailable source. An rpc call preserves only error codes, so each set has its own.
type SourceError struct {
	Source clustermap.SetID
	Cause  error // its identity is dropped, because a caller would take it for the owner's error
}

func (e *SourceError) Error() string {
	return fmt.Sprintf("%v: source set %d: %v", ErrUnavailable, e.Source, e.Cause)
}

func (e *SourceError) Unwrap() []error {
	return []error{ErrUnavailable, ErrSourceUnavailable, NewSourceCode(e.Source)}
}

// NewSourceCode returns the sentinel that matches a SourceError of source, also at the caller of an rpc.
func NewSourceCode(source clustermap.SetID) error {
	return rpc.NewError(fmt.Sprint("catalog.source_unavailable.", source), "")
}
