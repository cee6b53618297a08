package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/record"
)

// versionError is an answer of the source that concerns one version.
type versionError struct {
	original source.Version
	err      error
}

// resolvedKey is what the source has under one key.
type resolvedKey struct {
	expected []source.Version // newest first
	absent   []*storedVersion // the source has answered that these do not exist
	errors   []versionError
	scanFindings
}

// keyResolver completes a key's listing with requests for single versions. It changes nothing.
type keyResolver struct {
	resolvedKey
	ctx    context.Context
	client *source.Client
	key    string
}

// resolveKey finds the source's versions of a key. history is what the bucket has, newest first. The listing
// suffices if it has every known version and does not contradict itself. Otherwise the source is asked
// for each version that it omits, and for the key's current version.
func resolveKey(ctx context.Context, client *source.Client, job *keyJob, history []*storedVersion) (resolvedKey, error) {
	r := keyResolver{resolvedKey: resolvedKey{expected: job.Versions}, ctx: ctx, client: client, key: job.Key}
	omitted, err := r.findOmittedVersions(history)
	if err != nil || len(r.errors) > 0 { // nothing is deleted from a key whose state is unknown
		return resolvedKey{expected: r.expected, errors: r.errors}, err
	}
	scanned, err := r.findScannedVersions(job, slices.Concat(job.Versions, omitted))
	if err != nil || len(r.errors) > 0 {
		return resolvedKey{expected: r.expected, errors: r.errors}, err
	}
	isListingComplete := len(omitted)+len(job.unlistedIDs) == 0 &&
		!slices.ContainsFunc(scanned, func(version source.Version) bool { return version.IsUnlisted })
	if isListingComplete && (startsWithLatest(job.Versions) || len(job.Versions)+len(history) == 0) {
		return r.resolvedKey, nil
	}
	current, err := client.FindVersion(ctx, r.key, "")
	// The known order then decides, because MinIO lists in order. But only this request finds a new version of
	// a key that the listing omits, unless a manifest or the operator names its versions.
	isCurrentHidden := errors.Is(err, source.ErrDeletePending) && (len(omitted) == 0 || len(job.scanned)+len(job.unlistedIDs) > 0)
	if isSourceError(err) && !isCurrentHidden {
		r.addError("", err)
		return resolvedKey{errors: r.errors}, nil // a stored version keeps the key known to the next pass
	} else if err != nil && !isCurrentHidden {
		return resolvedKey{}, err
	}
	unlisted, ambiguousID := mergeHistories(scanned, omitted)
	if ambiguousID != "" && len(job.Versions) == 0 {
		r.addError(ambiguousID, fmt.Errorf("%w: its time does not determine its order beside a version that the manifest lacks; "+
			"scan the drives again", source.ErrUnreadable))
		return resolvedKey{errors: r.errors}, nil
	}
	r.expected, _ = mergeHistories(job.Versions, unlisted)
	if !isCurrentHidden && !r.moveCurrentFirst(current) {
		// Ceph RGW and SeaweedFS answer for a marker as for an absent version. Deleting it would revive the key.
		return resolvedKey{errors: []versionError{{r.expected[0],
			fmt.Errorf("%w: a GET of the key contradicts the versions that are known", source.ErrChanged)}}}, nil
	}
	err = r.addNamedVersions(job)
	return r.resolvedKey, err
}

// startsWithLatest reports whether a listing's order, flags and times agree on the key's current version.
func startsWithLatest(listed []source.Version) bool {
	return len(listed) > 0 && listed[0].IsLatest && !slices.ContainsFunc(listed[1:], func(other source.Version) bool {
		return other.IsLatest || other.ModTime.After(listed[0].ModTime)
	})
}

// findVersion records an error that concerns only that version, and returns any other.
func (r *keyResolver) findVersion(id string) (found *source.Version, isAnswered bool, err error) {
	if found, err = r.client.FindVersion(r.ctx, r.key, id); id != "" && errors.Is(err, source.ErrDeletePending) {
		return nil, true, nil
	} else if isSourceError(err) {
		r.addError(id, err)
		return nil, false, nil
	}
	return found, err == nil, err
}

func (r *keyResolver) addError(id string, err error) {
	r.errors = append(r.errors, versionError{source.Version{ID: id, IsUnlisted: true}, err})
}

// findOmittedVersions returns the stored versions that the source has and does not list, and sets r.absent.
func (r *keyResolver) findOmittedVersions(history []*storedVersion) (omitted []source.Version, err error) {
	if len(history) == 0 {
		return nil, nil
	}
	listed := indexVersions(r.expected)
	for _, version := range history {
		if listed[version.id] != nil {
			continue
		}
		switch original, isAnswered, err := r.findVersion(version.id); {
		case err != nil:
			return nil, err
		case !isAnswered:
		case original == nil:
			r.absent = append(r.absent, version)
		case version.isCopyOf(original):
			original.ModTime = version.modTime // an earlier listing was more precise
			omitted = append(omitted, *original)
		default: // a null version that was replaced
			omitted = slices.Insert(omitted, 0, *original)
		}
	}
	return omitted, nil
}

// moveCurrentFirst makes r.expected agree with a GET of the key, which has returned current
// or, if that is nil, only 404. It returns false if no order of the known versions does.
func (r *keyResolver) moveCurrentFirst(current *source.Version) bool {
	index := slices.IndexFunc(r.expected, func(known source.Version) bool {
		return current != nil && known.ID == current.ID
	})
	if current == nil || current.IsMarker && current.ID == record.NullVersionID { // the answer may have named no ID
		isLatestMarker := func(known source.Version) bool { return known.IsMarker && known.IsLatest }
		if markerIndex := slices.IndexFunc(r.expected, isLatestMarker); markerIndex >= 0 {
			index, current = markerIndex, &r.expected[markerIndex]
		}
	}
	switch {
	case current == nil:
		return len(r.expected) == 0 || r.expected[0].IsMarker
	case index < 0:
		r.expected = slices.Concat([]source.Version{*current}, r.expected)
	case r.expected[index].IsMarker != current.IsMarker || r.expected[index].ETag != current.ETag:
		return false
	case index > 0:
		others := slices.Concat(r.expected[:index], r.expected[index+1:])
		if latest := &r.expected[index]; latest.IsMarker && !latest.IsUnlisted {
			others = interleaveMarkers(others)
		}
		r.expected = slices.Concat(r.expected[index:index+1], others)
	}
	return true
}

// interleaveMarkers orders the history of a store that lists a key's markers behind its other versions.
func interleaveMarkers(listed []source.Version) []source.Version {
	byKind := map[bool][]source.Version{}
	for _, version := range listed {
		byKind[version.IsMarker] = append(byKind[version.IsMarker], version)
	}
	merged, _ := mergeHistories(byKind[false], byKind[true])
	return merged
}

// addNamedVersions adds the versions that the operator has named, behind the current one.
func (r *keyResolver) addNamedVersions(job *keyJob) error {
	rows, err := r.findNamedVersions(job)
	if err != nil || len(rows) == 0 {
		return err
	}
	current := r.expected[0]
	if earlier, later := findMisorderedRows(rows, current.ID); later != nil {
		r.addError(later.ID, fmt.Errorf("%w: --keys-file names it after version %s, which is older at the source; "+
			"put the rows of a key newest first", source.ErrUnreadable, earlier.ID))
		return nil
	}
	named := slices.Concat([]source.Version{current}, slices.DeleteFunc(rows, func(row source.Version) bool { return row.ID == current.ID }))
	primary, secondary := r.expected, named
	if len(job.Versions) == 0 { // the rows may correct the order of an earlier pass, but not that of a listing
		primary, secondary = secondary, primary
	}
	if merged, ambiguousID := mergeHistories(primary, secondary); ambiguousID == "" {
		r.expected = merged
	} else {
		r.addError(ambiguousID, fmt.Errorf("%w: its time does not determine its order; name all versions of the key "+
			"in --keys-file, newest first", source.ErrUnreadable))
	}
	return nil
}

// findNamedVersions returns the version of each row of --keys-file that names one, in the rows' order and without repeats.
func (r *keyResolver) findNamedVersions(job *keyJob) (rows []source.Version, err error) {
	known, isNamed := indexVersions(r.expected), map[string]bool{}
	for _, id := range job.unlistedIDs {
		original := known[id]
		if isNamed[id] || id == "" && len(r.expected) > 0 {
			continue
		}
		if original == nil {
			var isAnswered bool
			if original, isAnswered, err = r.findVersion(id); err != nil {
				return nil, err
			} else if !isAnswered {
				continue
			}
		}
		switch {
		case original == nil:
			r.addError(id, fmt.Errorf("%w: --keys-file names it, but it does not exist; correct or remove that row",
				source.ErrUnreadable))
		case len(r.expected) == 0:
			r.addError(id, fmt.Errorf("%w: its key is deleted, and the source does not name the marker",
				source.ErrUnreadable))
		case !isNamed[original.ID]:
			rows, isNamed[original.ID] = append(rows, *cmp.Or(known[original.ID], original)), true
		}
		isNamed[id] = true
	}
	return rows, nil
}

// findMisorderedRows returns two rows of which the later is newer: it is the current version, or has a later second.
// A listing orders its own versions, whatever their rows and times. An unlisted marker's time may be that of its import.
func findMisorderedRows(rows []source.Version, currentID string) (earlier, later *source.Version) {
	var oldest, oldestUnlisted *source.Version
	for index := range rows {
		row := &rows[index]
		if row.ID == currentID && index > 0 && (row.IsUnlisted || rows[0].IsUnlisted) {
			return &rows[0], row
		}
		if row.ID == currentID || row.ModTime.IsZero() || row.IsMarker && row.IsUnlisted {
			continue
		}
		if earlier = oldestUnlisted; row.IsUnlisted {
			earlier = oldest
		}
		if earlier != nil && row.ModTime.Unix() > earlier.ModTime.Unix() {
			return earlier, row
		}
		if oldest == nil || row.ModTime.Before(oldest.ModTime) {
			oldest = row
		}
		if row.IsUnlisted && (oldestUnlisted == nil || row.ModTime.Before(oldestUnlisted.ModTime)) {
			oldestUnlisted = row
		}
	}
	return nil, nil
}

// mergeHistories joins two lists that are newest first. It keeps the order of primary, and that of secondary where
// they agree. Times decide only between versions that neither orders. ambiguousID names one for which they cannot.
func mergeHistories(primary, secondary []source.Version) (merged []source.Version, ambiguousID string) {
	inPrimary, inSecondary, isMerged := indexVersions(primary), indexVersions(secondary), map[string]bool{}
	for len(secondary) > 0 {
		next := &primary
		switch other := &secondary[0]; {
		case isMerged[other.ID]:
			secondary = secondary[1:]
			continue
		case inPrimary[other.ID] != nil:
		case len(primary) == 0 || inSecondary[primary[0].ID] != nil:
			next = &secondary
		default:
			modTime := primary[0].ModTime
			if modTime.IsZero() || other.ModTime.IsZero() || modTime.Unix() == other.ModTime.Unix() {
				ambiguousID = primary[0].ID
			}
			if other.ModTime.After(modTime) {
				next = &secondary
			}
		}
		isMerged[(*next)[0].ID] = true
		merged, *next = append(merged, (*next)[0]), (*next)[1:]
	}
	return append(merged, primary...), ambiguousID
}

func indexVersions(versions []source.Version) map[string]*source.Version {
	byID := make(map[string]*source.Version, len(versions))
	for index := range versions {
		byID[versions[index].ID] = &versions[index]
	}
	return byID
}
