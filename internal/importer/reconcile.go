package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// storedVersion is what a reconciliation needs of a version in the bucket.
type storedVersion struct {
	id         string
	sequence   record.Sequence
	modTime    time.Time
	isMarker   bool
	size       int64
	etag       string
	hasParts   bool
	foreign    record.Foreign
	attributes source.Attributes
}

func newStoredVersion(stored *record.Record) *storedVersion {
	version := &storedVersion{
		id: stored.VersionID(), sequence: stored.Sequence, modTime: time.Unix(0, stored.ModTime),
		isMarker: stored.Marker,
		size:     stored.Size, hasParts: len(stored.Parts) > 0, foreign: stored.Foreign,
		attributes: stored.Mutable,
	}
	version.attributes.Revision = record.Sequence{}
	if !stored.Marker {
		version.etag = stored.ETag()
	}
	return version
}

// isCopyOf compares what cannot change in a version. An ID alone proves nothing, because "null" is reused.
func (v *storedVersion) isCopyOf(original *source.Version) bool {
	hasSameTime := v.modTime.Equal(original.ModTime) ||
		original.IsUnlisted && (original.ModTime.IsZero() || v.modTime.Unix() == original.ModTime.Unix())
	return hasSameTime && v.isMarker == original.IsMarker && v.size == original.Size && v.etag == original.ETag
}

// keyReconciler makes one attempt to give a key the source's versions, in the source's order.
type keyReconciler struct {
	*worker
	ctx    context.Context
	target catalog.Target
	result outcome

	stored       map[string]*storedVersion // by version ID
	latest       record.Sequence           // of the key in the bucket, or zero
	keptUnlisted []versionPair
	// relisted holds the IDs and times of a second listing of the key, once one was needed.
	relisted map[string]time.Time
}

// reconcileKey repeats its attempt until the cluster has accepted every change. Its error ends the step.
func (w *worker) reconcileKey(ctx context.Context, job *keyJob) (outcome, error) {
	var earlier clustermap.ImportCounts // changes that a later attempt cannot see
	for backoff := (wait.Backoff{Min: minKeyRetryDelay, Max: maxKeyRetryDelay}); ; {
		k := &keyReconciler{worker: w, ctx: ctx, target: catalog.Target{Bucket: w.id.Bucket, Key: job.Key}}
		err := k.reconcile(job)
		switch {
		case ctx.Err() != nil:
			return outcome{}, ctx.Err()
		case errors.Is(err, catalog.ErrImportFenced) || errors.Is(err, catalog.ErrNoSuchBucket):
			return outcome{}, err
		case errors.Is(err, record.ErrCorrupt) || errors.Is(err, catalog.ErrInvalidRequest):
			k.addFailure("", clustermap.FailureUnverified, err)
			fallthrough
		case err == nil:
			k.result.Counts.Add(earlier)
			return k.result, nil
		}
		earlier.UpdatedVersions += k.result.Counts.UpdatedVersions
		earlier.DeletedVersions += k.result.Counts.DeletedVersions
		job.isStored = true
		w.lastRefusal.Store(&refusal{time.Now(), err})
		if err := backoff.Sleep(ctx); err != nil {
			return outcome{}, err
		}
	}
}

func (k *keyReconciler) reconcile(job *keyJob) error {
	history, err := k.readHistory(job)
	if err != nil {
		return err
	}
	expected := job.Versions
	if len(expected) == 0 {
		if expected, err = k.findNamedVersions(job.unlistedIDs); err != nil {
			return err
		}
	}
	if expected, err = k.checkOmittedVersions(history, expected); err != nil {
		return err
	}
	kept, err := k.restoreOrder(expected)
	if err != nil {
		return err
	}
	return k.updateAttributes(append(k.keptUnlisted, kept...))
}

// versionPair is a version of the source with what the bucket has under its ID, which may be nil.
type versionPair struct {
	original *source.Version
	stored   *storedVersion
}

// restoreOrder copies versions until the key has those of expected, in that order. It returns those that
// it had already. From the oldest on, a version stays if it follows the previous one. Any other is
// appended, and so is every later one, because an append has the highest sequence.
func (k *keyReconciler) restoreOrder(expected []source.Version) (kept []versionPair, err error) {
	var previous record.Sequence
	isKept := func(pair versionPair) bool {
		return pair.stored != nil && pair.stored.isCopyOf(pair.original) && pair.stored.sequence.Compare(previous) > 0
	}
	pairs := make([]versionPair, 0, len(expected))
	for index := range slices.Backward(expected) {
		pairs = append(pairs, versionPair{&expected[index], k.stored[expected[index].ID]})
	}
	for len(pairs) > 0 {
		if isKept(pairs[0]) {
			k.countVersion(pairs[0].original, pairs[0].stored)
			kept, previous, pairs = append(kept, pairs[0]), pairs[0].stored.sequence, pairs[1:]
			continue
		}
		batch, latest := cutBatch(pairs, isKept), k.latest
		if err := k.copyVersions(batch); err != nil {
			return nil, err
		}
		if pairs = pairs[len(batch):]; k.latest != latest {
			previous = k.latest
		}
	}
	return kept, nil
}

// readHistory returns the key's versions in the bucket, newest first.
func (k *keyReconciler) readHistory(job *keyJob) (history []*storedVersion, err error) {
	if !job.isStored {
		return nil, nil
	}
	k.stored = map[string]*storedVersion{}
	for after := (record.Sequence{}); ; after = history[len(history)-1].sequence {
		page, isLast, err := k.service.config.Objects.ListHistoryPage(k.ctx, k.target, after, catalogPageVersions)
		if err != nil {
			return nil, err
		}
		for index := range page {
			version := newStoredVersion(&page[index].Record)
			history, k.stored[version.id] = append(history, version), version
		}
		if isLast {
			return history, nil
		}
	}
}

// findNamedVersions looks up the versions that the operator has named for a key that the listing omits.
func (k *keyReconciler) findNamedVersions(ids []string) (found []source.Version, err error) {
	for _, id := range ids {
		original, err := k.source.FindVersion(k.ctx, k.target.Key, id)
		if err := k.handleSourceError(&source.Version{ID: id, IsUnlisted: true}, err); err != nil {
			return nil, err
		}
		if original != nil && !slices.ContainsFunc(found,
			func(other source.Version) bool { return other.ID == original.ID }) {
			found = append(found, *original)
		}
	}
	return found, nil
}

// checkOmittedVersions asks the source for each stored version that expected lacks, because a listing
// can omit keys. It deletes those that are gone, and sets k.latest. It returns expected, with a
// null version that was replaced unseen.
func (k *keyReconciler) checkOmittedVersions(
	history []*storedVersion, expected []source.Version,
) ([]source.Version, error) {
	if len(history) == 0 {
		return expected, nil
	}
	isExpected := make(map[string]bool, len(expected))
	for index := range expected {
		isExpected[expected[index].ID] = true
	}
	for _, version := range history {
		if !isExpected[version.id] {
			original, err := k.source.FindVersion(k.ctx, k.target.Key, version.id)
			switch {
			case err != nil:
			case original == nil:
				if err := k.deleteVersion(version); err != nil {
					return nil, err
				}
				continue
			case version.isCopyOf(original):
				k.countVersion(original, version)
				k.keptUnlisted = append(k.keptUnlisted, versionPair{original, version})
			default:
				expected = slices.Concat([]source.Version{*original}, expected)
			}
			if err := k.handleSourceError(&source.Version{ID: version.id, IsUnlisted: true}, err); err != nil {
				return nil, err
			}
		}
		if k.latest.IsZero() {
			k.latest = version.sequence
		}
	}
	return expected, nil
}

func (k *keyReconciler) changeVersion(version *storedVersion, mutable *record.Mutable) error {
	change := catalog.ForeignChange{Target: k.target, Pass: k.id.Pass, Version: version.sequence, Mutable: mutable}
	return k.service.config.Objects.ChangeForeign(k.ctx, &change)
}

func (k *keyReconciler) deleteVersion(version *storedVersion) error {
	err := k.changeVersion(version, nil)
	entry := audit.Entry{
		Operation: "import:Delete", Bucket: k.bucket.Name, Object: k.target.Key, VersionID: version.id,
		DeleteMarker: version.isMarker,
		Result:       audit.ResultOK,
	}
	if errors.Is(err, catalog.ErrOutcomeUnknown) {
		entry.Result = "OutcomeUnknown"
	} else if err != nil {
		return err
	}
	k.result.Counts.DeletedVersions++
	k.service.config.AuditLog.WriteEntry(entry)
	return err
}

// countVersion adds a version of the source to the account. version is its copy, or nil. Each
// record names the pass that copied it, so the counts are right even if a step was repeated.
func (k *keyReconciler) countVersion(original *source.Version, version *storedVersion) {
	countIf := func(condition bool) int64 {
		if condition {
			return 1
		}
		return 0
	}
	counts := clustermap.ImportCounts{
		Versions: 1, Markers: countIf(original.IsMarker), Bytes: original.Size,
		UnlistedVersions: countIf(original.IsUnlisted),
	}
	if version != nil {
		counts.CopiedVersions = countIf(version.foreign.Pass == k.id.Pass)
		counts.CopiedBytes = counts.CopiedVersions * version.size
		counts.UncheckedVersions = countIf(version.foreign.IsUnchecked)
		counts.PartlessVersions = countIf(source.CountParts(version.etag) > 0 && !version.hasParts)
	}
	k.result.Counts.Add(counts)
}

// handleSourceError records an error that concerns only one version, and returns any other.
func (k *keyReconciler) handleSourceError(original *source.Version, err error) error {
	if errors.Is(err, source.ErrChanged) && !original.IsUnlisted {
		isStillListed, listErr := k.isStillListed(original)
		if listErr != nil {
			return listErr
		}
		if !isStillListed { // the next pass sees what became of it
			k.result.Counts.SkippedVersions++
			return nil
		}
	}
	if errors.Is(err, source.ErrChanged) || errors.Is(err, source.ErrUnreadable) {
		k.addFailure(original.ID, clustermap.FailureUnreadable, err)
		return nil
	}
	return err
}

// isStillListed tells a version that was deleted or replaced meanwhile from one that the source lists and cannot read.
func (k *keyReconciler) isStillListed(original *source.Version) (bool, error) {
	// A listing from before the read proves only a removal.
	if modTime, isListed := k.relisted[original.ID]; k.relisted != nil &&
		(!isListed || !modTime.Equal(original.ModTime)) {
		return false, nil
	}
	versions, err := k.source.ListHistory(k.ctx, k.target.Key)
	k.relisted = make(map[string]time.Time, len(versions))
	for index := range versions {
		k.relisted[versions[index].ID] = versions[index].ModTime
	}
	return k.relisted[original.ID].Equal(original.ModTime), err
}

func (k *keyReconciler) addFailure(versionID string, kind clustermap.FailureKind, cause error) {
	k.result.Counts.FailedVersions++
	k.result.Failures = append(k.result.Failures, clustermap.ImportFailure{
		Key: k.target.Key, VersionID: versionID, Kind: kind, Cause: fmt.Sprintf("%.500v", cause),
	})
	k.service.config.Logger.Warn("cannot import a version", "bucket", k.bucket.Name, "key", k.target.Key, "version",
		versionID, "error", cause)
}
