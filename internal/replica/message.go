package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
)

const wireFormatVersion = 1

// Three message types extend Raft's; see election.go and distribution.go. These fields, which Raft
// leaves unused, are used too:
//
//	MsgHeartbeat      Index, LogTerm  the last entry that the follower has acknowledged
//	MsgHeartbeatResp  Index           1 if the follower is fit to lead
//	                  LogTerm         1 if its process was recently starved of CPU, loses packets or has a slow log; otherwise
//	                                  its encoded stealReport. Format version 4 may also send 2.
//	                  RejectHint      its encoded reserve.Space
//	MsgVoteResp       Context         the voter's boot ID, and the processes that it refuses
//	MsgSnap           Index, LogTerm  the start of the leader's log
//	                  Context         the membership
const (
	msgConfirmVote raftpb.MessageType = 100 + iota
	msgConfirmVoteResp
	msgAbbreviatedAppend // a MsgApp whose Context names the payloads that its entries lack
)

// encodeMessage returns the parts of a message. They alias the data of its entries.
func encodeMessage(group GroupID, m *raftpb.Message) [][]byte {
	header := append(make([]byte, 0, 96), wireFormatVersion, byte(m.GetType()))
	for _, value := range []uint64{
		uint64(group), m.GetTo(), m.GetFrom(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit(),
		m.GetRejectHint(),
	} {
		header = codec.AppendUvarint(header, value)
	}
	header = codec.AppendBool(header, m.GetReject())
	header = codec.AppendBytes(header, m.Context)
	header = codec.AppendUvarint(header, len(m.Entries))
	if len(m.Entries) == 0 {
		return [][]byte{header}
	}
	parts := make([][]byte, 0, 2*len(m.Entries))
	for _, entry := range m.Entries {
		header = raftlog.AppendEntryHeader(header, entry)
		parts = append(parts, header, entry.Data)
		header = header[len(header):]
	}
	return parts
}

func decodeMessage(data []byte) (GroupID, *raftpb.Message, error) {
	reader := codec.NewReader(data)
	reader.ExpectVersion("Raft message", wireFormatVersion)
	var fields struct { // one allocation for the message and all that it points to
		message raftpb.Message
		kind    raftpb.MessageType
		numbers [7]uint64
		reject  bool
	}
	m := &fields.message
	fields.kind = raftpb.MessageType(reader.Byte())
	group := GroupID(reader.Uvarint())
	for i, field := range []**uint64{&m.To, &m.From, &m.Term, &m.LogTerm, &m.Index, &m.Commit, &m.RejectHint} {
		fields.numbers[i] = reader.Uvarint()
		*field = &fields.numbers[i]
	}
	fields.reject = reader.Bool()
	m.Type, m.Reject, m.Context = &fields.kind, &fields.reject, reader.Bytes()
	for i := range reader.Count() {
		m.Entries = append(m.Entries, raftlog.ReadEntry(reader, m.GetIndex()+1+uint64(i)))
	}
	return group, m, reader.Finish()
}
