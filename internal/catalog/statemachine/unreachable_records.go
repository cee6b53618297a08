package statemachine

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// A loss can bring back the versions of a deleted bucket, take a bucket from its versions, or take an upload from its parts.
// No request can name such records, so the cluster deletes them once the deletion hold has ended.

// unreachable is the payload of catalog.OpPurgeUnreachable, after its guard.
type unreachable struct {
	kind     record.Kind     // KindVersion or KindPart
	sequence record.Sequence // of the version, or of the parts' upload
}

func decodeUnreachable(payload []byte) (unreachable, error) {
	r := codec.NewReader(payload)
	request := unreachable{record.Kind(r.Byte()), record.ReadSequence(r)}
	if request.kind != record.KindVersion && request.kind != record.KindPart {
		r.Failf("record kind %d cannot be purged", request.kind)
	}
	return request, r.Finish()
}

func evaluatePurgeUnreachable(k *keyContext, request unreachable) ([]byte, error) {
	if request.kind == record.KindPart {
		if upload, err := k.getRecord(k.encodeKey(record.KindUpload, request.sequence)); upload != nil || err != nil {
			return nil, err
		}
		return nil, k.removePrefix(k.encodePartsPrefix(request.sequence), maxSourcePageRecords)
	}
	if _, exists := k.reader.state.settings.FindBucketSummary(k.Bucket); exists {
		return nil, fmt.Errorf("%w: bucket %d exists", catalog.ErrPreconditionFailed, k.Bucket)
	}
	version, mutable, err := k.findMutable(catalog.Selector{Sequence: request.sequence})
	if version == nil || err != nil {
		return nil, err
	}
	if k.remove(version); mutable.IsTiered() {
		k.insertPendingDelete(request.sequence, mutable.Remote)
	}
	return nil, nil
}

// HasHadLoss reports whether any set or the control group has ever lost changes.
func (s LocalReader) HasHadLoss() bool {
	state := s.store.state.Load()
	return state.hasHadLoss() || state.settings.HasHeldRestoration()
}
