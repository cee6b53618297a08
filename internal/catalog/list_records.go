package catalog

import (
	"bytes"
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

const maxReadRecordsBytes = 4 << 20

// ListHistory returns up to limit versions and markers of a key, newest first, that are
// older than after (zero for all). The result is empty only if there are none.
func (c *Client) ListHistory(ctx context.Context, target Target, after record.Sequence, limit int) ([]Version, error) {
	identity := c.getIdentity(target, record.KindVersion, after)
	lower := identity.AppendObjectPrefix(nil)
	upper := getPrefixEnd(lower)
	if !after.IsZero() {
		lower = getSuccessor(identity.AppendKey(nil))
	}
	return c.readRecords(ctx, target, lower, upper, limit)
}

func (c *Client) getIdentity(target Target, kind record.Kind, sequence record.Sequence) record.Identity {
	slot, _ := c.GetOwner(target.Bucket, target.Key)
	return record.Identity{Slot: slot, Kind: kind, Bucket: target.Bucket, Key: target.Key, Sequence: sequence}
}

// readRecord returns one live record of any kind except KindPart, or nil.
func (c *Client) readRecord(ctx context.Context, target Target, kind record.Kind, sequence record.Sequence) (*Version, error) {
	identity := c.getIdentity(target, kind, sequence)
	key := identity.AppendKey(nil)
	records, err := c.readRecords(ctx, target, key, getSuccessor(key), 1)
	if len(records) == 0 {
		return nil, err
	}
	return &records[0], nil
}

// readRecords linearizably reads up to limit live records of a key in [lower, upper).
func (c *Client) readRecords(ctx context.Context, target Target, lower, upper []byte, limit int) (records []Version, err error) {
	payload := codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(nil, lower), upper), limit)
	reply, err := c.callKey(ctx, &keyCall{op: opReadRecords, target: target, payload: payload})
	if err != nil {
		return nil, err
	}
	for r := codec.NewReader(reply); r.Len() > 0; {
		key, bodySet := record.Key(r.Bytes()), clustermap.SetID(r.Uvarint())
		decoded, err := decodeRecord(r.Bytes())
		if err == nil {
			err = key.Validate()
		}
		if err != nil {
			return nil, err
		}
		decoded.Identity = key.DecodeIdentity(decoded.Slot)
		records = append(records, Version{Record: decoded, BodySet: bodySet})
	}
	return records, nil
}

func evaluateReadRecords(k *keyContext, payload []byte) (reply []byte, err error) {
	r := codec.NewReader(payload)
	lower, upper, limit := r.Bytes(), r.Bytes(), int(r.Size())
	if err := r.Finish(); err != nil {
		return nil, err
	}
	if len(lower) < record.BucketPrefixBytes {
		return nil, fmt.Errorf("%w: lower bound %x is too short", ErrInvalidRequest, lower)
	}
	if prefix := k.encodePrefix(record.Key(lower).Kind()); !bytes.HasPrefix(lower, prefix) || bytes.Compare(upper, getPrefixEnd(prefix)) > 0 {
		return nil, fmt.Errorf("%w: range [%x, %x) is outside key %q", ErrInvalidRequest, lower, upper, k.Key)
	}
	err = k.scanRecords(lower, upper, limit, func(merged *mergedRecord) bool {
		reply = codec.AppendBytes(codec.AppendUvarint(codec.AppendBytes(reply, merged.key), merged.bodySet), merged.value.Bytes())
		limit--
		return limit > 0 && len(reply) < maxReadRecordsBytes
	})
	return reply, err
}

func decodeRecord(data []byte) (record.Record, error) {
	value, err := record.ParseValue(data)
	if err != nil {
		return record.Record{}, err
	}
	return value.Decode()
}
