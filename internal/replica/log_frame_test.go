package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/codec"
)

func TestEntryOfAnUnknownTypeIsRefused(t *testing.T) {
	reader := codec.NewReader([]byte{1, 7, 0}) // term, type, no data
	readEntry(reader, 1)
	require.ErrorContains(t, reader.Finish(), "entry type 7 is unknown")
}
