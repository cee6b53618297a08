package tier

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func readRange(t *testing.T, client *Client, object string, offset, length int) ([]byte, error) {
	body, err := client.Open(t.Context(), object, int64(offset), int64(length))
	if err != nil {
		return nil, err
	}
	defer func() { require.NoError(t, body.Close()) }()
	return io.ReadAll(body)
}

// FuzzBlocks uploads a body in parts that end anywhere in a block, and reads a range before and after one byte has changed.
func FuzzBlocks(f *testing.F) {
	for _, size := range []uint32{1, BlockBytes, BlockBytes + 1, 3 * BlockBytes} {
		for _, boundary := range []uint32{0, BlockBytes - 1, BlockBytes, BlockBytes + 2, frameBytes} {
			f.Add(size-1, boundary, boundary, boundary+1, boundary)
		}
	}
	f.Fuzz(func(t *testing.T, sizeSeed, partSeed, offsetSeed, lengthSeed, damageSeed uint32) {
		size := 1 + int(sizeSeed%(4*BlockBytes))
		offset := int(offsetSeed) % size
		length := 1 + int(lengthSeed)%(size-offset)
		client, store := newTestClient()
		client.partBytes = max(int64(partSeed), BlockBytes/4)
		data, object := generateBytes(size), client.NewChecksummedObjectName("cluster", int64(size))
		require.NoError(t, client.Upload(t.Context(), object, newBytesSource(data)))
		require.NoError(t, client.CheckObject(t.Context(), object, int64(size)))
		actual, err := readRange(t, client, object, offset, length)
		require.NoError(t, err)
		require.True(t, bytes.Equal(data[offset:][:length], actual))

		stored := store.GetObjects()["cold/"+object]
		damagedOffset := int(damageSeed) % len(stored)
		stored[damagedOffset] ^= 1
		actual, err = readRange(t, client, object, offset, length)
		require.True(t, bytes.HasPrefix(data[offset:], actual))
		if block := damagedOffset / frameBytes; offset/BlockBytes <= block && block <= (offset+length-1)/BlockBytes {
			require.ErrorIs(t, err, ErrObjectCorrupt)
		} else {
			require.NoError(t, err)
		}
		store.SetObjects(map[string][]byte{"cold/" + object: stored[:len(stored)-1]})
		require.Error(t, client.CheckObject(t.Context(), object, int64(size)))
	})
}

func TestBlockOfAnotherOffsetOrObjectIsCorrupt(t *testing.T) {
	const size = 2 * BlockBytes
	client, store := newTestClient()
	client.partBytes = minPartBytes
	object, other := client.NewChecksummedObjectName("cluster", size), client.NewChecksummedObjectName("cluster", size)
	require.NoError(t, client.Upload(t.Context(), object, newBytesSource(generateBytes(size))))
	stored := store.GetObjects()["cold/"+object]
	store.SetObjects(map[string][]byte{"cold/" + other: stored, "cold/" + object: bytes.Repeat(stored[frameBytes:], 2)})
	for _, name := range []string{object, other} {
		_, err := readRange(t, client, name, 0, 1)
		require.ErrorIs(t, err, ErrObjectCorrupt)
	}
}

func TestFailedSourceIsNotChargedToTheTier(t *testing.T) {
	client, _ := newTestClient()
	client.partBytes = minPartBytes
	source := Source{Size: 10, Open: func(_, _ int64) (io.ReadCloser, error) { return io.NopCloser(iotest.ErrReader(io.ErrNoProgress)), nil }}
	for _, object := range []string{client.NewObjectName("cluster", source.Size), client.NewChecksummedObjectName("cluster", source.Size)} {
		require.Equal(t, "read the body: "+io.ErrNoProgress.Error(), client.Upload(t.Context(), object, source).Error())
		require.False(t, client.health.needsProbe.Load())
	}
}
