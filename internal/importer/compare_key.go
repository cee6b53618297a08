package importer

import (
	"context"
	"reflect"
	"slices"

	"github.com/poolstore/poolstore/internal/importer/keylist"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/record"
)

// compareKey returns the differences between the source's versions of one key and the imported ones.
func (c *comparer) compareKey(ctx context.Context, job *keyJob, isFromKnownStore bool) (found Comparison, err error) {
	history, err := c.readHistory(ctx, job)
	if err != nil {
		return found, err
	}
	storedCount := len(history)
	history = slices.DeleteFunc(history, func(version *storedVersion) bool { return !version.isImported() })
	found.ImportedVersions, found.LocalVersions = int64(len(history)), int64(storedCount-len(history))
	resolved, err := resolveKey(ctx, c.source, job, history)
	if err != nil {
		return found, err
	}
	found.addVersions(resolved.expected)
	for _, failed := range resolved.errors {
		found.addDifference(job.Key, failed.original.ID, DifferenceUnverified, failed.err.Error())
	}
	for _, version := range resolved.absent {
		found.addDifference(job.Key, version.id, DifferenceExtra, "the source does not have it")
	}
	copies := found.compareOrder(job.Key, resolved.expected, indexStoredVersions(history))
	if !c.isPreview {
		found.checkListingComplete(job, resolved.expected)
		if scan := c.options.GetDriveScan(); scan != nil {
			found.checkScanned(job, &resolved, scan.StartTime)
		}
		found.checkPositions(job, copies, isFromKnownStore, func() bool { return c.source.MayListMarkersLast(ctx) })
	}
	details := make([]Comparison, len(copies))
	errs := c.requestConcurrently(len(copies), func(index int) error {
		return c.compareDetails(ctx, job.Key, copies[index], &details[index])
	})
	for index, err := range errs {
		if found.add(&details[index]); isSourceError(err) {
			found.addDifference(job.Key, copies[index].original.ID, DifferenceUnverified, err.Error())
		} else if err != nil {
			return found, err
		}
	}
	return found, nil
}

// checkListingComplete records the versions that a listing of the key omits. It may omit others too, which
// nothing would find. An operator who names each omitted version in --keys-file vouches for the key, and so does a manifest.
func (c *Comparison) checkListingComplete(job *keyJob, expected []source.Version) {
	for index, version := range expected {
		if version.IsUnlisted && len(job.Versions) > 0 && !slices.Contains(job.unlistedIDs, version.ID) &&
			(index > 0 || !slices.Contains(job.unlistedIDs, "")) &&
			!slices.ContainsFunc(job.scanned, func(scanned keylist.Version) bool { return scanned.ID == version.ID }) {
			c.addDifference(job.Key, version.ID, DifferenceUnverified,
				"the source has it, and lists the key without it; name all versions of the key in --keys-file")
		}
	}
}

// compareOrder records the versions of expected that are missing, different or out of order, and returns the others.
func (c *Comparison) compareOrder(
	key string, expected []source.Version, stored map[string]*storedVersion,
) (copies []versionPair) {
	var previous record.Sequence
	for index := range slices.Backward(expected) {
		switch original, version := &expected[index], stored[expected[index].ID]; {
		case version == nil:
			c.addDifference(key, original.ID, DifferenceMissing, "only the source has it")
		case !version.isCopyOf(original):
			c.addDifference(key, original.ID, DifferenceChanged, "its time, size or ETag differs")
		case version.bodyErr != nil:
			c.addDifference(key, original.ID, DifferenceChanged, "its copy cannot be read: "+version.bodyErr.Error())
		case version.sequence.Compare(previous) <= 0:
			c.addDifference(key, original.ID, DifferenceChanged, "it is newer in the source's order of versions")
		default:
			copies, previous = append(copies, versionPair{original, version}), version.sequence
		}
	}
	return copies
}

// compareDetails records whether a copy is unchecked, and whether its tags, locks or headers differ.
func (c *comparer) compareDetails(ctx context.Context, key string, pair versionPair, found *Comparison) (err error) {
	id, attributes := pair.original.ID, pair.original.Attributes
	if pair.stored.external.IsUnchecked {
		cause := source.UncheckedBodyCause
		if !c.skipsAttributes {
			if cause, err = c.source.ExplainUnchecked(ctx, key, id, pair.stored.hasParts); err != nil {
				return err
			}
		}
		found.addDifference(key, id, DifferenceUnchecked, cause)
	}
	if attributes == nil && !c.skipsAttributes && !pair.stored.isMarker {
		read, err := c.source.ReadAttributes(ctx, key, id, &pair.stored.attributes)
		if err != nil {
			return err
		}
		attributes = &read
	} else if attributes != nil && !c.skipsAttributes {
		if attributes, err = c.source.CompleteTags(ctx, key, id, *attributes); err != nil {
			return err
		}
	}
	if attributes != nil && !reflect.DeepEqual(attributes, &pair.stored.attributes) {
		found.addDifference(key, id, DifferenceChanged, "its tags or locks differ")
		return nil
	}
	if c.skipsAttributes || pair.stored.isMarker {
		return nil
	}
	changedName, proxyName, err := c.source.CompareHeaders(ctx, key, pair.original, pair.stored.headers)
	if changedName != "" {
		found.addDifference(key, id, DifferenceChanged, "its header "+changedName+" differs")
	} else if proxyName != "" && !pair.stored.external.IsUnchecked {
		found.addDifference(key, id, DifferenceUnchecked, "a proxy seems to set its header "+proxyName+"; run a pass with the --url of the store itself")
	}
	return err
}
