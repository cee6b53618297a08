package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

func FuzzDecodeMessage(f *testing.F) {
	f.Add(slices.Concat(encodeMessage(3, &raftpb.Message{
		Context: []byte("c"), Entries: []*raftpb.Entry{{Term: new(uint64(1)), Data: make([]byte, 9)}, {Term: new(uint64(1))}},
	})...))
	f.Fuzz(func(t *testing.T, data []byte) {
		group, message, err := decodeMessage(data)
		if err != nil {
			return
		}
		_, again, err := decodeMessage(slices.Concat(encodeMessage(group, message)...))
		require.NoError(t, err)
		require.True(t, proto.Equal(message, again))
	})
}
