package catalogclient

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
)

// OutboxClient finishes outbox records at their owners. Its calls take at most catalog.MaxOutboxReferences records.
type OutboxClient struct{ *router }

// GetOutboxClient returns the node's OutboxClient.
func (c *Client) GetOutboxClient() *OutboxClient { return &OutboxClient{c.router} }

func encodeReferences(records []catalog.OutboxRecord) (payload []byte) {
	for index := range records {
		payload = records[index].AppendTo(payload)
	}
	return payload
}

// FinishRecords removes records for good. After ErrNotOwner, it has removed those whose slots owner has.
func (c *OutboxClient) FinishRecords(ctx context.Context, owner clustermap.SetID, records []catalog.OutboxRecord) error {
	_, err := c.callSet(ctx, owner, rpc.ClassInteractive, catalog.OpFinishOutbox, encodeReferences(records))
	return err
}

// CheckRecords reports, for each of a source's records, whether owner has neither imported nor finished it.
func (c *OutboxClient) CheckRecords(ctx context.Context, owner clustermap.SetID, records []catalog.OutboxRecord) (arePending []bool, err error) {
	reply, err := c.callSet(ctx, owner, rpc.ClassInteractive, catalog.OpCheckOutbox, encodeReferences(records))
	if err != nil {
		return nil, err
	}
	if len(reply) != len(records) {
		return nil, fmt.Errorf("%w: %d results for %d outbox records", codec.ErrMalformed, len(reply), len(records))
	}
	for _, isPending := range reply {
		arePending = append(arePending, isPending != 0)
	}
	return arePending, nil
}

// ListBacklogs returns the backlogs that a set's leader has to deliver.
func (c *ReportClient) ListBacklogs(ctx context.Context, set clustermap.SetID) ([]catalog.Backlog, error) {
	return callSetJSON[[]catalog.Backlog](ctx, c.router, set, catalog.OpListBacklogs, struct{}{})
}
