package objects

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// readReportLifetime outlasts one round of pinUntilDone: a pin, a lookup and the interval.
const readReportLifetime = 3 * catalog.PinInterval

// pinnedReader keeps its extents from being dropped until it is closed.
type pinnedReader struct {
	*extent.Reader
	firstPin *time.Timer
	cancel   context.CancelFunc
}

func (r *bodyReader) openPinnedReader() *pinnedReader {
	version, location := r.version, r.version.Location.Slice(r.offset, r.end-r.offset)
	pinCtx, cancel := context.WithCancel(r.ctx)
	firstPin := time.AfterFunc(catalog.PinInterval, func() { r.pinUntilDone(pinCtx, version, location) })
	return &pinnedReader{r.service.extents.NewReader(r.ctx, version.BodySet, location), firstPin, cancel}
}

// pinUntilDone follows a version that moves off a draining pool, so that the read survives both its deletion and
// the pool's end. A version that is deleted before it moves has no other copy, and the operator is told.
func (r *bodyReader) pinUntilDone(ctx context.Context, version *catalog.Version, location record.Location) {
	for isReading := true; isReading; isReading = wait.Sleep(ctx, catalog.PinInterval) == nil {
		_ = r.service.PinExtents(ctx, version.BodySet, listExtentIDs(location)) // if that matters, the read reports it
		pool := r.service.view.GetMap().GetSetPool(version.BodySet)
		if pool == nil || pool.AcceptsSlots() || version.Kind == record.KindPart {
			continue
		}
		lookupCtx, cancel := context.WithTimeout(ctx, catalog.PinInterval)
		current, err := r.service.reloadVersion(lookupCtx, version)
		if cancel(); err == nil && current.BodySet != version.BodySet && len(current.Location) > 0 {
			version, location = current, current.Location
			r.movedVersion.Store(current)
			_ = r.service.PinExtents(ctx, version.BodySet, listExtentIDs(location))
		} else if isVersionDeleted(err) {
			r.service.faults.SetReportFor(readReportLifetime, fault.Report{
				Kind: fault.PoolStillRead, Subject: pool.Name, IsAdvice: true,
				Cause:  "a GET is reading a version that has been deleted since it began",
				Remedy: "keep the pool's nodes running until this ends, or that GET fails; no stored version depends on it",
			})
		}
	}
}

func listExtentIDs(location record.Location) []record.ExtentID {
	ids := make([]record.ExtentID, len(location))
	for index, span := range location {
		ids[index] = span.Extent
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (r *pinnedReader) Close() error {
	r.firstPin.Stop()
	r.cancel()
	return r.Reader.Close()
}
