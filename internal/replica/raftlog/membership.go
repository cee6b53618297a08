package raftlog

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

// AppendMembership ends a settled membership with a byte that format version 4 does not define.
func AppendMembership(dst []byte, m recovery.Membership) []byte {
	dst = codec.AppendUvarint(dst, m.Generation)
	dst = codec.AppendUvarint(dst, m.Version)
	for _, ids := range [][]uint64{m.Voters, m.Learners} {
		dst = codec.AppendUvarint(dst, len(ids))
		for _, id := range ids {
			dst = codec.AppendUint64(dst, id)
		}
	}
	if m.IsSettled {
		dst = codec.AppendBool(dst, true)
	}
	return dst
}

// DecodeMembership is for data that holds nothing else.
func DecodeMembership(data []byte) (recovery.Membership, error) {
	reader := codec.NewReader(data)
	m := readMembership(reader)
	m.IsSettled = reader.Len() > 0 && reader.Bool()
	return m, reader.Finish()
}

// readMembership stops before the byte of IsSettled.
func readMembership(reader *codec.Reader) recovery.Membership {
	m := recovery.Membership{Generation: reader.Uvarint(), Version: reader.Uvarint()}
	for _, ids := range []*[]uint64{&m.Voters, &m.Learners} {
		for range reader.Count() {
			*ids = append(*ids, reader.Uint64())
		}
	}
	return m
}

// DecodeMembershipEntry returns the membership that a configuration entry carries.
func DecodeMembershipEntry(entry *raftpb.Entry) (recovery.Membership, error) {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(entry.Data, &change); err != nil {
		return recovery.Membership{}, err
	}
	return DecodeMembership(change.Context)
}
