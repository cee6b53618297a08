package importer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/importer/source"
)

// DifferenceKind classifies a Difference.
type DifferenceKind string

// The kinds of differences.
const (
	DifferenceMissing    DifferenceKind = "missing"    // only the source has the version
	DifferenceExtra      DifferenceKind = "extra"      // only the bucket has it, and a pass would delete it
	DifferenceChanged    DifferenceKind = "different"  // in content, order, headers, tags or locks
	DifferenceUnverified DifferenceKind = "unverified" // the source refuses an answer, or contradicts itself
	DifferenceUnchecked  DifferenceKind = "unchecked"  // its copy could not be checked, which an operator may accept
	DifferenceUnordered  DifferenceKind = "unordered"  // its position could not be checked, which an operator may accept
	DifferenceUnscanned  DifferenceKind = "unscanned"  // the source and the manifest disagree about it, so that may lack keys
	DifferenceDangling   DifferenceKind = "dangling"   // only a few of MinIO's drives have it, which prevents nothing
)

// Difference names a version that a comparison has not proven equal.
type Difference struct {
	Key       string         `json:"key"`
	VersionID string         `json:"version_id"`
	Kind      DifferenceKind `json:"kind"`
	Cause     string         `json:"cause"`
}

// Comparison is the result so far of comparing a bucket with a source, and the position from which it continues.
// The caller holds it between requests, so a comparison of any length stores nothing in the cluster.
type Comparison struct {
	// Subject identifies the bucket, its pass and the options. It is empty before the first request.
	Subject       string         `json:"subject"`
	Remaining     []source.Range `json:"remaining,omitempty"`
	ObjectListing ObjectListing  `json:"object_listing"`

	Survey                   // of the source
	ImportedVersions   int64 `json:"imported_versions"`
	LocalVersions      int64 `json:"local_versions"` // that clients have written since the import ended
	MissingVersions    int64 `json:"missing_versions"`
	ExtraVersions      int64 `json:"extra_versions"`
	DifferentVersions  int64 `json:"different_versions"`
	UnverifiedVersions int64 `json:"unverified_versions"`
	UncheckedVersions  int64 `json:"unchecked_versions"`
	UnorderedVersions  int64 `json:"unordered_versions"`
	UnscannedVersions  int64 `json:"unscanned_versions,omitempty"`
	DanglingVersions   int64 `json:"dangling_versions,omitempty"`
	// MissingObjects are the entries of ObjectListing that the bucket lacks. MissingVersions may count them too.
	MissingObjects int64 `json:"missing_objects"`
	// Differences has up to maxNamedDifferences of each kind.
	Differences []Difference `json:"differences,omitempty"`
	// StartFindings is set in the first reply to a dry run.
	StartFindings
}

// StartFindings is what the start of a pass would report.
type StartFindings struct {
	UncopiedSettings []source.UncopiedSetting `json:"uncopied_settings,omitempty"`
	// RefusalReason says why the source's settings or encryption would prevent the start.
	RefusalReason string `json:"obstacle,omitempty"`
}

// GetPosition returns c without the fields that a request need not repeat.
func (c Comparison) GetPosition() Comparison {
	c.Differences, c.StartFindings = nil, StartFindings{}
	return c
}

// IsComplete reports whether every key was compared.
func (c *Comparison) IsComplete() bool {
	return c.Subject != "" && len(c.Remaining) == 0 && c.ObjectListing.HasEnded
}

// CountDifferences returns the number of differences that no flag accepts.
func (c *Comparison) CountDifferences() int64 {
	return max(c.MissingVersions, c.MissingObjects) + c.ExtraVersions + c.DifferentVersions + c.UnverifiedVersions
}

// Advance replaces c with the reply to a request that had the position of c.
func (c *Comparison) Advance(reply Comparison) {
	if reply.Subject == c.Subject {
		reply.Differences = limitDifferences(append(c.Differences, reply.Differences...))
		reply.StartFindings = c.StartFindings
	}
	*c = reply
}

func (c *Comparison) addDifference(key, versionID string, kind DifferenceKind, cause string) {
	switch kind {
	case DifferenceMissing:
		c.MissingVersions++
	case DifferenceExtra:
		c.ExtraVersions++
	case DifferenceChanged:
		c.DifferentVersions++
	case DifferenceUnverified:
		c.UnverifiedVersions++
	case DifferenceUnchecked:
		c.UncheckedVersions++
	case DifferenceUnordered:
		c.UnorderedVersions++
	case DifferenceUnscanned:
		c.UnscannedVersions++
	case DifferenceDangling:
		c.DanglingVersions++
	}
	c.Differences = append(c.Differences, Difference{key, versionID, kind, fmt.Sprintf("%.500s", cause)})
}

// add adds the result and the remaining ranges of other keys.
func (c *Comparison) add(other *Comparison) {
	c.addSurvey(&other.Survey)
	c.ImportedVersions += other.ImportedVersions
	c.LocalVersions += other.LocalVersions
	c.MissingVersions += other.MissingVersions
	c.MissingObjects += other.MissingObjects
	c.ExtraVersions += other.ExtraVersions
	c.DifferentVersions += other.DifferentVersions
	c.UnverifiedVersions += other.UnverifiedVersions
	c.UncheckedVersions += other.UncheckedVersions
	c.UnorderedVersions += other.UnorderedVersions
	c.UnscannedVersions += other.UnscannedVersions
	c.DanglingVersions += other.DanglingVersions
	c.Remaining, c.Differences = append(c.Remaining, other.Remaining...), append(c.Differences, other.Differences...)
}

// limitDifferences sorts differences by key, and keeps the first maxNamedDifferences of each kind.
func limitDifferences(differences []Difference) []Difference {
	slices.SortStableFunc(differences, func(a, b Difference) int { return cmp.Compare(a.Key, b.Key) })
	hasMissingVersion, counts := map[string]bool{}, map[DifferenceKind]int{}
	for _, difference := range differences {
		if difference.Kind == DifferenceMissing && difference.VersionID != "" {
			hasMissingVersion[difference.Key] = true
		}
	}
	return slices.DeleteFunc(differences, func(difference Difference) bool {
		if difference.Kind == DifferenceMissing && difference.VersionID == "" && hasMissingVersion[difference.Key] {
			return true // both listings have reported the key
		}
		counts[difference.Kind]++
		return counts[difference.Kind] > maxNamedDifferences
	})
}

// CheckProof returns why a complete comparison does not allow the import to be finished, or nil.
func (c *Comparison) CheckProof(bucket string, options *FinishOptions) error {
	switch acceptsUnchecked := options.AcceptsUnchecked; {
	case c.MissingObjects > c.MissingVersions:
		return fmt.Errorf("the import of bucket %[1]s cannot be finished: the source's ListObjectsV2 has objects that its "+
			"version listing lacks; stop all writes to the source, and run `poolstore import start %[1]s`, with "+
			"--keys-file for those that remain", bucket)
	case c.CountDifferences() > 0:
		return fmt.Errorf("the import of bucket %[1]s cannot be finished: the comparison with its source found %[2]d "+
			"differences; stop all writes to the source, and run `poolstore import start %[1]s`",
			bucket, c.CountDifferences())
	case c.UnscannedVersions > 0 && !options.AcceptsUnlistedKeys:
		return newManifestError(bucket, fmt.Sprintf("the source and its manifest disagree about %d versions, so the manifest "+
			"is older than the last write, or lacks a server pool", c.UnscannedVersions))
	case c.UncheckedVersions > 0 && !acceptsUnchecked:
		return fmt.Errorf("the import of bucket %s cannot be finished: the copies of %d versions could not be "+
			"checked; --accept-unchecked accepts them", bucket, c.UncheckedVersions)
	case c.UnorderedVersions > 0 && !acceptsUnchecked:
		return fmt.Errorf("the import of bucket %s cannot be finished: the source does not prove the order of %d "+
			"noncurrent markers and null versions; --accept-unchecked accepts them", bucket, c.UnorderedVersions)
	}
	return nil
}
