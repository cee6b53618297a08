package history

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/codec"
)

var sampleVersion = Version{
	Key:       0x07000001,
	Flags:     Locked | BadMetadata,
	VersionID: "id",
	Content:   1 << 63,
	ETag:      5,
	Size:      6,
	Modified:  7,
}

func TestEventsSurviveReopening(t *testing.T) {
	directory := t.TempDir()
	var expected []Event
	for range 2 {
		log, err := Open(directory)
		require.NoError(t, err)
		for index := range int64(2000) {
			event := Event{Version: sampleVersion, Kind: Write, Outcome: Unknown, Start: index, End: 2 * index}
			if index%100 == 0 {
				event.Kind, event.LastKey, event.Entries = List, 0x07ffffff, []Version{sampleVersion, {}}
			}
			log.Append(&event)
			expected = append(expected, event)
		}
		actual, err := log.Read(7)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestDamagedFileIsRefused(t *testing.T) {
	log, err := Open(t.TempDir())
	require.NoError(t, err)
	log.Append(&Event{Version: sampleVersion, Kind: Write})
	require.NoError(t, log.Flush())
	data, err := os.ReadFile(log.getPath(7))
	require.NoError(t, err)
	for index := 1; index < len(data); index++ {
		_, err = decodeBlocks(data[:index])
		require.Error(t, err, "truncated to %d bytes", index)
		data[index] ^= 1
		_, err = decodeBlocks(data)
		require.Error(t, err, "bit flipped in byte %d", index)
		data[index] ^= 1
	}
}

func FuzzEventRoundTrip(f *testing.F) {
	f.Add(appendEvent(nil, &Event{Kind: List, Entries: []Version{sampleVersion}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := codec.NewReader(data)
		if event := readEvent(reader); reader.Err() == nil {
			require.Equal(t, event, readEvent(codec.NewReader(appendEvent(nil, &event))))
		}
	})
}
