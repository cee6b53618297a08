package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReaderRoundTripAndTruncation(t *testing.T) {
	data := AppendUint64(AppendUint32(AppendUint16(AppendBool(nil, true), 2), 3), 4)
	data = AppendString(AppendVarint(AppendUvarint(data, 300), -7), "text")
	readFields := func(reader *Reader) []any {
		return []any{reader.Bool(), reader.Uint16(), reader.Uint32(), reader.Uint64(), reader.Size(), reader.Varint(), reader.String()}
	}
	reader := NewReader(data)
	require.Equal(t, []any{true, uint16(2), uint32(3), uint64(4), int64(300), int64(-7), "text"}, readFields(reader))
	require.NoError(t, reader.Finish())
	for length := range data {
		reader = NewReader(data[:length])
		readFields(reader)
		require.ErrorIs(t, reader.Finish(), ErrMalformed, "length %d", length)
	}
	require.ErrorContains(t, NewReader(data).Finish(), "trailing bytes")
}

func TestCountRejectsMoreElementsThanBytes(t *testing.T) {
	reader := NewReader(AppendUvarint(nil, 1<<40))
	require.Zero(t, reader.Count())
	require.ErrorIs(t, reader.Err(), ErrMalformed)
}

func TestDecodeJSONDropsNothing(t *testing.T) {
	var value struct{ Known int }
	require.NoError(t, DecodeJSON([]byte(`{"Known":1}`), &value))
	for _, text := range []string{`{"Known":1,"Unknown":2}`, `{"Known":1}{}`} {
		require.ErrorIs(t, DecodeJSON([]byte(text), &value), ErrMalformed, text)
	}
}
