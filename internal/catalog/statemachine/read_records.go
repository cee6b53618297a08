package statemachine

import (
	"bytes"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func evaluateReadRecords(k *keyContext, payload []byte) (reply []byte, err error) {
	r := codec.NewReader(payload)
	lower, upper, limit := r.Bytes(), r.Bytes(), int(r.Size())
	if err := r.Finish(); err != nil {
		return nil, err
	}
	if len(lower) < record.BucketPrefixBytes {
		return nil, fmt.Errorf("%w: lower bound %x is too short", catalog.ErrInvalidRequest, lower)
	}
	if prefix := k.encodePrefix(record.Key(lower).Kind()); !bytes.HasPrefix(lower, prefix) || bytes.Compare(upper, record.GetPrefixEnd(prefix)) > 0 {
		return nil, fmt.Errorf("%w: range [%x, %x) is outside key %q", catalog.ErrInvalidRequest, lower, upper, k.Key)
	}
	err = k.scanRecords(lower, upper, limit, func(merged *mergedRecord) bool {
		reply = codec.AppendBytes(codec.AppendUvarint(codec.AppendBytes(reply, merged.key), merged.bodySet), merged.value.Bytes())
		limit--
		return limit > 0 && len(reply) < catalog.MaxReadRecordsBytes
	})
	return reply, err
}
