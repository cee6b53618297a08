package reader

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func (b *BulkRead) GetFirstRange() int { return b.firstRange }

// OccupyCodedReads takes all of a set's slots for reads of coded pieces.
func (c *ReadClient) OccupyCodedReads(ctx context.Context, set clustermap.SetID) (releases []func()) {
	for range maxCodedReads / 2 {
		release, _ := c.admitCodedRead(ctx, set)
		releases = append(releases, release)
	}
	return releases
}
