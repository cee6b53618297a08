package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// Reports and their pages are properties of the restored set. Before a pool is retired, they are copied to a set that stays.
const (
	reportPrefix = "restore/v1/report/"
	pagePrefix   = "restore/v1/page/"
)

// Report says what one restore or override of a set has lost.
type Report struct {
	Set        clustermap.SetID `json:"set"`
	Generation uint64           `json:"generation,omitempty"`
	// The set has lost some or all requests that it acknowledged between RecoveryPoint and RestoreTime.
	RecoveryPoint time.Time `json:"recovery_point,omitzero"`
	RestoreTime   time.Time `json:"restore_time,omitzero"`
	// IsTruncated means that the archive was suspended or had lost more than its parity, so versions that moved here after RecoveryPoint may be lost too.
	IsTruncated bool `json:"truncated,omitempty"`
	// IsChecked means that the set has listed the LostVersionCount versions and parts whose bodies are gone.
	IsChecked        bool  `json:"checked"`
	LostVersionCount int64 `json:"lost_version_count"`
	LostBytes        int64 `json:"lost_bytes"`
	// The fields below need format version 6.
	IsOverride bool `json:"override,omitempty"`
	// AbsentMemberCount members did not answer the check, so their journals may have listed bodies.
	AbsentMemberCount int `json:"absent_member_count,omitempty"`
	// HasMoreVersions means that the list has ended at maxListedVersions.
	HasMoreVersions bool `json:"more_versions,omitempty"`
	// HasLostHandoffs means that another set may have a revision of a lost version, and so a record without a body.
	HasLostHandoffs bool `json:"lost_handoffs,omitempty"`
}

type storedReport struct {
	Report
	// ID names the end of the archive, so that a repeated attempt replaces its report.
	ID             string          `json:"id"`
	FirstNewExtent record.ExtentID `json:"first_new_extent"`
	// ListID names the pass that has written the pages. A new leader starts another.
	ListID    uint64 `json:"list_id,omitempty"`
	PageCount int    `json:"page_count,omitempty"`
	// HasParts means that the list has a part of an upload.
	HasParts bool `json:"has_parts,omitempty"`
}

// LostVersion is a version, or a part of an open upload, whose record has survived a restore without its body.
type LostVersion struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key"`
	// VersionID is empty for a part.
	VersionID  string    `json:"version_id,omitempty"`
	PartNumber int       `json:"part_number,omitempty"`
	Size       int64     `json:"size"`
	ModTime    time.Time `json:"last_modified"`
	// IsReadable means that a delete of the ID would destroy a readable version by now: a journal has returned, the body
	// was copied again, or a write has replaced the null version. It is never stored.
	IsReadable bool `json:"readable,omitempty"`
}

// LossQuery asks for one page of what a set's restores have lost.
type LossQuery struct {
	Set  clustermap.SetID `json:"set"`
	Page int              `json:"page"`
}

// LossPage has every report of the set, the oldest first, and one of PageCount pages of their versions.
type LossPage struct {
	Restores  []Report      `json:"restores"`
	Versions  []LostVersion `json:"versions"`
	PageCount int           `json:"page_count"`
	// Abandonment is set if an operator has given the set up.
	Abandonment *control.AbandonedSet `json:"abandonment,omitempty"`
	// A replica of that set has ClusterID, and lacks committed changes if its position is below Position.
	ClusterID string `json:"cluster_id,omitempty"`
	Position  uint64 `json:"position,omitempty"`
}

// hasHandoffsAfter reports whether a slot has changed its owner after epoch.
func hasHandoffsAfter(m *clustermap.Map, epoch clustermap.Epoch) bool {
	return slices.ContainsFunc(m.Assignments, func(assignment clustermap.Assignment) bool { return assignment.Epoch > epoch })
}

func (r storedReport) encode() (catalog.Property, error) {
	value, err := json.Marshal(r)
	return catalog.Property{Name: fmt.Sprintf("%s%d/%s", reportPrefix, r.Set, r.ID), Value: value}, err
}

// getPageName returns a name that is no prefix of another.
func (r storedReport) getPageName(page int) string {
	return fmt.Sprintf("%s%016x/%d/", pagePrefix, r.ListID, page)
}

func decodeReports(properties []catalog.Property) ([]storedReport, error) {
	reports := make([]storedReport, len(properties))
	for index, property := range properties {
		if err := codec.DecodeJSON(property.Value, &reports[index]); err != nil {
			return nil, fmt.Errorf("decode property %q: %w", property.Name, err)
		}
	}
	slices.SortFunc(reports, func(a, b storedReport) int { return cmp.Compare(a.Generation, b.Generation) })
	return reports, nil
}

// readReports returns the reports with the given name prefix that member stores.
func (s *Service) readReports(ctx context.Context, member clustermap.SetID, prefix string) ([]storedReport, error) {
	properties, err := s.config.Reports.ListProperties(ctx, member, prefix)
	if err != nil {
		return nil, fmt.Errorf("cannot read the reports of restores from set %d: %w", member, err)
	}
	return decodeReports(properties)
}

func getReportPrefix(set clustermap.SetID) string { return fmt.Sprintf("%s%d/", reportPrefix, set) }

func (s *Service) readPage(ctx context.Context, member clustermap.SetID, name string) (catalog.Property, error) {
	properties, err := s.config.Reports.ListProperties(ctx, member, name)
	if err == nil && len(properties) != 1 {
		err = fmt.Errorf("set %d lacks the page %q of lost versions", member, name)
	}
	if err != nil {
		return catalog.Property{}, err
	}
	return properties[0], nil
}

// findReports returns the reports of set, and the live set that stores them.
func (s *Service) findReports(ctx context.Context, set clustermap.SetID) (member clustermap.SetID, reports []storedReport, err error) {
	m := s.config.View.GetMap()
	storingMembers := m.ListLiveSets()
	if set == 0 || set > m.LastIDs.Set {
		return 0, nil, fmt.Errorf("set %d does not exist", set)
	} else if slices.Contains(storingMembers, set) {
		storingMembers = []clustermap.SetID{set}
	}
	for _, member := range storingMembers {
		reports, readErr := s.readReports(ctx, member, getReportPrefix(set))
		if err = cmp.Or(err, readErr); len(reports) > 0 {
			return member, reports, nil
		}
	}
	return 0, nil, err
}

// ListLosses serves `set lost`, also for a set whose pool has been retired since.
func (s *Service) ListLosses(ctx context.Context, query LossQuery) (LossPage, error) {
	page := LossPage{Restores: []Report{}, Versions: []LostVersion{}}
	m := s.config.View.GetMap()
	if abandonment := m.FindAbandonment(query.Set); abandonment != nil {
		page.Abandonment, page.ClusterID, page.Position = new(control.DescribeAbandonment(*abandonment)), m.ClusterID, abandonment.Position
		return page, nil // Its reports are gone with it.
	}
	member, reports, err := s.findReports(ctx, query.Set)
	for _, report := range reports {
		if index := query.Page - page.PageCount; index >= 0 && index < report.PageCount {
			property, err := s.readPage(ctx, member, report.getPageName(index))
			if err == nil {
				err = codec.DecodeJSON(property.Value, &page.Versions)
			}
			if err != nil {
				return LossPage{}, err
			}
		}
		page.Restores, page.PageCount = append(page.Restores, report.Report), page.PageCount+report.PageCount
	}
	return page, cmp.Or(err, s.markReadableVersions(ctx, page.Versions))
}

// markReadableVersions sets IsReadable.
func (s *Service) markReadableVersions(ctx context.Context, versions []LostVersion) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBodyChecks)
	for index := range versions {
		group.Go(func() (err error) {
			versions[index].IsReadable, err = s.isReadable(ctx, &versions[index])
			return err
		})
	}
	return group.Wait()
}

// isReadable reports whether the ID of lost names a version with a body now.
func (s *Service) isReadable(ctx context.Context, lost *LostVersion) (bool, error) {
	bucket := s.config.View.GetSettings().GetBucket(lost.Bucket)
	if bucket == nil || lost.VersionID == "" {
		return false, nil
	}
	selector, isValid := catalog.ParseBucketSelector(bucket, lost.VersionID)
	if !isValid {
		return false, nil
	}
	current, err := s.findVersion(ctx, &catalog.GetRequest{Target: catalog.Target{Bucket: bucket.ID, Key: lost.Key}, Version: selector})
	if current == nil || isBodiless(current) {
		return false, err
	} else if current.IsTiered() || len(current.Location) == 0 || current.ModTime != lost.ModTime.UnixNano() {
		return true, nil
	}
	var ends record.Location // An extent loses its end first.
	for _, span := range current.Location {
		ends = append(ends, record.Range{Extent: span.Extent, Offset: span.End() - 1, Length: 1})
	}
	for _, location := range []record.Location{ends, current.Location} {
		if err := s.readRanges(ctx, current.BodySet, location); err != nil {
			if errors.Is(err, extent.ErrUnrecoverable) || errors.Is(err, extent.ErrUnavailable) {
				return false, ctx.Err()
			}
			return false, err
		}
	}
	return true, nil
}

func (s *Service) readRanges(ctx context.Context, set clustermap.SetID, location record.Location) error {
	reader := s.config.Extents.NewReader(ctx, set, location)
	_, err := reader.WriteTo(io.Discard)
	return errors.Join(err, reader.Close(), ctx.Err())
}

// HandOverReports copies the reports that a drained set stores to a set that stays.
// It returns why the set's pool cannot be retired yet, or "".
func (s *Service) HandOverReports(ctx context.Context, set clustermap.SetID) (blocker string, err error) {
	reports, err := s.readReports(ctx, set, reportPrefix)
	if err != nil || len(reports) == 0 {
		return "", err
	} else if slices.ContainsFunc(reports, func(report storedReport) bool { return !report.IsChecked }) {
		return "it has not listed the versions that its restore has lost", nil
	}
	heir := s.config.View.GetMap().GetAssignment(0).Owner // A pool that is about to be retired owns no slot.
	copied, err := s.readReports(ctx, heir, reportPrefix)
	if err != nil {
		return "", err
	}
	for _, report := range reports {
		if !slices.ContainsFunc(copied, func(other storedReport) bool { return other.ListID == report.ListID }) {
			if err := s.copyReport(ctx, report, set, heir); err != nil {
				return "", err
			}
		}
	}
	return "", s.config.Reports.WaitUntilStateArchived(ctx, heir)
}

// copyReport copies the pages first. It skips those that an attempt with too little time has copied.
func (s *Service) copyReport(ctx context.Context, report storedReport, from, to clustermap.SetID) error {
	firstPage := sort.Search(report.PageCount, func(page int) bool {
		_, err := s.readPage(ctx, to, report.getPageName(page))
		return err != nil
	})
	for page := firstPage; page < report.PageCount; page++ {
		property, err := s.readPage(ctx, from, report.getPageName(page))
		if err == nil {
			err = s.config.Reports.SetProperty(ctx, to, property)
		}
		if err != nil {
			return err
		}
	}
	return s.storeReport(ctx, to, report)
}

func (s *Service) storeReport(ctx context.Context, member clustermap.SetID, report storedReport) error {
	property, err := report.encode()
	if err != nil {
		return errors.Join(errors.New("cannot encode the report of a restore"), err)
	}
	return s.config.Reports.SetProperty(ctx, member, property)
}
