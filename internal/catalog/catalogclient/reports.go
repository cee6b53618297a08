package catalogclient

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// ReportClient reads the sets' usage counters, and reads and writes their properties.
type ReportClient struct{ *router }

// ListBucketUsage reads a set's usage counters linearizably: those of buckets, or else all.
func (c *ReportClient) ListBucketUsage(ctx context.Context, set clustermap.SetID, buckets ...clustermap.BucketID) (catalog.SetUsageReport, error) {
	return callSetJSON[catalog.SetUsageReport](ctx, c.router, set, catalog.OpListBucketUsage, catalog.UsageRequest{Buckets: buckets})
}

// CountSupersededBytes sends catalog.OpCountSupersededBytes, which needs format version 6.
func (c *ReportClient) CountSupersededBytes(ctx context.Context, set clustermap.SetID, bucket clustermap.BucketID) (catalog.SupersededBytes, error) {
	return callSetJSON[catalog.SupersededBytes](ctx, c.router, set, catalog.OpCountSupersededBytes, bucket)
}

// HasLostEntries reports linearizably whether a set may have lost log entries, and has not released its kept extents since.
func (c *ReportClient) HasLostEntries(ctx context.Context, set clustermap.SetID) (bool, error) {
	return callSetJSON[bool](ctx, c.router, set, catalog.OpHasLostEntries, struct{}{})
}

// SetProperty stores or deletes a property of a set.
func (c *ReportClient) SetProperty(ctx context.Context, set clustermap.SetID, property catalog.Property) error {
	_, err := callSetJSON[struct{}](ctx, c.router, set, catalog.OpSetProperty, property)
	return err
}

// ListProperties reads the properties of a set whose names start with prefix, linearizably.
func (c *ReportClient) ListProperties(
	ctx context.Context, set clustermap.SetID, prefix string,
) ([]catalog.Property, error) {
	return callSetJSON[[]catalog.Property](ctx, c.router, set, catalog.OpListProperties, prefix)
}

// ListSlotStates reads a set's slot table linearizably.
func (c *ReportClient) ListSlotStates(ctx context.Context, set clustermap.SetID) ([]catalog.SlotState, error) {
	return callSetJSON[[]catalog.SlotState](ctx, c.router, set, catalog.OpGetSlotStates, struct{}{})
}

// ListBodilessVersions scans the next page of a set's records.
func (c *ReportClient) ListBodilessVersions(ctx context.Context, set clustermap.SetID, after record.Key) (catalog.BodilessVersions, error) {
	return callSetJSON[catalog.BodilessVersions](ctx, c.router, set, catalog.OpListBodilessVersions, after)
}
