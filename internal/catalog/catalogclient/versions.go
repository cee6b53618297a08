package catalogclient

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// ListHistory returns up to limit versions and markers of a key, newest first, that are
// older than after (zero for all). The result is empty only if there are none.
func (c *ObjectClient) ListHistory(ctx context.Context, target catalog.Target, after record.Sequence, limit int) ([]catalog.Version, error) {
	versions, _, err := c.ListHistoryPage(ctx, target, after, limit)
	return versions, err
}

// ListHistoryPage is ListHistory that also reports whether the key is known to have no older version.
func (c *ObjectClient) ListHistoryPage(
	ctx context.Context, target catalog.Target, after record.Sequence, limit int,
) (versions []catalog.Version, isLast bool, err error) {
	identity := c.getIdentity(target, record.KindVersion, after)
	lower := identity.AppendObjectPrefix(nil)
	upper := record.GetPrefixEnd(lower)
	if !after.IsZero() {
		lower = record.GetSuccessor(identity.AppendKey(nil))
	}
	return c.readRecordPage(ctx, target, lower, upper, limit)
}

func (c *ObjectClient) getIdentity(target catalog.Target, kind record.Kind, sequence record.Sequence) record.Identity {
	slot, _ := c.GetOwner(target.Bucket, target.Key)
	return record.Identity{Slot: slot, Kind: kind, Bucket: target.Bucket, Key: target.Key, Sequence: sequence}
}

// readRecord returns one live record of any kind except KindPart, or nil.
func (c *ObjectClient) readRecord(ctx context.Context, target catalog.Target, kind record.Kind, sequence record.Sequence) (*catalog.Version, error) {
	identity := c.getIdentity(target, kind, sequence)
	key := identity.AppendKey(nil)
	records, err := c.readRecords(ctx, target, key, record.GetSuccessor(key), 1)
	if len(records) == 0 {
		return nil, err
	}
	return &records[0], nil
}

// readRecords linearizably reads up to limit live records of a key in [lower, upper).
func (c *ObjectClient) readRecords(ctx context.Context, target catalog.Target, lower, upper []byte, limit int) ([]catalog.Version, error) {
	records, _, err := c.readRecordPage(ctx, target, lower, upper, limit)
	return records, err
}

func (c *ObjectClient) readRecordPage(
	ctx context.Context, target catalog.Target, lower, upper []byte, limit int,
) (records []catalog.Version, isLast bool, err error) {
	payload := codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(nil, lower), upper), limit)
	reply, err := c.callKey(ctx, &keyCall{op: catalog.OpReadRecords, target: target, payload: payload})
	if err != nil {
		return nil, false, err
	}
	for r := codec.NewReader(reply); r.Len() > 0; {
		key, bodySet := record.Key(r.Bytes()), clustermap.SetID(r.Uvarint())
		decoded, err := catalog.DecodeRecord(r.Bytes())
		if err == nil {
			err = key.Validate()
		}
		if err != nil {
			return nil, false, err
		}
		decoded.Identity = key.DecodeIdentity(decoded.Slot)
		records = append(records, catalog.Version{Record: decoded, BodySet: bodySet})
	}
	return records, len(records) < limit && len(reply) < catalog.MaxReadRecordsBytes, nil
}

// PinExtents tells a set's leader that a read is using extents.
func (c *ObjectClient) PinExtents(ctx context.Context, set clustermap.SetID, ids []record.ExtentID) error {
	_, err := callSetJSON[struct{}](ctx, c.router, set, catalog.OpPinExtents, ids)
	return err
}

// DeleteVersion adds a marker or permanently deletes a version.
func (c *ObjectClient) DeleteVersion(ctx context.Context, request *catalog.DeleteRequest) (catalog.WriteResult, error) {
	call := keyCall{op: catalog.OpDeleteVersion, target: request.Target, commutes: !request.Version.IsLatest() && !request.Version.Null}
	call.payload = request.Conditions.AppendTo(request.Version.AppendTo(make([]byte, 0, 32)))
	call.payload = codec.AppendBool(call.payload, request.BypassGovernance)
	if request.Conditions.IsEmpty() {
		if call.oldestEpoch = request.Version.Sequence.Epoch; request.Version.IsLatest() {
			call.oldestEpoch = catalog.ReadsNoVersion
		}
	}
	return catalog.DecodeWriteResult(c.callKey(ctx, &call))
}

// GetVersion reads a version or a marker linearizably. If there is none, it returns
// ErrNoSuchKey for the latest version and ErrNoSuchVersion for any other.
func (c *ObjectClient) GetVersion(ctx context.Context, request *catalog.GetRequest) (*catalog.Version, error) {
	call := keyCall{op: catalog.OpGetVersion, target: request.Target, oldestEpoch: request.Version.Sequence.Epoch}
	call.payload = codec.AppendBool(request.Version.AppendTo(make([]byte, 0, 24)), request.WithBody)
	if request.AvoidedBodySet != 0 || request.WithReplicationStatus {
		call.payload = codec.AppendUvarint(call.payload, request.AvoidedBodySet)
	}
	if request.WithReplicationStatus {
		call.payload = codec.AppendBool(call.payload, true)
	}
	reply, err := c.callKey(ctx, &call)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(reply)
	sequence, version := record.ReadSequence(r), &catalog.Version{BodySet: clustermap.SetID(r.Uvarint())}
	value, err := record.ParseValue(r.Bytes())
	if err != nil {
		return nil, err
	}
	decode := record.Value.Decode
	if request.AllowsPlaceholder {
		decode = record.Value.DecodeSalvaged
	}
	if version.Record, err = decode(value); err != nil {
		return nil, err
	}
	version.Kind, version.Bucket, version.Key, version.Sequence = record.KindVersion, request.Bucket, request.Key, sequence
	if request.WithReplicationStatus {
		version.ReplicationStatus = r.String()
	}
	if r.Len() > 0 {
		version.Body = r.Rest()
	}
	return version, nil
}

// PutVersion creates a version.
func (c *ObjectClient) PutVersion(ctx context.Context, request *catalog.PutRequest) (catalog.WriteResult, error) {
	if err := c.checkStorable(&request.Immutable); err != nil {
		return catalog.WriteResult{}, err
	}
	call := keyCall{op: catalog.OpPutVersion, target: request.Target, body: request.Body}
	call.payload = appendPutPayload(make([]byte, 0, 192), request)
	if request.Conditions.IsEmpty() {
		call.oldestEpoch = catalog.ReadsNoVersion
	}
	return catalog.DecodeWriteResult(c.callKey(ctx, &call))
}

// checkStorable refuses a record at which a replica of the last release would stop.
func (c *router) checkStorable(immutable *record.Immutable) error {
	if active := c.view.GetMap().GetFormatVersion(); immutable.IsTransformed() && active < clustermap.FormatVersion5 {
		return fmt.Errorf("%w: a transformed body needs format version %d, and the cluster has %d",
			catalog.ErrInvalidRequest, clustermap.FormatVersion5, active)
	}
	return nil
}

func appendPutPayload(dst []byte, request *catalog.PutRequest) []byte {
	version := record.Record{Immutable: request.Immutable, Mutable: request.Mutable}
	return version.AppendValue(request.Conditions.AppendTo(dst))
}

// UpdateVersion changes a version's tags, retention or legal hold. A marker gives ErrDeleteMarker.
func (c *ObjectClient) UpdateVersion(ctx context.Context, request *catalog.UpdateRequest) (catalog.WriteResult, error) {
	payload := codec.AppendBool(request.Version.AppendTo(nil), request.BypassGovernance)
	payload = catalog.AppendOptional(payload, request.Tags, record.AppendPairs)
	payload = catalog.AppendOptional(payload, request.Retention, func(dst []byte, retention catalog.Retention) []byte {
		return codec.AppendVarint(append(dst, byte(retention.Mode)), retention.RetainUntil)
	})
	payload = catalog.AppendOptional(payload, request.LegalHold, codec.AppendBool)
	payload = codec.AppendBool(payload, request.LegalHold != nil && !*request.LegalHold)
	call := keyCall{op: catalog.OpUpdateVersion, target: request.Target, payload: payload, oldestEpoch: request.Version.Sequence.Epoch}
	return catalog.DecodeWriteResult(c.callKey(ctx, &call))
}
