package replication

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// readError is the failed read of a body at the primary.
type readError struct {
	version *catalog.Version
	err     error
}

func (e *readError) Error() string {
	return fmt.Sprintf("cannot read the body of version %s: %v", e.version.VersionID(), e.err)
}

func (e *readError) Unwrap() error { return e.err }

func describeReadError(version *catalog.Version, err error) error {
	if err != nil {
		return &readError{version, err}
	}
	return nil
}

// bodyBudget bounds the bodies that a node sends. Tiered ones get half of it, so that a silent tier holds up no local body.
type bodyBudget struct{ all, tiered *semaphore.Weighted }

func newBodyBudget(size int64) bodyBudget {
	return bodyBudget{semaphore.NewWeighted(size), semaphore.NewWeighted(size / 2)}
}

// acquireBudget takes size from budget for the bodies of request, whose versions are the first of versions.
func (t *keyTransfer) acquireBudget(budget bodyBudget, size int64, request *catalog.MirrorVersions, versions []catalog.Version) (release func(), _ error) {
	var tieredSize int64
	for index := range request.Versions {
		if request.Versions[index].HasBody && versions[index].IsTiered() {
			tieredSize = size
		}
	}
	if tieredSize > 0 {
		if err := budget.tiered.Acquire(t.ctx, tieredSize); err != nil {
			return nil, err
		}
	}
	if err := budget.all.Acquire(t.ctx, size); err != nil {
		budget.tiered.Release(tieredSize)
		return nil, err
	}
	return func() { budget.all.Release(size); budget.tiered.Release(tieredSize) }, nil
}

func (t *keyTransfer) readBody(version *catalog.Version, buffer []byte) error {
	ctx := t.ctx
	if len(buffer) > catalog.MaxSmallBodyBytes { // a shorter read costs less than its admission
		ctx = admission.WithClass(ctx, admission.ClassReplication)
	}
	body, err := t.config.Objects.OpenBody(ctx, version, 0, int64(len(buffer)))
	if err == nil {
		_, err = io.ReadFull(body, buffer)
		err = cmp.Or(err, body.Close())
	}
	return describeReadError(version, err)
}

// omitDamagedBody reports whether err has proven a body damaged, and its record is to be sent as that of a lost body, so that
// the newer versions can follow. A resync record keeps the version pending, and sends the body if it ever becomes readable.
// A body that is only unavailable is awaited, because its late arrival would make the replica store each newer one again.
func (t *keyTransfer) omitDamagedBody(err error) bool {
	failure, isReadError := errors.AsType[*readError](err)
	if !isReadError || !provesLoss(err) || !t.hasFormat6() || t.omitted[failure.version.Sequence] {
		return false
	}
	sequence := failure.version.Sequence
	latest, readErr := t.readPage(&page{limit: 1})
	if readErr != nil || !slices.ContainsFunc(latest.versions, func(version catalog.Version) bool { return version.Sequence.Compare(sequence) > 0 }) {
		return false // The replica keeps a readable latest version, and the delete of that waits.
	}
	if t.isResync && sequence.Compare(t.resyncOldest) >= 0 {
		t.omissionErr = cmp.Or(t.omissionErr, err)
	} else if t.config.Catalog.QueueResync(t.ctx, t.source, t.link, sequence) != nil {
		return false
	}
	if t.omitted == nil {
		t.omitted = map[record.Sequence]bool{}
	}
	t.omitted[sequence] = true
	return true
}

// removeOmittedBodies makes each version that omitDamagedBody has accepted look like one whose loss an operator has accepted.
func (t *keyTransfer) removeOmittedBodies(versions []catalog.Version) {
	for index := 0; index < len(versions) && len(t.omitted) > 0; index++ {
		if version := &versions[index]; t.omitted[version.Sequence] {
			version.Location, version.Remote, version.Body = nil, record.Remote{}, nil
		}
	}
}
