package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// The archive can have a record whose body was only staged. After a restore or an override the leader lists those versions.
// It changes none of them: each keeps its ID, lock and metadata, and becomes readable again if its journals come back.
// A lost part of an open upload is listed and then deleted, so that its client uploads it again instead of completing an unreadable version.

const (
	// extentPageSize covers a format.Page, for which the drives are listed at once.
	extentPageSize = 4096
	// suspectBatchSize bounds the records in memory, and maxBodyChecks the reads in flight.
	suspectBatchSize = 1024
	maxBodyChecks    = 16
	// maxListedVersions of an override take about 150 MB of the catalog.
	maxListedVersions = 1_000_000
	// maxShortExtents fit into catalog.MaxPropertyBytes.
	maxShortExtents = 8192
	// pageBytes leaves room for one more version below catalog.MaxPropertyBytes.
	pageBytes = 128 << 10
)

// bodyCheck is one pass over the records of a restored set.
type bodyCheck struct {
	*leader
	maintainer *extent.Maintainer
	report     storedReport
	dropsParts bool // the pass deletes the lost parts, and lists nothing
	// storedLengths has, for each extent that may lack bytes, the length below which its stripes are readable.
	storedLengths map[record.ExtentID]int64
	partitions    [record.PartitionCount]bool
	// absent are the members that have not answered a listing.
	absent extent.MemberSet
	// owners has the clustermap.SetID of each set on whose state the list depends.
	owners sync.Map
	page   []byte // a JSON array without its end
}

// checkBodies completes the reports of the set's restores, and then drops their lost parts.
func (l *leader) checkBodies(ctx context.Context) {
	for backoff := (wait.Backoff{Min: time.Second, Max: maxRetryDelay}); ; {
		err := l.finishRestores(ctx)
		if err == nil {
			return
		} else if ctx.Err() == nil {
			l.logger.Info("cannot list the versions that the restore has lost yet", "cause", err)
		}
		if backoff.Sleep(ctx) != nil {
			return
		}
	}
}

func (l *leader) finishRestores(ctx context.Context) error {
	properties, listErr := l.set.ListProperties(getReportPrefix(l.set.ID()))
	reports, err := decodeReports(properties)
	if err = cmp.Or(listErr, err); err != nil {
		return err
	}
	if reports = l.appendOverrideReport(reports); len(reports) == 0 {
		return nil
	}
	for index, report := range reports {
		if !report.IsChecked {
			check := &bodyCheck{leader: l, report: report}
			if err := check.run(ctx); err != nil {
				return err
			}
			reports[index] = check.report
		}
	}
	if unchecked, err := l.set.ListProperties(catalog.UncheckedExtentsProperty); err != nil || len(unchecked) == 0 {
		return err
	}
	// A pass of its own keeps the list complete if a new leader repeats the first. The last report covers the extents of all.
	if last := reports[len(reports)-1]; last.HasParts {
		if err := (&bodyCheck{leader: l, report: last, dropsParts: true}).scanRecords(ctx); err != nil {
			return err
		}
	}
	return l.config.Reports.SetProperty(ctx, l.set.ID(), catalog.Property{Name: catalog.UncheckedExtentsProperty})
}

// appendOverrideReport adds an unchecked report for the set's last override, unless reports has one of that generation or a later one.
func (l *leader) appendOverrideReport(reports []storedReport) []storedReport {
	override := l.set.GetLastOverride()
	if override.Generation == 0 || len(reports) > 0 && reports[len(reports)-1].Generation >= override.Generation {
		return reports
	}
	return append(reports, storedReport{Report: Report{
		Set: l.set.ID(), Generation: override.Generation, IsOverride: true, HasLostHandoffs: hasHandoffsAfter(l.config.View.GetMap(), override.Epoch),
		RecoveryPoint: time.Unix(0, override.LastWriteTime).UTC(), RestoreTime: time.UnixMilli(int64(override.Generation)).UTC(),
	}, ID: fmt.Sprint("override-", override.Generation), FirstNewExtent: override.NextExtent})
}

// scanRecords handles each record whose body is lost.
func (c *bodyCheck) scanRecords(ctx context.Context) (err error) {
	if c.maintainer, err = c.config.Extents.NewMaintainer(ctx, c.set.ID()); err != nil {
		return err
	}
	c.storedLengths = map[record.ExtentID]int64{}
	if err := c.findShortExtents(ctx); err != nil {
		return err
	}
	for partition, isAffected := range c.partitions {
		if isAffected && !c.isListFull() {
			if err := c.checkPartition(ctx, record.Partition(partition)); err != nil {
				return err
			}
		}
	}
	return nil
}

// isListFull sets HasMoreVersions. Only an override can have lost most bodies of a set.
func (c *bodyCheck) isListFull() bool {
	c.report.HasMoreVersions = c.report.IsOverride && !c.dropsParts && c.report.LostVersionCount >= maxListedVersions
	return c.report.HasMoreVersions
}

func (c *bodyCheck) run(ctx context.Context) error {
	// This write waits for the voters, which then no longer compete with the scan for the leader's SSD.
	if err := c.storeReport(ctx, c.set.ID(), c.report); err != nil {
		return err
	}
	c.report.ListID = rand.Uint64() | 1
	if err := c.scanRecords(ctx); err != nil {
		return err
	}
	if err := cmp.Or(c.storePage(ctx), c.storeShortExtents(ctx)); err != nil {
		return err
	}
	c.owners.Delete(c.set.ID())         // Its archive has the list only after those changes.
	for owner := range c.owners.Range { // Its own restore must not undo a delete or a copy that has kept a version off the list.
		if err := c.config.Reports.WaitUntilStateArchived(ctx, owner.(clustermap.SetID)); err != nil {
			return err
		}
	}
	if c.report.IsChecked = true; c.config.View.GetMap().GetFormatVersion() >= clustermap.FormatVersion6 {
		c.report.AbsentMemberCount = c.absent.CountMembers()
	}
	c.logger.Warn("listed the versions whose bodies the restore has lost", "count", c.report.LostVersionCount, "bytes", c.report.LostBytes)
	return c.storeReport(ctx, c.set.ID(), c.report)
}

// storeShortExtents tells repair not to wait for the journals of the absent members. The newest extents are those that were staged.
func (c *bodyCheck) storeShortExtents(ctx context.Context) error {
	if c.absent == 0 || len(c.storedLengths) == 0 {
		return nil
	}
	ids := slices.Sorted(maps.Keys(c.storedLengths))
	value, err := json.Marshal(ids[max(0, len(ids)-maxShortExtents):])
	if err != nil {
		return err
	}
	return c.config.Reports.SetProperty(ctx, c.set.ID(), catalog.Property{Name: catalog.ShortExtentsProperty, Value: value})
}

// findShortExtents compares the drives with the extents from before the restore.
func (c *bodyCheck) findShortExtents(ctx context.Context) error {
	for after := record.ExtentID(0); ; {
		descriptors, err := c.set.ListExtents(after, extentPageSize)
		if err != nil || len(descriptors) == 0 || descriptors[0].ID >= c.report.FirstNewExtent {
			return err
		}
		end := min(format.GetPage(descriptors[0].ID).GetLastID()+1, c.report.FirstNewExtent)
		descriptors = slices.DeleteFunc(descriptors, func(descriptor extent.Descriptor) bool { return descriptor.ID >= end })
		after = descriptors[len(descriptors)-1].ID
		listings := make([]map[record.ExtentID]int64, c.maintainer.CountMembers())
		failed, err := runOnMembers(c.drives.getAllMembers()&^c.absent, func(member int) (err error) {
			listings[member], err = c.maintainer.ListShards(ctx, member, descriptors[0].ID, after)
			return err
		})
		if c.absent |= failed; c.absent.CountMembers() > c.drives.parityShards {
			return err
		}
		for _, descriptor := range descriptors {
			c.checkExtent(descriptor, listings)
		}
	}
}

func (c *bodyCheck) checkExtent(descriptor extent.Descriptor, listings []map[record.ExtentID]int64) {
	layout := &descriptor.Layout
	lacking := extent.FindIncompleteMembers(descriptor, listings) | c.absent&extent.NewMemberSet(layout.Members)
	var lengths []int64
	for _, member := range layout.Members {
		lengths = append(lengths, listings[member][descriptor.ID])
	}
	slices.Sort(lengths)
	// A short last stripe has no cell on some drives, so their being complete says nothing about it.
	isStored := lacking.CountMembers() <= layout.ParityShards && lengths[len(lengths)-1] >= descriptor.Length
	if descriptor.LiveBytes == 0 || isStored {
		return
	}
	c.storedLengths[descriptor.ID] = layout.GetStripeStart(lengths[layout.ParityShards])
	for partition := record.GetPartition(layout.Slots.First); partition <= record.GetPartition(layout.Slots.Last); partition++ {
		c.partitions[partition] = true
	}
}

// appendDoubtfulRanges appends the parts of location that the drives' listings do not cover.
func (c *bodyCheck) appendDoubtfulRanges(doubtful, location record.Location) record.Location {
	for _, span := range location {
		if storedLength, isShort := c.storedLengths[span.Extent]; isShort && span.End() > storedLength {
			offset := max(span.Offset, storedLength)
			doubtful = append(doubtful, record.Range{Extent: span.Extent, Offset: offset, Length: span.End() - offset})
		}
	}
	return doubtful
}

func (c *bodyCheck) checkPartition(ctx context.Context, partition record.Partition) error {
	var location, doubtful record.Location
	renewsCopies := c.config.View.GetMap().GetFormatVersion() >= clustermap.FormatVersion6
	for after, hasMore := record.Key(nil), true; hasMore && !c.isListFull(); {
		var suspects []record.Record
		hasMore = false
		if err := c.set.ScanRecords(partition.Slots(), after, func(key record.Key, value record.Value) bool {
			location = value.AppendRanges(location[:0])
			// A tiered version loses only its restored copy.
			if doubtful = c.appendDoubtfulRanges(doubtful[:0], location); len(doubtful) > 0 && (!value.IsTiered() || renewsCopies) &&
				(!c.dropsParts || key.Kind() == record.KindPart) {
				after = slices.Clone(key)
				_, value = value.CloneInto(nil)
				if decoded, err := record.Decode(after, value); err == nil { // A corrupt record becomes a placeholder.
					suspects = append(suspects, decoded)
				}
			}
			hasMore = len(suspects) == suspectBatchSize
			return !hasMore && ctx.Err() == nil
		}); err != nil {
			return err
		}
		if err := cmp.Or(ctx.Err(), c.checkSuspects(ctx, suspects)); err != nil {
			return err
		}
	}
	return nil
}

func (c *bodyCheck) checkSuspects(ctx context.Context, suspects []record.Record) error {
	isLost := make([]bool, len(suspects))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxBodyChecks)
	for index := range suspects {
		group.Go(func() (err error) {
			if isLost[index], err = c.isBodyLost(groupContext, &suspects[index]); isLost[index] && c.dropsParts {
				return c.config.Versions.DropLostPart(groupContext, &suspects[index].Identity, c.set.ID())
			}
			return err
		})
	}
	if err := group.Wait(); err != nil || c.dropsParts {
		return err
	}
	bucketNames := c.listBucketNames()
	for index := range suspects {
		if bucket := bucketNames[suspects[index].Bucket]; isLost[index] && bucket != "" {
			if err := c.addVersion(ctx, bucket, &suspects[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

// isBodyLost reads the doubtful bytes, which journals that have survived may still supply. It queues a new restored copy for a lost one.
func (c *bodyCheck) isBodyLost(ctx context.Context, suspect *record.Record) (bool, error) {
	switch err := c.readRanges(ctx, c.set.ID(), c.appendDoubtfulRanges(nil, suspect.Location)); {
	case err == nil || errors.Is(err, extent.ErrDropped):
		return false, nil
	// While a member is absent, no read can prove that its journal lacks the bytes.
	case ctx.Err() != nil || !errors.Is(err, extent.ErrUnrecoverable) && (c.absent == 0 || !errors.Is(err, extent.ErrUnavailable)):
		return false, err
	}
	if suspect.IsTiered() {
		if err := c.config.Versions.RenewLostCopy(ctx, suspect, c.set.ID()); !errors.Is(err, catalog.ErrNoSuchBucket) {
			return false, err
		}
		return false, nil
	}
	// A move may have copied the body before the loss, or a client deleted the version since.
	_, owner := c.config.Versions.GetOwner(suspect.Bucket, suspect.Key)
	c.owners.Store(owner, nil)
	if suspect.Kind == record.KindPart {
		return c.isPartStoredHere(ctx, suspect)
	}
	current, err := c.findVersion(ctx, &catalog.GetRequest{
		Target:  catalog.Target{Bucket: suspect.Bucket, Key: suspect.Key},
		Version: catalog.Selector{Sequence: suspect.Sequence}, AvoidedBodySet: c.set.ID(),
	})
	return err == nil && current != nil && !current.IsTiered() && (len(current.Location) == 0 || current.BodySet == c.set.ID()), err
}

// isPartStoredHere reports whether the owner of part still has it, and reads its body from this set.
func (c *bodyCheck) isPartStoredHere(ctx context.Context, part *record.Record) (bool, error) {
	page, err := c.config.Versions.ListParts(ctx, &catalog.ListPartsRequest{
		Target: catalog.Target{Bucket: part.Bucket, Key: part.Key}, Upload: part.Upload, AfterPart: int(part.PartNumber) - 1, MaxParts: 1,
	})
	if errors.Is(err, catalog.ErrNoSuchUpload) || errors.Is(err, catalog.ErrNoSuchBucket) {
		return false, nil
	}
	return err == nil && len(page.Parts) > 0 && page.Parts[0].Sequence == part.Sequence && page.Parts[0].BodySet == c.set.ID(), err
}

func (c *bodyCheck) addVersion(ctx context.Context, bucket string, lost *record.Record) error {
	version := NewCandidate(lost).LostVersion
	version.Bucket = bucket
	encoded, err := json.Marshal(version)
	if err != nil {
		return fmt.Errorf("encode a lost version of key %q: %w", lost.Key, err)
	}
	c.page = append(append(c.page, ','), encoded...)
	c.report.HasParts = c.report.HasParts || lost.Kind == record.KindPart
	c.report.LostVersionCount, c.report.LostBytes = c.report.LostVersionCount+1, c.report.LostBytes+version.Size
	if len(c.page) < pageBytes {
		return nil
	}
	return c.storePage(ctx)
}

func (c *bodyCheck) storePage(ctx context.Context) error {
	if len(c.page) == 0 {
		return nil
	}
	c.page[0] = '['
	property := catalog.Property{Name: c.report.getPageName(c.report.PageCount), Value: append(c.page, ']')}
	c.page, c.report.PageCount = nil, c.report.PageCount+1
	return c.config.Reports.SetProperty(ctx, c.set.ID(), property)
}
