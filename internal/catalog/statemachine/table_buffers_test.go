package statemachine

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// writeBufferedTable returns the random content of the new file "table", which is several buffers long.
func writeBufferedTable(t *testing.T, fs vfs.FS, sync func(vfs.File) error) []byte {
	content := make([]byte, 3*tableWriteBytes+100)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	file, err := fs.Create("table", flushCategory)
	require.NoError(t, err)
	output := newBufferedOutputFile(file)
	for chunk := range slices.Chunk(content, 4096) {
		_, err := output.Write(chunk)
		require.NoError(t, err)
	}
	require.NoError(t, sync(output))
	require.NoError(t, output.Close())
	return content
}

func TestBufferedTableReadsEqualUnbufferedOnes(t *testing.T) {
	for _, sync := range []func(vfs.File) error{vfs.File.Sync, vfs.File.SyncData} {
		fs := vfs.NewMem()
		content := writeBufferedTable(t, fs, sync)
		file, err := fs.Open("table")
		require.NoError(t, err)
		input, random := &bufferedInputFile{File: file}, rand.New(rand.NewPCG(1, 1))
		for offset := range 2000 {
			offset, length := (offset*3000+random.IntN(9000))%(len(content)+5000), 1+random.IntN(1<<random.IntN(18))
			expected, actual := make([]byte, length), make([]byte, length)
			expectedCount, expectedErr := bytes.NewReader(content).ReadAt(expected, int64(offset))
			count, err := input.ReadAt(actual, int64(offset))
			require.Equal(t, expectedErr, err, "%d bytes at offset %d", length, offset)
			require.True(t, bytes.Equal(expected[:expectedCount], actual[:count]), "%d bytes at offset %d", length, offset)
		}
	}
}

func TestBufferedTableReportsErrors(t *testing.T) {
	toggle := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	fs := errorfs.Wrap(vfs.NewMem(), toggle)
	writeBufferedTable(t, fs, vfs.File.Sync)
	table, err := fs.Open("table")
	require.NoError(t, err)
	created, err := fs.Create("other", flushCategory)
	require.NoError(t, err)
	input, output := &bufferedInputFile{File: table}, newBufferedOutputFile(created)
	toggle.On()

	_, err = input.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, errorfs.ErrInjected)
	_, err = output.Write([]byte{1})
	require.NoError(t, err)
	require.ErrorIs(t, output.Sync(), errorfs.ErrInjected)
	require.ErrorIs(t, output.SyncData(), errorfs.ErrInjected)
}
