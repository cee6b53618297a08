package objects

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// pinnedReader keeps its extents from being dropped until it is closed.
type pinnedReader struct {
	*extent.Reader
	firstPin *time.Timer
	cancel   context.CancelFunc
}

func (s *Service) openPinnedReader(ctx context.Context, set clustermap.SetID, location record.Location) *pinnedReader {
	pinCtx, cancel := context.WithCancel(ctx)
	firstPin := time.AfterFunc(catalog.PinInterval, func() { s.pinUntilDone(pinCtx, set, location) })
	return &pinnedReader{s.extents.NewReader(ctx, set, location), firstPin, cancel}
}

func (s *Service) pinUntilDone(ctx context.Context, set clustermap.SetID, location record.Location) {
	ids := make([]record.ExtentID, len(location))
	for index, span := range location {
		ids[index] = span.Extent
	}
	slices.Sort(ids)
	ids = slices.Compact(ids)
	for {
		_ = s.PinExtents(ctx, set, ids) // if the failure matters, the read reports it
		if wait.Sleep(ctx, catalog.PinInterval) != nil {
			return
		}
	}
}

func (r *pinnedReader) Close() error {
	r.firstPin.Stop()
	r.cancel()
	return r.Reader.Close()
}
