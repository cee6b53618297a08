package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func TestCredentialWithoutAGrantHasTheEncodingOfFormatVersion4(t *testing.T) {
	require.Equal(t, codec.AppendString(nil, "studio"), AppendCredential(nil, "studio", Grant{}))
	for _, fields := range []string{"", "\x01a\x00\x02", "\x01a\x00\x01\x00\x00\x00\x00\x00\x00"} {
		r := codec.NewReader(codec.AppendString(nil, grantMarker+fields))
		ReadCredential(r)
		require.ErrorIs(t, r.Err(), codec.ErrMalformed, "%q", fields)
	}
}

func FuzzReadCredential(f *testing.F) {
	f.Add(AppendCredential(nil, "role/editor", Grant{"oidc/company", true, SourceCondition{Sequence: record.Sequence{Epoch: 1, Position: 2}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		if accessKey, grant := ReadCredential(r); r.Err() == nil {
			decodedKey, decodedGrant := ReadCredential(codec.NewReader(AppendCredential(nil, accessKey, grant)))
			require.Equal(t, []any{accessKey, grant}, []any{decodedKey, decodedGrant})
		}
	})
}
