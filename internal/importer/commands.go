package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/importer/source"
)

// StartRequest starts the first or the next pass of a bucket's import.
type StartRequest struct {
	// OperationID makes a repeated request start one pass.
	OperationID string `json:"operation_id"`
	Bucket      string `json:"bucket"`
	// A request without source URLs uses the source and the unlisted keys of the previous pass.
	clustermap.ImportOptions
}

// resolveOptions validates a request's options, and completes them from the previous pass.
func resolveOptions(request *StartRequest, bucket *clustermap.Bucket) (options clustermap.ImportOptions, err error) {
	options = request.ImportOptions
	if bucket != nil && bucket.Import != nil {
		previous := &bucket.Import.ImportOptions
		if len(options.Source.URLs) == 0 {
			options.Source = previous.Source
		}
		if options.Unlisted == nil && options.KeyList == nil {
			options.Unlisted, options.KeyList = previous.Unlisted, previous.KeyList
		}
		if options.ConnectionCount == 0 {
			options.ConnectionCount = previous.ConnectionCount
		}
		options.HasOpaqueETags = options.HasOpaqueETags || previous.HasOpaqueETags
		options.AcceptsPlaintext = options.AcceptsPlaintext || previous.AcceptsPlaintext
		if options.Source.Bucket == "" {
			options.Source.Bucket = previous.Source.Bucket
		}
	}
	if options.Source.Bucket == "" {
		options.Source.Bucket = request.Bucket
	}
	unlistedBytes := 0
	for _, named := range options.Unlisted {
		unlistedBytes += len(named.Key) + len(named.VersionID)
	}
	switch scan := options.GetDriveScan(); {
	case options.KeyList != nil && len(options.Unlisted) > 0:
		return options, errors.New("key_list and unlisted exclude each other")
	case scan != nil && scan.Bucket != options.Source.Bucket:
		return options, fmt.Errorf("the manifest is of bucket %q, and the source bucket is %s; give its own with --manifest", scan.Bucket,
			options.Source.Bucket)
	case options.ConnectionCount < 0 || options.ConnectionCount > math.MaxUint16:
		return options, fmt.Errorf("the connection count %d must be from 1 to %d", options.ConnectionCount,
			math.MaxUint16)
	case unlistedBytes > maxUnlistedBytes:
		return options, fmt.Errorf("the unlisted keys have %d bytes; the limit is %d", unlistedBytes, maxUnlistedBytes)
	}
	options.Unlisted = slices.SortedStableFunc(slices.Values(options.Unlisted),
		func(a, b clustermap.UnlistedVersion) int {
			return strings.Compare(a.Key, b.Key)
		})
	return options, nil
}

// findBucket returns a record without a bucket if there is none.
func (s *Service) findBucket(ctx context.Context, name string) (control.ImportRecord, error) {
	if !clustermap.IsValidBucketName(name) {
		return control.ImportRecord{}, fmt.Errorf(
			"bucket name %q is invalid: use 3 to 63 lowercase letters, digits, dots and hyphens", name)
	}
	return s.config.Agent.GetImport(ctx, control.ImportQuery{Bucket: name})
}

// Start begins the next pass, which fences any earlier one. It creates the bucket if necessary.
func (s *Service) Start(ctx context.Context, request StartRequest) (Status, error) {
	found, err := s.findBucket(ctx, request.Bucket)
	if err != nil {
		return Status{}, err
	}
	options, err := resolveOptions(&request, found.Bucket)
	if err := cmp.Or(err, checkNextPass(found.Bucket, &options.Source, request.IsForced)); err != nil {
		return Status{}, err
	}
	if options.AcceptsPlaintext || options.KeyList != nil {
		if err := s.checkFormatVersion5("--accept-plaintext, --keys-file or --manifest"); err != nil {
			return Status{}, err
		}
	}
	report, err := s.inspectSource(ctx, options.Source, found.Bucket, true)
	if err == nil {
		err = report.checkSettings(&options, s.allowsEncryptedVersions(&options))
	}
	if options.ObjectAttributes = clustermap.OperationSupportUnknown; s.hasFormatVersion5() {
		options.ObjectAttributes = report.ObjectAttributes
	}
	settings := report.BucketSettings
	checked := found.Bucket
	switch {
	case err != nil:
	case !hasEarlierPass(found.Bucket):
		checked, err = s.claimBucket(ctx, request.Bucket, found.Bucket, settings)
	case !request.IsForced:
		if err = checkProtectionsPreserved(found.Bucket, settings); err == nil {
			err = s.checkDeletions(ctx, found, options)
		}
	}
	if err != nil {
		return Status{}, err
	}
	status, err := s.updateImport(ctx, request.Bucket, func(bucket *clustermap.Bucket) error {
		current := bucket.Import
		if err := checkNotEnded(bucket); err != nil {
			return err
		}
		if request.OperationID != "" && current.OperationID == request.OperationID {
			return nil
		}
		if !isSamePass(bucket, checked) {
			return newImportChangedError(bucket.Name)
		}
		if current.Pass == 0 {
			const baseCount = math.MaxInt64 / clustermap.ImportSequenceSpan
			current.SequenceBase = (1 + rand.Uint64N(baseCount)) * clustermap.ImportSequenceSpan
		}
		current.ImportOptions, current.OperationID = options, request.OperationID
		current.State, current.Pass, current.StartTime = clustermap.ImportActive, current.Pass+1, time.Now().UTC()
		bucket.Versioning, bucket.ObjectLock = settings.Versioning, settings.ObjectLock
		return nil
	})
	status.UncopiedSettings = report.uncopied
	return status, err
}

// isSamePass reports whether bucket still has the pass of expected or, before the first pass, its claim.
func isSamePass(bucket, expected *clustermap.Bucket) bool {
	return bucket.ID == expected.ID && bucket.Import != nil && bucket.Import.Pass == expected.Import.Pass &&
		bucket.Import.StartTime.Equal(expected.Import.StartTime)
}

func newImportChangedError(bucket string) error {
	return fmt.Errorf("bucket %[1]s or its import was changed by another command meanwhile; "+
		"check `poolstore import status %[1]s`, and run this one again", bucket)
}

// claimBucket makes the bucket refuse clients' writes in every set, checks that it is empty, and returns it.
// existing is nil if the bucket must be created. settings are those of the source.
func (s *Service) claimBucket(
	ctx context.Context, name string, existing *clustermap.Bucket, settings source.BucketSettings,
) (claimed *clustermap.Bucket, err error) {
	agent, claim := s.config.Agent, &clustermap.Import{State: clustermap.ImportStopped, StartTime: time.Now().UTC()}
	if existing == nil {
		if err := agent.CreateBucket(ctx, clustermap.Bucket{Name: name, Import: claim}); err != nil {
			return nil, err
		}
		found, err := s.findBucket(ctx, name)
		if err == nil && found.Bucket == nil {
			err = newImportChangedError(name)
		}
		if err != nil {
			return nil, err
		}
		return &clustermap.Bucket{ID: found.Bucket.ID, Import: claim}, nil
	}
	// The first check spares a bucket that is in use from refusing writes.
	if existing.Import == nil {
		if err := s.checkEmpty(ctx, existing); err != nil {
			return nil, err
		}
	}
	err = agent.UpdateBucket(ctx, name, func(bucket *clustermap.Bucket) error {
		if bucket.ID != existing.ID || hasEarlierPass(bucket) {
			return newImportChangedError(name)
		}
		bucket.Import, claimed = cmp.Or(bucket.Import, claim), bucket
		return checkProtectionsPreserved(bucket, settings)
	})
	if err != nil {
		return nil, err
	}
	if err = s.checkEmpty(ctx, existing); err == nil {
		return claimed, nil
	}
	// The claim is withdrawn even if the command's key was revoked meanwhile.
	return nil, errors.Join(err, agent.UpdateBucket(control.WithActor(ctx, ""), name, func(bucket *clustermap.Bucket) error {
		if isSamePass(bucket, claimed) {
			bucket.Import = nil
		}
		return nil
	}))
}

func (s *Service) checkEmpty(ctx context.Context, bucket *clustermap.Bucket) error {
	isEmpty, err := s.config.IsBucketEmpty(ctx, bucket.ID)
	if err == nil && !isEmpty {
		return fmt.Errorf("bucket %s is not empty; an import needs a new or empty bucket", bucket.Name)
	}
	return err
}

// updateImport changes a bucket that has an import, in every set, and returns the new status.
func (s *Service) updateImport(
	ctx context.Context, name string, update func(*clustermap.Bucket) error,
) (Status, error) {
	err := s.config.Agent.UpdateBucket(ctx, name, func(bucket *clustermap.Bucket) error {
		if bucket.Import == nil {
			return newNoImportError(name)
		}
		return update(bucket)
	})
	if errors.Is(err, control.ErrNoSuchBucket) {
		err = newNoImportError(name)
	}
	if err != nil {
		return Status{}, err
	}
	status, err := s.GetStatus(ctx, StatusQuery{Bucket: name})
	if errors.Is(err, control.ErrUnavailable) { // which would mean that nothing was changed
		err = fmt.Errorf("%w: %s", control.ErrOutcomeUnknown, err.Error())
	}
	return status, err
}

func newNoImportError(bucket string) error {
	return fmt.Errorf("no import of bucket %[1]s has been started; `poolstore import start %[1]s` starts one", bucket)
}

// Stop fences the active pass. The bucket still takes no other writes.
func (s *Service) Stop(ctx context.Context, name string) (Status, error) {
	return s.updateImport(ctx, name, func(bucket *clustermap.Bucket) error {
		if !bucket.IsImporting() {
			return fmt.Errorf("the import of bucket %s is already %s", name, bucket.Import.State)
		}
		bucket.Import.State = clustermap.ImportStopped
		return nil
	})
}

// FinishOptions are the arguments of Finish.
type FinishOptions struct {
	AcceptsUnchecked bool `json:"accept_unchecked,omitempty"`
	// AcceptsUnlistedKeys waives the current and complete manifest that an import from MinIO needs.
	AcceptsUnlistedKeys bool `json:"accept_unlisted_keys,omitempty"`
	// Comparison is the last reply of Compare for the import's own source. Finish does what remains of it.
	Comparison Comparison `json:"comparison,omitzero"`
}

// Finish opens the bucket for writes, if the last pass has changed nothing and a comparison then finds no difference.
func (s *Service) Finish(ctx context.Context, name string, request FinishOptions) (Status, error) {
	found, err := s.fenceCompletedPass(ctx, name)
	if err != nil {
		return Status{}, err
	}
	if found.Bucket.IsImporting() {
		if err := s.proveComplete(ctx, found.Bucket, request); err != nil {
			return Status{}, err
		}
	}
	return s.updateImport(ctx, name, func(bucket *clustermap.Bucket) error {
		// After its pass was fenced, only another pass can change the bucket.
		if !isSamePass(bucket, found.Bucket) {
			return fmt.Errorf("the import of bucket %s cannot be finished: another pass has started meanwhile", name)
		}
		return endImport(bucket, clustermap.ImportFinished)
	})
}

// fenceCompletedPass fails unless the last pass allows the import to be finished. It stops that pass,
// because a step that was given up and repeated may still be running, and could write during the comparison.
func (s *Service) fenceCompletedPass(ctx context.Context, name string) (control.ImportRecord, error) {
	for {
		found, err := s.findBucket(ctx, name)
		if err != nil {
			return found, err
		}
		if found.Bucket == nil || found.Bucket.Import == nil {
			return found, newNoImportError(name)
		}
		if refusalReason := describeImport(found.Bucket, found.Progress).RefusalReason; refusalReason != "" {
			return found, fmt.Errorf("the import of bucket %s cannot be finished: %s", name, refusalReason)
		}
		if found.Bucket.GetActivePass() == 0 {
			return found, nil
		}
		if _, err := s.updateImport(ctx, name, func(bucket *clustermap.Bucket) error {
			if getPassID(bucket) == getPassID(found.Bucket) {
				bucket.Import.State = clustermap.ImportStopped
			}
			return nil
		}); err != nil {
			return found, err
		}
	}
}

// proveComplete returns nil once the source may be switched off.
func (s *Service) proveComplete(ctx context.Context, bucket *clustermap.Bucket, request FinishOptions) error {
	agent := s.config.Agent
	if err := agent.Sync(ctx); err != nil {
		return err
	}
	lossRevision := agent.GetSettings().GetTombstoneLossRevision()
	if err := s.proveEqual(ctx, bucket, request); err != nil {
		return err
	}
	if err := s.waitUntilDrained(ctx); err != nil {
		return fmt.Errorf("the import of bucket %s cannot be finished: %s", bucket.Name, err.Error())
	}
	if err := agent.Sync(ctx); err != nil || agent.GetSettings().GetTombstoneLossRevision() == lossRevision {
		return err
	}
	return fmt.Errorf("the import of bucket %[1]s cannot be finished: a set has lost changes meanwhile; run `poolstore import start %[1]s`", bucket.Name)
}

func (s *Service) proveEqual(ctx context.Context, bucket *clustermap.Bucket, request FinishOptions) error {
	options, comparison := bucket.Import.ImportOptions, request.Comparison
	options.SkipsAttributes = false
	c, err := s.newComparer(bucket, &options, false)
	if err != nil {
		return err
	}
	defer c.source.Close()
	settings, err := c.source.ReadSettings(ctx)
	if err != nil {
		return err
	}
	if settings != (source.BucketSettings{Versioning: bucket.Versioning, ObjectLock: bucket.ObjectLock}) {
		return fmt.Errorf("the import of bucket %[1]s cannot be finished: the source's versioning or Object Lock "+
			"settings differ from the bucket's; run `poolstore import start %[1]s`", bucket.Name)
	}
	if manifestErr := checkManifest(bucket.Name, &options); manifestErr != nil && !request.AcceptsUnlistedKeys {
		if isMinIO, err := c.source.DetectMinIO(ctx); err != nil || isMinIO {
			return cmp.Or(err, manifestErr)
		}
	}
	for comparison.Subject != c.subject || !comparison.IsComplete() {
		if comparison, err = c.continueComparison(ctx, comparison); err != nil {
			return err
		}
	}
	return comparison.CheckProof(bucket.Name, &request)
}

// Abort ends an import without proof. The bucket keeps what was copied, and takes writes.
func (s *Service) Abort(ctx context.Context, name string) (Status, error) {
	return s.updateImport(ctx, name, func(bucket *clustermap.Bucket) error {
		return endImport(bucket, clustermap.ImportAborted)
	})
}

// endImport forgets the source's credentials. Repeating it changes nothing.
func endImport(bucket *clustermap.Bucket, state clustermap.ImportState) error {
	current := bucket.Import
	if bucket.IsImporting() {
		current.State, current.EndTime, current.Unlisted, current.KeyList = state, time.Now().UTC(), nil, nil
		current.Source = clustermap.ImportSource{URLs: current.Source.URLs, Bucket: current.Source.Bucket}
	}
	if current.State != state {
		return fmt.Errorf("the import of bucket %s is already %s", bucket.Name, current.State)
	}
	return nil
}
