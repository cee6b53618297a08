package statemachine

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func evaluateGet(k *keyContext, payload []byte) ([]byte, error) {
	r := codec.NewReader(payload)
	selector, withBody := catalog.ReadSelector(r), r.Bool()
	if r.Len() > 0 {
		k.avoidedBodySet = clustermap.SetID(r.Uvarint())
	}
	withReplicationStatus := r.Len() > 0 && r.Bool()
	if err := r.Finish(); err != nil {
		return nil, err
	}
	version, err := k.requireVersion(selector)
	if err != nil {
		return nil, err
	}
	if !version.value.IsIntact() {
		return nil, record.ErrCorrupt
	}
	if withBody && version.value.StoredSize() <= catalog.MaxInlineBodyBytes {
		k.attachedBody = catalog.Body{Set: version.bodySet, Location: version.value.Location()}
	}
	reply := record.AppendSequence(make([]byte, 0, 32+len(version.value.Bytes())), version.key.Sequence())
	if reply = codec.AppendBytes(codec.AppendUvarint(reply, version.bodySet), version.value.Bytes()); !withReplicationStatus {
		return reply, nil
	}
	status, err := k.getReplicationStatus(version)
	return codec.AppendString(reply, status), err
}
