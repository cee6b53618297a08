package catalogclient

import (
	"context"
	"encoding/json"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// ReplicationClient reads keys at a primary, and writes them at a replica.
type ReplicationClient struct{ *router }

// GetReplicationClient returns the node's ReplicationClient.
func (c *Client) GetReplicationClient() *ReplicationClient { return &ReplicationClient{c.router} }

// ReadHistory reads a page of a key's versions linearizably. It does not check an attached body.
func (c *ReplicationClient) ReadHistory(ctx context.Context, request *catalog.HistoryRequest) (*catalog.HistoryPage, error) {
	payload := codec.AppendBool(codec.AppendUvarint(record.AppendSequence(nil, request.From), request.Limit), request.WithBody)
	reply, err := c.callKey(ctx, &keyCall{op: catalog.OpReadHistory, target: request.Target, payload: payload})
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(reply)
	page := &catalog.HistoryPage{Position: record.ReadSequence(r), IsEnd: r.Bool()}
	page.Versions = make([]catalog.Version, r.Count())
	for index := range page.Versions {
		version, sequence := &page.Versions[index], record.ReadSequence(r)
		version.BodySet = clustermap.SetID(r.Uvarint())
		value, err := record.ParseValue(r.Bytes())
		if err == nil {
			version.Record, err = value.DecodeSalvaged()
		}
		if err != nil {
			return nil, err
		}
		version.Kind, version.Bucket, version.Key, version.Sequence = record.KindVersion, request.Bucket, request.Key, sequence
		if value.IsPlaceholder() {
			page.Placeholders = append(page.Placeholders, index)
		}
	}
	if r.Len() > 0 && len(page.Versions) > 0 {
		page.Versions[0].Body = r.Rest()
	}
	return page, r.Finish()
}

// ReadPending reads a key's undelivered changes linearizably.
func (c *ReplicationClient) ReadPending(ctx context.Context, target catalog.Target) (pending catalog.PendingChanges, err error) {
	reply, err := c.callKey(ctx, &keyCall{op: catalog.OpReadPending, target: target})
	if err == nil {
		err = json.Unmarshal(reply, &pending)
	}
	return pending, err
}

// QueueResync makes the primary send each version of a key that the replica lacks, from the sequence oldest on.
func (c *ReplicationClient) QueueResync(ctx context.Context, target catalog.Target, link uint64, oldest record.Sequence) error {
	_, err := c.callKey(ctx, &keyCall{op: catalog.OpQueueResync, target: target, payload: catalog.EncodeResync(link, oldest), oldestEpoch: catalog.ReadsNoVersion})
	return err
}

// MirrorVersions applies an encoded catalog.MirrorVersions, and returns how many of its versions the replica has.
func (c *ReplicationClient) MirrorVersions(ctx context.Context, target catalog.Target, message []byte, body catalog.Body) (int, error) {
	reply, err := c.callKey(ctx, &keyCall{op: catalog.OpMirrorVersions, target: target, payload: message, body: body})
	return int(codec.NewReader(reply).Size()), err
}

// MirrorDeletes applies message.
func (c *ReplicationClient) MirrorDeletes(ctx context.Context, target catalog.Target, message *catalog.MirrorDeletes) error {
	_, err := c.callKey(ctx, &keyCall{op: catalog.OpMirrorDeletes, target: target, payload: message.Encode()})
	return err
}

// DropMirroredBody marks the body of a replica's version as lost, so that the primary sends it again.
func (c *ReplicationClient) DropMirroredBody(ctx context.Context, target catalog.Target, link uint64, version record.Sequence) error {
	_, err := c.callKey(ctx, &keyCall{op: catalog.OpDropMirroredBody, target: target, payload: record.AppendSequence(codec.AppendUint64(nil, link), version)})
	return err
}

// DeleteQuarantined deletes the record of a replica's version with the given sequence, whatever its retention.
func (c *ReplicationClient) DeleteQuarantined(ctx context.Context, target catalog.Target, link uint64, version record.Sequence) error {
	_, err := c.callKey(ctx, &keyCall{op: catalog.OpDeleteQuarantined, target: target, payload: record.AppendSequence(codec.AppendUint64(nil, link), version)})
	return err
}
