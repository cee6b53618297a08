package repair

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
)

const (
	// relocationBatchSize lets one entry be applied between two of the clients.
	relocationBatchSize = replica.MaxBackgroundCost / catalog.SeekCost
	// relocationBatchRanges old and new ranges take at most 2 MiB, far below replica.MaxProposalBytes.
	relocationBatchRanges = 1 << 16
	// rewriteBufferBytes gives each of 12 drives a read of over 2 MiB.
	rewriteBufferBytes = 32 << 20
)

// rewrite moves the live bytes of some extents of one slot range into a new
// extent. The sources are then unreferenced, and get dropped.
type rewrite struct {
	*rewritePlan
	set      *catalogserver.Set
	extents  *extent.Client
	isSource map[record.ExtentID]bool

	// Once hasKeys is set, keys names the records that referenced a source. If a
	// scan found too many, resumeKey is where it stopped.
	hasKeys   bool
	keys      []record.Key
	resumeKey record.Key

	// delegateCopy, if set, tries to run a copy on another node.
	delegateCopy func(context.Context, *rangeCopy) bool
	pace         extent.Pace
	writtenBytes int64
	// readErr is why a range could not be read. Such a range stays where it is.
	readErr error
	// isLost has the ranges that have lost more than the parity, and lostKeys the records that referenced one.
	isLost   map[record.Range]bool
	lostKeys []record.Key
}

func newRewrites(set *catalogserver.Set, extents *extent.Client, plans []*rewritePlan) []*rewrite {
	rewrites := make([]*rewrite, len(plans))
	for index, plan := range plans {
		rewrites[index] = &rewrite{rewritePlan: plan, set: set, extents: extents, isSource: map[record.ExtentID]bool{}}
		for _, source := range plan.sources {
			rewrites[index].isSource[source.ID] = true
		}
	}
	return rewrites
}

// run must follow findReferences.
func (r *rewrite) run(ctx context.Context, pace extent.Pace) error {
	r.pace, r.isLost = pace, map[record.Range]bool{}
	for {
		relocations, err := r.readLocations()
		r.keys = nil
		if err == nil {
			err = r.moveRecords(ctx, relocations)
		}
		if err != nil || r.resumeKey == nil {
			return cmp.Or(err, r.readErr)
		}
		if err := newReferenceScan([]*rewrite{r}, maxReferenceKeys).run(ctx, pace); err != nil {
			return err
		}
	}
}

// readLocations returns the current location of each of r.keys that still references a source.
func (r *rewrite) readLocations() (found []catalog.Relocation, err error) {
	err = r.set.VisitRecords(r.keys, func(key record.Key, value record.Value) bool {
		if location := value.Location(); slices.ContainsFunc(
			location,
			func(span record.Range) bool { return r.isSource[span.Extent] },
		) {
			found = append(found, catalog.Relocation{Key: key, Old: location})
		}
		return true
	})
	return found, err
}

func (r *rewrite) moveRecords(ctx context.Context, relocations []catalog.Relocation) error {
	var ranges record.Location
	for _, relocation := range relocations {
		for _, span := range relocation.Old {
			if r.isSource[span.Extent] {
				ranges = append(ranges, span)
			}
		}
	}
	slices.SortFunc(ranges, func(a, b record.Range) int {
		return cmp.Or(cmp.Compare(a.Extent, b.Extent), cmp.Compare(a.Offset, b.Offset), cmp.Compare(a.Length, b.Length))
	})
	ranges = slices.Compact(ranges)
	if len(ranges) == 0 {
		return nil
	}

	copied := &rangeCopy{set: r.set.ID(), slots: r.slots, ranges: ranges}
	for _, relocation := range relocations {
		copied.hints = append(copied.hints, extent.RecordHint{Bucket: relocation.Key.Bucket(), Key: relocation.Key.ObjectKey()})
	}
	if r.delegateCopy == nil || !r.delegateCopy(ctx, copied) {
		writer, err := copied.runLocally(ctx, r.extents, r.pace)
		if err != nil {
			return err
		}
		defer writer.Close()
	}
	r.readErr = cmp.Or(copied.readErr, r.readErr)
	maps.Copy(r.isLost, copied.isLost)
	for span := range copied.locations {
		r.writtenBytes += span.Length
	}

	for index := range relocations {
		relocation := &relocations[index]
		for _, span := range relocation.Old {
			if location, isCopied := copied.locations[span]; isCopied {
				relocation.New = append(relocation.New, location...)
			} else {
				relocation.New = append(relocation.New, span)
			}
		}
		if slices.ContainsFunc(relocation.Old, func(span record.Range) bool { return copied.isLost[span] }) {
			r.lostKeys = append(r.lostKeys, relocation.Key)
		}
	}
	// The sources lose their references only now that every shard of the copy is synced and read back, with full parity.
	// A record that has changed meanwhile is left alone. If it still references a source, the next rewrite takes it.
	for len(relocations) > 0 {
		var batch []catalog.Relocation
		batch, relocations = cutRelocationBatch(relocations)
		if _, err := r.set.Relocate(ctx, batch); err != nil {
			return err
		}
		if err := r.pace(ctx); err != nil {
			return err
		}
	}
	return nil
}

// sumLostBytes returns, by source, the size of the present references to lost ranges.
func (r *rewrite) sumLostBytes() (map[record.ExtentID]int64, error) {
	slices.SortFunc(r.lostKeys, func(a, b record.Key) int { return bytes.Compare(a, b) })
	r.lostKeys = slices.CompactFunc(r.lostKeys, func(a, b record.Key) bool { return bytes.Equal(a, b) })
	lostBytes := map[record.ExtentID]int64{}
	return lostBytes, r.set.VisitRecords(r.lostKeys, func(_ record.Key, value record.Value) bool {
		for _, span := range value.Location() {
			if r.isLost[span] {
				lostBytes[span.Extent] += span.Length
			}
		}
		return true
	})
}

// cutRelocationBatch returns the relocations of one log entry, at least one, and the others.
func cutRelocationBatch(relocations []catalog.Relocation) (batch, remaining []catalog.Relocation) {
	count := 0
	for rangeCount := 0; count < min(len(relocations), relocationBatchSize) && rangeCount < relocationBatchRanges; count++ {
		rangeCount += len(relocations[count].Old) + len(relocations[count].New)
	}
	return relocations[:count], relocations[count:]
}
