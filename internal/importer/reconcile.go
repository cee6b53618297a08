package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

var errWrittenByClient = errors.New("a client has written it, after an end of the import that the control group has lost; " +
	"end the import again with `poolstore import abort`")

// storedVersion is what a reconciliation needs of a version in the bucket.
type storedVersion struct {
	id         string
	sequence   record.Sequence
	revision   record.Sequence
	modTime    time.Time
	isMarker   bool
	size       int64
	etag       string
	hasParts   bool
	external   record.External
	attributes source.Attributes
	headers    []clustermap.Pair
	isOutdated bool  // a new copy would have other headers, or the parts that this one lacks
	bodyErr    error // says why the body cannot be read here
}

func newStoredVersion(stored *record.Record) *storedVersion {
	version := &storedVersion{
		id: stored.VersionID(), sequence: stored.Sequence, modTime: time.Unix(0, stored.ModTime),
		isMarker: stored.Marker, revision: stored.Revision,
		size: stored.Size, hasParts: len(stored.Parts) > 0, external: stored.External,
		attributes: stored.Mutable, headers: stored.Headers,
	}
	// The source knows nothing of this cluster's revisions and tiers.
	version.attributes.Revision, version.attributes.Remote = record.Sequence{}, record.Remote{}
	version.attributes.RestoreOngoing, version.attributes.RestoreExpiry, version.attributes.IsBodyLost = false, 0, false
	if !stored.Marker {
		version.etag = stored.ETag()
	}
	return version
}

func indexStoredVersions(history []*storedVersion) map[string]*storedVersion {
	byID := make(map[string]*storedVersion, len(history))
	for _, version := range history {
		byID[version.id] = version
	}
	return byID
}

// isImported is false for a version that a client has written, here or at the other site.
func (v *storedVersion) isImported() bool { return v.external.HasExternalTime() }

func (v *storedVersion) lacksParts() bool { return !v.hasParts && source.CountParts(v.etag) > 0 }

// isCopyOf compares what cannot change in a version. An ID alone proves nothing, because "null" is reused.
func (v *storedVersion) isCopyOf(original *source.Version) bool {
	hasSameTime := v.modTime.Equal(original.ModTime) ||
		original.IsUnlisted && !original.HasScannedTime && (original.ModTime.IsZero() || v.modTime.Unix() == original.ModTime.Unix())
	return hasSameTime && v.isMarker == original.IsMarker && v.size == original.Size && v.etag == original.ETag
}

// keyReconciler makes one attempt to give a key the source's versions, in the source's order.
type keyReconciler struct {
	*worker
	ctx       context.Context
	target    catalog.Target
	result    outcome
	deletions *deletionBudget
	reporter  *changeReporter

	stored map[string]*storedVersion // by version ID
	latest record.Sequence           // of the key in the bucket, or zero
	// relisted holds a second listing of the key, once one was needed.
	relisted map[string]*source.Version
}

// reconcileKey repeats its attempt until the cluster has accepted every change. Its error ends the step.
func (w *worker) reconcileKey(
	ctx context.Context, job *keyJob, deletions *deletionBudget, reporter *changeReporter,
) (outcome, error) {
	var earlier clustermap.ImportCounts // changes that a later attempt cannot see
	holdsFullRetry := false
	defer func() {
		if holdsFullRetry {
			w.isFull.Store(false)
			w.fullRetry.Release(1)
		}
	}()
	for backoff := (wait.Backoff{Min: minKeyRetryDelay, Max: maxKeyRetryDelay}); ; {
		k := &keyReconciler{
			worker: w, ctx: ctx, target: catalog.Target{Bucket: w.id.Bucket, Key: job.Key}, deletions: deletions,
			reporter: reporter,
		}
		err := k.reconcile(job)
		switch {
		case ctx.Err() != nil:
			return outcome{}, ctx.Err()
		case isStepFatal(err):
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
		if objects.IsFull(err) && holdsFullRetry {
			w.isFull.Store(true)
		} else if objects.IsFull(err) {
			if err := w.fullRetry.Acquire(ctx, 1); err != nil {
				return outcome{}, err
			}
			holdsFullRetry = true
			continue
		}
		if err := backoff.Sleep(ctx); err != nil {
			return outcome{}, err
		}
	}
}

func (k *keyReconciler) reconcile(job *keyJob) error {
	history, err := k.readHistory(k.ctx, job)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(history, func(version *storedVersion) bool { return !version.isImported() }); index >= 0 {
		k.addFailure(history[index].id, clustermap.FailureUnverified, errWrittenByClient)
		return nil
	}
	resolved, err := resolveKey(k.ctx, k.source, job, history)
	if err != nil {
		return err
	}
	for _, failed := range resolved.errors {
		if err := k.handleSourceError(&failed.original, failed.err); err != nil {
			return err
		}
	}
	if k.stored = indexStoredVersions(history); len(history) > 0 {
		k.latest = history[0].sequence
	}
	if err := k.markOutdatedCopies(resolved.expected); err != nil {
		return err
	}
	if err := k.markChangedHeaders(resolved.expected); err != nil {
		return err
	}
	kept, err := k.restoreOrder(resolved.expected)
	if err != nil {
		return err
	}
	// Only its stored versions make an unlisted key known, so they stay until their successor is stored.
	if counts := &k.result.Counts; len(job.Versions) > 0 || len(resolved.expected) == 0 ||
		counts.FailedVersions+counts.SkippedVersions == 0 {
		if err := k.deleteVersions(resolved.absent); err != nil {
			return err
		}
	}
	return k.updateAttributes(kept)
}

// markOutdatedCopies finds the versions that an earlier pass stored without the parts that the source now reveals.
func (k *keyReconciler) markOutdatedCopies(expected []source.Version) (err error) {
	for index := range expected {
		original, version := &expected[index], k.stored[expected[index].ID]
		if version == nil || !version.lacksParts() || version.external.Pass == k.id.Pass ||
			k.bucket.Import.SkipsAttributes {
			continue
		}
		version.isOutdated, err = k.source.RevealsParts(k.ctx, k.target.Key, original)
		if err := k.handleSourceError(original, err); err != nil {
			return err
		}
	}
	return nil
}

// markChangedHeaders finds the versions that an earlier pass stored with other headers or user metadata than the
// source has now. It leaves a version that the source refuses to the comparison.
func (k *keyReconciler) markChangedHeaders(expected []source.Version) error {
	errs := k.requestConcurrently(len(expected), func(index int) error {
		original, version := &expected[index], k.stored[expected[index].ID]
		if version == nil || version.isMarker || !version.isCopyOf(original) || version.isOutdated ||
			version.external.Pass == k.id.Pass || k.bucket.Import.SkipsAttributes {
			return nil
		}
		name, err := k.source.FindChangedHeader(k.ctx, k.target.Key, original, version.headers)
		version.isOutdated = name != ""
		return err
	})
	return cmp.Or(slices.DeleteFunc(errs, isSourceError)...)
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
		return pair.stored != nil && pair.stored.isCopyOf(pair.original) && !pair.stored.isOutdated && pair.stored.bodyErr == nil &&
			pair.stored.sequence.Compare(previous) > 0
	}
	pairs := make([]versionPair, 0, len(expected))
	for index := range slices.Backward(expected) {
		pairs = append(pairs, versionPair{&expected[index], k.stored[expected[index].ID]})
	}
	pipeline := newBatchPipeline(k)
	defer pipeline.close()
	for len(pairs) > 0 {
		if isKept(pairs[0]) { // unless a batch before it appends something
			appended, err := pipeline.finishBatches(0)
			if err != nil {
				return nil, err
			}
			previous = cmp.Or(appended, previous)
		}
		if isKept(pairs[0]) {
			k.countVersion(pairs[0].original, pairs[0].stored)
			kept, previous, pairs = append(kept, pairs[0]), pairs[0].stored.sequence, pairs[1:]
			continue
		}
		batch := cutBatch(pairs, isKept)
		pairs = pairs[len(batch):]
		appended, err := pipeline.startBatch(batch, len(pairs) == 0)
		if err != nil {
			return nil, err
		}
		previous = cmp.Or(appended, previous)
	}
	_, err = pipeline.finishBatches(0)
	return kept, err
}

// deleteVersions deletes versions for whose IDs the source has answered that they do not exist, up to the pass's limit.
func (k *keyReconciler) deleteVersions(absent []*storedVersion) error {
	var changes []clustermap.ImportChange
	for _, version := range absent {
		changes = append(changes, identifyDeletion(k.target.Key, version))
	}
	return k.reporter.makeChanges(k.ctx, changes, func(index int) (bool, error) {
		if k.deletions.remaining.Add(-1) < 0 {
			if !k.deletions.defersExcess {
				k.addFailure(absent[index].id, clustermap.FailureUnverified, errDeletionLimit)
			}
			return false, nil
		}
		err := k.deleteVersion(absent[index])
		if err != nil {
			k.deletions.remaining.Add(1) // the key's next attempt takes it again
		}
		return err == nil, err
	})
}

func (k *keyReconciler) changeVersion(version *storedVersion, mutable *record.Mutable) error {
	change := catalog.ExternalChange{Target: k.target, Pass: k.id.Pass, Version: version.sequence, Mutable: mutable}
	return k.service.config.Objects.ChangeExternal(k.ctx, &change)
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
		counts.CopiedVersions = countIf(version.external.Pass == k.id.Pass)
		counts.CopiedBytes = counts.CopiedVersions * version.size
		counts.UncheckedVersions = countIf(version.external.IsUnchecked)
		counts.PartlessVersions = countIf(version.lacksParts())
	}
	k.result.Counts.Add(counts)
}

func isSourceError(err error) bool {
	return errors.Is(err, source.ErrChanged) || errors.Is(err, source.ErrUnreadable)
}

// handleSourceError records an error that concerns only one version, and returns any other.
func (k *keyReconciler) handleSourceError(original *source.Version, err error) error {
	if errors.Is(err, source.ErrChanged) {
		hasChanged, checkErr := k.checkChanged(original)
		if hasChanged { // the next pass sees what became of it
			k.result.Counts.SkippedVersions++
			return nil
		}
		if checkErr != nil && !isSourceError(checkErr) {
			return checkErr
		}
	}
	if isSourceError(err) {
		k.addFailure(original.ID, clustermap.FailureUnreadable, err)
		return nil
	}
	return err
}

// checkChanged tells a version that was deleted or replaced meanwhile from one that the source has and cannot read.
func (k *keyReconciler) checkChanged(original *source.Version) (bool, error) {
	differs := func(current *source.Version) bool {
		return current == nil || !current.ModTime.Equal(original.ModTime) || current.ETag != original.ETag ||
			current.IsMarker != original.IsMarker
	}
	if original.IsUnlisted {
		current, err := k.source.FindVersion(k.ctx, k.target.Key, original.ID)
		if current != nil && (current.ModTime.IsZero() || current.ModTime.Unix() == original.ModTime.Unix()) {
			current.ModTime = original.ModTime // which may have the precision of an earlier listing
		}
		return err == nil && differs(current), err
	}
	if k.relisted != nil && differs(k.relisted[original.ID]) { // a listing from before the read proves only a change
		return true, nil
	}
	versions, err := k.source.ListHistory(k.ctx, k.target.Key)
	if err != nil {
		return false, err
	}
	k.relisted = indexVersions(versions)
	return differs(k.relisted[original.ID]), nil
}

func (k *keyReconciler) addFailure(versionID string, kind clustermap.FailureKind, cause error) {
	k.result.Counts.FailedVersions++
	k.result.Failures = append(k.result.Failures, clustermap.ImportFailure{
		Key: k.target.Key, VersionID: versionID, Kind: kind, Cause: fmt.Sprintf("%.500v", cause),
	})
	k.service.config.Logger.Warn("cannot import a version", "bucket", k.bucket.Name, "key", k.target.Key, "version",
		versionID, "error", cause)
}
