package reader

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/record"
)

func TestBulkReadsEndWhereWritesEnded(t *testing.T) {
	extent := &members.Extent{Layout: base.Layout{DataShards: 12, CellBytes: 2 * base.ShardReadBytes, Members: make([]uint8, 16)}}
	writeBytes := base.GetStagedWriteBytes(&extent.Layout)
	ranges := record.Location{
		{Extent: 1, Offset: 100, Length: 100},
		{Extent: 2, Offset: writeBytes / 2, Length: writeBytes},
		{Extent: 2, Offset: 3 * writeBytes / 2, Length: 2 * writeBytes},
	}
	var ends []int64
	for index, offset := 0, int64(0); index < len(ranges); {
		var parts record.Location
		parts, index, offset = cutBulkRead(ranges, []*members.Extent{extent, extent, extent}, index, offset, writeBytes)
		ends = append(ends, parts[len(parts)-1].End())
	}
	require.Equal(t, []int64{writeBytes, 2 * writeBytes, 3 * writeBytes, 7 * writeBytes / 2}, ends)
}

func TestShortBulkReadsEndWhereStripesEnd(t *testing.T) {
	extent := &members.Extent{Layout: base.Layout{DataShards: 12, CellBytes: base.ShardReadBytes, Members: make([]uint8, 16)}}
	stripeBytes := extent.GetStripeBytes()
	parts, _, _ := cutBulkRead(record.Location{{Extent: 1, Offset: 100, Length: 9 * stripeBytes}}, []*members.Extent{extent}, 0, 0, 5*stripeBytes/2)
	require.Equal(t, 2*stripeBytes, parts[0].End())
}
