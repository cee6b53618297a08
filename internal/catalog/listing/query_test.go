package listing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

func FuzzDecodeSetPage(f *testing.F) {
	var writer setPageWriter
	tiered := record.Record{Mutable: record.Mutable{Remote: record.Remote{Tier: "COLD", Object: "name"}}}
	writer.appendRow([]byte("a"), record.Sequence{Epoch: 1, Position: 2}, tiered.Encode(), rowIsFinal)
	writer.appendRow([]byte("b"), record.Sequence{Epoch: 1, Position: 1}, record.NewTombstone(7), rowHasOlder)
	slots := catalog.SlotTable{{Slots: catalog.GetAllSlots(), Status: catalog.SlotOwned, Epoch: 2,
		Sources: []clustermap.Source{{Set: 1, SealEpoch: 2}}}}
	f.Add(append(writer.appendTo(nil, slots, &listPosition{key: "c"}), 1, 0))
	f.Fuzz(func(t *testing.T, data []byte) {
		query := Query{setRequest: setRequest{roles: roleOwner | roleSource}}
		if pages, err := query.decodeReply(data); err == nil {
			page := pages[0]
			require.LessOrEqual(t, len(page.rows), maxSetPageRows)
			require.Equal(t, catalog.GetAllSlots().Last, page.slots[len(page.slots)-1].Slots.Last)
		}
	})
}

func FuzzDecodeQuery(f *testing.F) {
	f.Add((&Query{mode: catalog.ListVersions, prefix: "a", delimiter: "/"}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := DecodeQuery(data); err == nil {
			again, err := DecodeQuery(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}
