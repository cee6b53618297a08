package statemachine

import (
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

type restoreRequest struct {
	selector catalog.Selector
	expiry   int64
}

func decodeRestoreRequest(payload []byte) (restoreRequest, error) {
	r := codec.NewReader(payload)
	request := restoreRequest{catalog.ReadSelector(r), r.Varint()}
	return request, r.Finish()
}

func evaluateRequestRestore(k *keyContext, request restoreRequest) ([]byte, error) {
	selector, expiry := request.selector, request.expiry
	version, err := k.requireVersion(selector)
	if err != nil {
		return nil, err
	}
	mutable, err := version.value.DecodeMutable()
	switch {
	case err != nil:
		return nil, err
	case version.value.IsMarker():
		return nil, catalog.ErrDeleteMarker
	case !mutable.IsTiered():
		return nil, catalog.ErrNotTiered
	case mutable.RestoreOngoing:
		return nil, catalog.ErrRestoreInProgress
	case mutable.RestoreExpiry == expiry:
		return codec.AppendBool(nil, false), nil
	}
	mutable.RestoreOngoing, mutable.RestoreExpiry = !mutable.IsRestored(), expiry
	k.replaceMutable(version, &mutable, nil)
	k.insertRestoreTask(version, &mutable)
	if mutable.RestoreOngoing {
		k.emitWriteEvent(clustermap.EventRestoreRequested)
	}
	return codec.AppendBool(nil, mutable.RestoreOngoing), nil
}

// insertRestoreTask queues the next step of a version's restore: the copy, or else its expiry.
func (k *keyContext) insertRestoreTask(version *mergedRecord, mutable *record.Mutable) {
	task := k.newTaskRecord(&catalog.Task{
		Kind: record.KindRestore, Version: version.key.Sequence(), Remote: mutable.Remote,
		DueTime: getRestoreDueTime(mutable),
	})
	if mutable.RestoreOngoing && k.formatVersion >= clustermap.FormatVersion4 {
		task.RestoreOngoing, task.RestoreExpiry = true, time.Unix(0, k.now).UnixMilli() // the time of the request
	}
	k.insert(task)
}

// postponeExpiry returns the expiry of a restore whose days count from copyTime instead of requestTime.
// An expiry at midnight UTC, which is that of calendar days, stays at a midnight. All times are Unix milliseconds.
func postponeExpiry(expiry, requestTime, copyTime int64) int64 {
	const dayMilliseconds = 24 * 60 * 60 * 1000
	delay := copyTime - requestTime
	if expiry%dayMilliseconds == 0 {
		delay = ((copyTime-1)/dayMilliseconds - (requestTime-1)/dayMilliseconds) * dayMilliseconds
	}
	return expiry + max(delay, 0)
}

func getRestoreDueTime(mutable *record.Mutable) int64 {
	if !mutable.IsRestored() {
		return 0
	}
	// Sub saturates where a multiplication would overflow.
	return int64(time.UnixMilli(mutable.RestoreExpiry).Sub(time.Unix(0, 0)))
}

func evaluateCommitRestore(k *keyContext, task catalog.Task) ([]byte, error) {
	stored, err := k.findTask(&task)
	if stored == nil {
		return nil, err
	}
	k.remove(stored)
	version, mutable, err := k.findMutable(catalog.Selector{Sequence: task.Version})
	if err != nil || !mutable.RestoreOngoing {
		return nil, err
	}
	if k.formatVersion >= clustermap.FormatVersion4 {
		request, err := stored.value.DecodeMutable()
		if err != nil {
			return nil, err
		}
		if request.RestoreOngoing {
			mutable.RestoreExpiry = postponeExpiry(mutable.RestoreExpiry, request.RestoreExpiry, time.Unix(0, k.now).UnixMilli())
		}
	}
	mutable.RestoreOngoing = false
	k.replaceMutable(version, &mutable, k.location)
	k.insertRestoreTask(version, &mutable)
	k.emitWriteEvent(clustermap.EventRestoreCompleted)
	return nil, k.checkBodySize(version.value.StoredSize())
}

// endRestore frees a restored copy or cancels an ongoing restore, if task is the version's next step.
func (k *keyContext) endRestore(task *catalog.Task) error {
	version, mutable, err := k.findMutable(catalog.Selector{Sequence: task.Version})
	if err != nil || !mutable.IsRestored() && !mutable.RestoreOngoing || getRestoreDueTime(&mutable) != task.DueTime {
		return err
	}
	if mutable.RestoreOngoing && mutable.Remote != task.Remote {
		return fmt.Errorf("%w: the version has moved to tier %q", catalog.ErrPreconditionFailed, mutable.Remote.Tier)
	}
	hadCopy := mutable.IsRestored()
	mutable.RestoreOngoing, mutable.RestoreExpiry = false, 0
	k.replaceMutable(version, &mutable, nil)
	if hadCopy {
		k.emitWriteEvent(clustermap.EventRestoreExpired)
	}
	return nil
}
