package usage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// In each case the bucket has 100 bytes, and set 1 is a source of set 2.
func TestBoundsIncludeTheSizeOfAMovingBucket(t *testing.T) {
	type counts = map[clustermap.SetID]catalog.SupersededBytes
	sample := func(sourceBytes, ownerBytes int64, position uint64, isLate bool) map[clustermap.SetID]counterSample {
		return map[clustermap.SetID]counterSample{1: {byteCount: sourceBytes}, 2: {ownerBytes, position, true, isLate}}
	}
	for name, test := range map[string]struct {
		after      map[clustermap.SetID]counterSample
		superseded counts
		expected   byteRange
	}{
		"nothing moves":             {sample(80, 30, 1, false), counts{2: {CopiedBytes: 10}}, byteRange{100, 100}},
		"import before the scan":    {sample(80, 35, 2, false), counts{2: {CopiedBytes: 15}}, byteRange{95, 100}},
		"import after the scan":     {sample(80, 35, 2, false), counts{2: {CopiedBytes: 10}}, byteRange{100, 105}},
		"removal before the scan":   {sample(70, 30, 1, false), counts{2: {}}, byteRange{100, 110}},
		"removal after the scan":    {sample(70, 30, 1, false), counts{2: {CopiedBytes: 10}}, byteRange{90, 100}},
		"scan times out":            {sample(80, 30, 1, false), counts{2: {CopiedBytes: 5, IsPartial: true}}, byteRange{0, 105}},
		"scan fails":                {sample(80, 30, 1, false), nil, byteRange{0, 110}},
		"owner's counter is stale":  {sample(80, 30, 1, true), counts{2: {CopiedBytes: 15}}, byteRange{0, 110}},
		"source's counter is stale": {map[clustermap.SetID]counterSample{1: {byteCount: 80, isLate: true}, 2: {30, 1, true, false}}, counts{2: {}}, byteRange{0, 110}},
		"removals hide an import":   {sample(80, 30, 3, false), counts{2: {CopiedBytes: 15, IsSource: true}}, byteRange{0, 110}},
		"idle owner is a source":    {sample(80, 30, 1, false), counts{2: {CopiedBytes: 10, IsSource: true}}, byteRange{100, 100}},
	} {
		require.Equal(t, test.expected, boundSize(sample(80, 30, 1, false), test.after, test.superseded), name)
	}
}
