package listing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/record"
)

func TestScopeContainsTheKeysFromTheStartToTheEndOfAPage(t *testing.T) {
	inHistory := record.Sequence{Epoch: 1, Position: 1}
	for _, test := range []struct {
		query           Query
		end             *listPosition
		inside, outside []string
	}{
		{Query{}, nil, []string{"a", "\xff\xff"}, nil},
		{Query{prefix: "b"}, nil, []string{"b", "b\xff"}, []string{"a\xff", "c"}},
		{Query{prefix: "\xff"}, nil, []string{"\xff\xff"}, []string{"\xfe"}},
		{Query{start: listPosition{"b", inHistory}}, &listPosition{"d", inHistory}, []string{"b", "d"}, []string{"a", "d\x00"}},
	} {
		scope, err := DecodeScope(test.query.getScope(test.end).Encode())
		require.NoError(t, err)
		for _, key := range test.inside {
			require.True(t, scope.Contains(0, key), "key %q in %+v", key, scope)
			require.False(t, scope.Contains(1, key))
		}
		for _, key := range test.outside {
			require.False(t, scope.Contains(0, key), "key %q in %+v", key, scope)
		}
	}
}
