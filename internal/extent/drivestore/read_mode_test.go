package drivestore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
)

func TestSparseSpanBypassesThePageCacheOnlyWhereRequestsCount(t *testing.T) {
	require.Equal(t, drive.Direct, chooseSpanMode(4<<20, 1<<20, 256, true))
	require.Zero(t, chooseSpanMode(4<<20, 1<<20, 256, false))
	require.Equal(t, drive.Direct, chooseSpanMode(4<<20, 3<<20, 768, false))
	require.Zero(t, chooseSpanMode(64<<10, 8<<10, 2, true))
}
