package catalogclient

import (
	"context"
	"encoding/json"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ReadCopy returns what a voter stores under the query's key, or the zero Value.
func (c *PeerClient) ReadCopy(
	ctx context.Context, set clustermap.SetID, voter clustermap.NodeID, query catalog.CopyQuery,
) (record.Value, error) {
	data, err := c.ReadRawCopy(ctx, set, voter, query)
	if err != nil || len(data) == 0 {
		return record.Value{}, err
	}
	return record.ParseValue(data)
}

// ReadRawCopy is ReadCopy for any key of the voter's database.
func (c *PeerClient) ReadRawCopy(
	ctx context.Context, set clustermap.SetID, voter clustermap.NodeID, query catalog.CopyQuery,
) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return catalog.ExchangeJSON[[]byte](query, func(payload []byte) ([]byte, error) {
		return c.transport.Call(ctx, voter, rpc.ClassInteractive, catalog.MethodSetOperation,
			catalog.AppendRequestHeader(nil, catalog.OpReadCopy, set), payload)
	})
}

// StorePlaceholder replaces a record of which no voter has an intact copy.
func (c *PeerClient) StorePlaceholder(
	ctx context.Context, set clustermap.SetID, command catalog.PlaceholderCommand,
) error {
	_, err := callSetJSON[struct{}](ctx, c.router, set, catalog.OpStorePlaceholder, command)
	return err
}

// ReadSource sends a query for a key's records to any replica of a source that has applied the seal.
func (c *PeerClient) ReadSource(ctx context.Context, source clustermap.SetID, query []byte) ([]byte, error) {
	return c.readForKeyOperation(ctx, source, catalog.OpReadSource, query)
}

// ReadRetries reads stored retries from any replica of a source that has applied the seal.
func (c *PeerClient) ReadRetries(ctx context.Context, source clustermap.SetID, query catalog.RetryQuery) ([]catalog.StoredRetry, error) {
	payload, err := json.Marshal(query)
	if err != nil {
		return nil, err
	}
	reply, err := c.readForKeyOperation(ctx, source, catalog.OpReadRetries, payload)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(reply)
	retries := catalog.ReadRetries(r)
	return retries, r.Finish()
}

// DropSource removes the fence's source from the source list of its slots at their owner.
func (c *PeerClient) DropSource(ctx context.Context, fence catalog.Fence) error {
	_, err := callSetJSON[struct{}](ctx, c.router, fence.Target, catalog.OpDropSource, fence)
	return err
}

// ReadVersion is ObjectClient.GetVersion for a leader that needs a version outside of a key operation.
func (c *PeerClient) ReadVersion(ctx context.Context, request *catalog.GetRequest) (*catalog.Version, error) {
	return (&ObjectClient{router: c.router}).GetVersion(ctx, request)
}

// FindFirstKeys sends catalog.OpFindFirstKeys.
func (c *PeerClient) FindFirstKeys(ctx context.Context, source clustermap.SetID, bucket clustermap.BucketID) ([]record.Key, error) {
	reply, err := c.callSet(ctx, source, rpc.ClassInteractive, catalog.OpFindFirstKeys, codec.AppendUint32(nil, uint32(bucket)))
	if err != nil || len(reply) == 0 {
		return nil, err
	}
	return catalog.DecodeKeys(reply)
}

// MeasureRecords sends catalog.OpMeasureRecords.
func (c *PeerClient) MeasureRecords(ctx context.Context, source clustermap.SetID, keys []byte) (byteCount int64, deletedIndexes []int64, err error) {
	reply, err := c.callSet(ctx, source, rpc.ClassInteractive, catalog.OpMeasureRecords, keys)
	if err != nil {
		return 0, nil, err
	}
	r := codec.NewReader(reply)
	for byteCount = r.Size(); r.Len() > 0 && r.Err() == nil; {
		deletedIndexes = append(deletedIndexes, r.Size())
	}
	return byteCount, deletedIndexes, r.Finish()
}
