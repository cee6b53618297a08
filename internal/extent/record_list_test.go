package extent

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func generateHints(count int) (hints []RecordHint) {
	for index := range count {
		hints = append(hints, RecordHint{Bucket: 7, Key: fmt.Sprintf("videos/%06d/%040d", index, index*7919)})
	}
	return hints
}

func TestWriterListsItsRecords(t *testing.T) {
	for _, count := range []int{0, 1, 10_000} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
				writer, data := c.writer.NewWriter(t.Context(), testSet, allSlots, 1<<20), c.generateData(1<<20)
				for _, hint := range generateHints(count) {
					writer.AddRecordHint(hint)
				}
				_, err := writer.Write(data)
				require.NoError(t, err)
				location, err := writer.Finish()
				require.NoError(t, err)
				require.NoError(t, writer.Verify())
				c.commitBody(data, location)
				writer.Close()
				time.Sleep(time.Second)

				descriptor := c.registry.listExtents()[0]
				require.EqualValues(t, len(data), descriptor.Length-descriptor.ListBytes)
				hints, err := c.reader.ReadRecordHints(t.Context(), testSet, descriptor)
				require.NoError(t, err)
				require.Equal(t, generateHints(count), hints)
				c.requireBodiesWithout(0, 1)
			})
		})
	}
}

func FuzzRecordList(f *testing.F) {
	var list recordList
	list.addHint(RecordHint{1, "key"})
	f.Add(list.finishBlock(0))
	f.Fuzz(func(t *testing.T, block []byte) {
		hints, err := appendDecodedHints(nil, append(block, make([]byte, listTrailerBytes)...))
		if err == nil {
			require.LessOrEqual(t, len(hints), len(block)+listTrailerBytes)
		}
	})
}
