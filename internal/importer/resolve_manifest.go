package importer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/keylist"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/record"
)

// A manifest has what MinIO's drives held during a scan. That includes versions that were deleted since, and the
// remains of failed writes and deletions. So the source decides whether each exists, and the manifest only adds its time.

// scanFindings are the versions of a manifest's key that the source does not deliver.
type scanFindings struct {
	deletedIDs  []string       // had a quorum of copies, and the source has answered that they do not exist
	danglingIDs []string       // had no quorum, and do not exist
	doubtful    []versionError // had no quorum, and the source fails to answer for them
}

// isScanOf reports whether scanned describes version. The ID "null" is reused, so it also needs the same time.
func isScanOf(scanned keylist.Version, version *source.Version) bool {
	return scanned.ID == version.ID && scanned.IsMarker == version.IsMarker &&
		(scanned.ID != record.NullVersionID || !contradictsTime(scanned, version))
}

func contradictsTime(scanned keylist.Version, version *source.Version) bool {
	// Without a manifest, an unlisted marker got the time of its import.
	return !scanned.ModTime.IsZero() && (!version.IsUnlisted || !version.IsMarker) && scanned.ModTime.Unix() != version.ModTime.Unix()
}

// findScannedVersions returns the manifest's versions that the source has, newest first. known need no request.
func (r *keyResolver) findScannedVersions(job *keyJob, known []source.Version) (existing []source.Version, err error) {
	// The drives may have several forms of the null version. That with the most copies is tried first.
	candidates := slices.SortedStableFunc(slices.Values(job.scanned), func(a, b keylist.Version) int { return b.CopyCount - a.CopyCount })
	knownByID, found := indexVersions(known), map[keylist.Version]source.Version{}
	isFound := map[string]bool{}
	for _, scanned := range candidates {
		if scanned.ID == "" && (len(job.scanned) > 1 || len(job.Versions) > 0) { // another drive or the listing has the key's history
			continue
		}
		if scanned.IsFree { // it is copied only if the listing has it
			continue
		}
		version, err := knownByID[scanned.ID], error(nil)
		if version == nil && scanned.HasQuorum() {
			version, err = r.client.FindVersion(r.ctx, r.key, scanned.ID)
		} else if version == nil {
			version, err = r.client.FindDoubtfulVersion(r.ctx, r.key, scanned.ID)
		}
		switch {
		case scanned.ID != "" && errors.Is(err, source.ErrDeletePending): // every scan finds it until then
		case err != nil && !isSourceError(err):
			return nil, err
		case scanned.ID == "":
			r.addDoubtful("", errors.New("no scanned drive has readable metadata of this key, so its versions are unknown"))
			if version != nil {
				found[scanned] = *version
			}
		case err != nil && scanned.HasQuorum():
			r.addError(scanned.ID, err)
		case err != nil:
			r.addDoubtful(scanned.ID, fmt.Errorf("%d of the scanned drives have it, and %d are needed: %w", scanned.CopyCount, scanned.Quorum, err))
		case version != nil && isScanOf(scanned, version) && !isFound[scanned.ID]:
			found[scanned], isFound[scanned.ID] = addScannedTime(*version, scanned), true
		case version != nil && scanned.ID != record.NullVersionID:
			if !isFound[scanned.ID] {
				r.addDoubtful(scanned.ID, errors.New("the drives and the source disagree about whether it is a delete marker"))
			}
		case scanned.HasQuorum():
			r.deletedIDs = append(r.deletedIDs, scanned.ID)
		default:
			r.danglingIDs = append(r.danglingIDs, scanned.ID)
		}
	}
	for _, scanned := range job.scanned {
		if version, exists := found[scanned]; exists {
			existing = append(existing, version)
		}
	}
	return existing, nil
}

func (r *keyResolver) addDoubtful(id string, err error) {
	r.doubtful = append(r.doubtful, versionError{source.Version{ID: id}, err})
}

// addScannedTime gives an unlisted version the time that MinIO's listing would show, in milliseconds.
func addScannedTime(version source.Version, scanned keylist.Version) source.Version {
	if version.IsUnlisted && !scanned.ModTime.IsZero() && !contradictsTime(scanned, &version) {
		version.ModTime, version.HasScannedTime = scanned.ModTime.Truncate(time.Millisecond), true
	}
	return version
}

// checkScanned records what shows that the source was written after scanStart, or that the manifest lacks some of its drives.
func (c *Comparison) checkScanned(job *keyJob, resolved *resolvedKey, scanStart time.Time) {
	for _, id := range resolved.danglingIDs {
		c.addDifference(job.Key, id, DifferenceDangling, "too few of the scanned drives have it, and the source does not")
	}
	for _, doubtful := range resolved.doubtful {
		c.addDifference(job.Key, doubtful.original.ID, DifferenceUnchecked, doubtful.err.Error())
	}
	for _, id := range resolved.deletedIDs {
		c.addDifference(job.Key, id, DifferenceUnscanned, "the manifest has it, and the source does not; if a new scan finds it too, heal or delete it at the source")
	}
	scannedByID := make(map[string][]keylist.Version, len(job.scanned))
	for _, scanned := range job.scanned {
		scannedByID[scanned.ID] = append(scannedByID[scanned.ID], scanned)
	}
	for index := range resolved.expected {
		version := &resolved.expected[index]
		isScanned := slices.ContainsFunc(scannedByID[version.ID], func(scanned keylist.Version) bool { return isScanOf(scanned, version) })
		switch {
		case version.ModTime.After(scanStart) && version.ModTime.Before(time.Now()): // replication can set any time
			c.addDifference(job.Key, version.ID, DifferenceUnscanned, "it was written after the scan had begun")
		case !isScanned && len(scannedByID[""]) == 0:
			c.addDifference(job.Key, version.ID, DifferenceUnscanned, "the source has it, and the manifest does not")
		}
	}
}

// checkManifest refuses to finish an import from MinIO unless its last pass had a manifest of enough drives.
func checkManifest(bucket string, options *clustermap.ImportOptions) error {
	switch scan := options.GetDriveScan(); {
	case scan == nil:
		return newManifestError(bucket, `the source is MinIO, whose listings omit "p/child" while "p" exists, and the last pass had no manifest`)
	case scan.Gap != "":
		return newManifestError(bucket, "the manifest may lack keys, because "+scan.Gap)
	}
	return nil
}

func newManifestError(bucket, cause string) error {
	return fmt.Errorf("the import of bucket %[1]s cannot be finished: %[2]s; stop all writes to the source, run `poolstore import "+
		"scan-minio` on each of its hosts, and then `poolstore import start %[1]s --manifest FILE,...`; or risk the loss of "+
		"such keys with --accept-unlisted-keys", bucket, cause)
}
