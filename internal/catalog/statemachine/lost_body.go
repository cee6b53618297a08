package statemachine

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// evaluateMarkBodyLost writes a revision that needs no body. The owner's receipt for it then covers the damaged copy
// on the source, as it does after a transition. A tiered version loses only its restored copy.
func evaluateMarkBodyLost(k *keyContext, sequence record.Sequence) ([]byte, error) {
	version, err := k.requireVersion(catalog.Selector{Sequence: sequence})
	if err != nil || !version.value.NeedsBody() {
		return nil, err
	}
	if !k.mayBeOnSource(sequence) || version.stored.HasLocation() {
		return nil, fmt.Errorf("%w: the body of version %s is at its owner, and not on a source", catalog.ErrPreconditionFailed, sequence.FormatID())
	}
	mutable, err := version.value.DecodeMutable()
	if err != nil {
		return nil, err
	}
	mutable.RestoreExpiry, mutable.IsBodyLost = 0, !mutable.IsTiered()
	k.replaceMutable(version, &mutable, nil)
	return nil, nil
}

// lostPart is the payload of catalog.OpDropLostPart.
type lostPart struct {
	upload, sequence record.Sequence
	number           uint16
	bodySet          clustermap.SetID // the set that has lost the body
}

func decodeLostPart(payload []byte) (lostPart, error) {
	r := codec.NewReader(payload)
	part := lostPart{upload: record.ReadSequence(r), number: r.Uint16(), sequence: record.ReadSequence(r), bodySet: clustermap.SetID(r.Uint32())}
	return part, r.Finish()
}

// evaluateDropLostPart keeps a part that its owner has copied from bodySet. A part that was uploaded again has another sequence.
func evaluateDropLostPart(k *keyContext, lost lostPart) ([]byte, error) {
	identity := k.getIdentity(record.KindPart, lost.sequence)
	identity.Upload, identity.PartNumber = lost.upload, lost.number
	part, err := k.getRecord(identity.AppendKey(nil))
	if part != nil && (k.reader.store.set == lost.bodySet || !k.hasLocalBody(part)) {
		k.remove(part)
	}
	return nil, err
}

// lostCopy is the payload of catalog.OpRenewLostCopy.
type lostCopy struct {
	version record.Sequence
	bodySet clustermap.SetID
	extent  record.ExtentID // of the copy's first range
}

func decodeLostCopy(payload []byte) (lostCopy, error) {
	r := codec.NewReader(payload)
	lost := lostCopy{record.ReadSequence(r), clustermap.SetID(r.Uint32()), record.ExtentID(r.Uvarint())}
	return lost, r.Finish()
}

// evaluateRenewLostCopy keeps a copy that has replaced the lost one. The new copy expires when the lost one would have.
func evaluateRenewLostCopy(k *keyContext, lost lostCopy) ([]byte, error) {
	version, mutable, err := k.findMutable(catalog.Selector{Sequence: lost.version})
	if err != nil || !mutable.IsRestored() {
		return nil, err
	}
	if location := version.stored.Location(); len(location) > 0 && (k.reader.store.set != lost.bodySet || location[0].Extent != lost.extent) {
		return nil, nil
	}
	mutable.RestoreOngoing = true
	k.replaceMutable(version, &mutable, nil)
	k.insertRestoreTask(version, &mutable)
	return nil, nil
}

// checkExtentsChecked refuses a location in the set's own extents that a restore may have lost.
// A completion reads no body, so it would otherwise acknowledge a version that cannot be read.
func (k *keyContext) checkExtentsChecked(location record.Location) error {
	value := k.reader.get(encodePropertyKey(catalog.UncheckedExtentsProperty))
	if value == nil {
		return nil
	}
	firstNew, err := strconv.ParseUint(string(value), 10, 64)
	if err != nil || slices.ContainsFunc(location, func(span record.Range) bool { return uint64(span.Extent) < firstNew }) {
		return fmt.Errorf("%w, or set %d was restored and has not checked it yet", catalog.ErrPartNotLocal, k.reader.store.set)
	}
	return nil
}
