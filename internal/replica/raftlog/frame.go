package raftlog

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

const (
	formatVersion = 1
	// settledFormatVersion is that of a frame whose membership is settled.
	settledFormatVersion = 2
	frameHeaderBytes     = 12 // body length and checksum
)

// State is everything that a replica stores besides its entries. Every
// frame repeats it, so any segment can be deleted without rewriting another.
type State struct {
	ID, Term, Vote, Commit uint64
	Membership             recovery.Membership
	// Restoring is the position of a snapshot that the state machine may have
	// restored, although the log has not been reset to it yet.
	Restoring recovery.Position
}

// Frame is one write to the log. It replaces all entries after Previous. If the
// log does not contain Previous, it replaces the whole log.
// docs/internals/formats/replica.md draws the encoding.
type Frame struct {
	State    State
	Previous recovery.Position
	Entries  []*raftpb.Entry
}

// entryLocation addresses the data of one entry. The zero value means not yet written.
type entryLocation struct {
	segment  uint64
	offset   int64
	checksum uint64
}

// computeFrameChecksum depends on the frame's address, so that the stale frames
// of a recycled segment are invalid.
func computeFrameChecksum(body []byte, segment uint64, offset int64) uint64 {
	return xxh3.HashSeed(body, segment<<32^uint64(offset))
}

// getMaxSize returns an upper bound of the padded size of the frame.
func (f *Frame) getMaxSize() int {
	size := 256 + 8*(len(f.State.Membership.Voters)+len(f.State.Membership.Learners))
	for _, entry := range f.Entries {
		size += 32 + len(entry.Data)
	}
	return drive.AlignUp(size)
}

// encode writes the padded frame into buffer, which holds getMaxSize bytes.
func (f *Frame) encode(buffer []byte, segment uint64, offset int64) ([]byte, []entryLocation) {
	dst := append(buffer[:frameHeaderBytes], formatVersion)
	state := &f.State
	if state.Membership.IsSettled {
		dst[frameHeaderBytes] = settledFormatVersion
	}
	for _, value := range []uint64{
		state.ID, state.Term, state.Vote, state.Commit,
		state.Restoring.Term, state.Restoring.Index, f.Previous.Term, f.Previous.Index,
	} {
		dst = codec.AppendUvarint(dst, value)
	}
	dst = AppendMembership(dst, state.Membership)
	dst = codec.AppendUvarint(dst, len(f.Entries))
	locations := make([]entryLocation, len(f.Entries))
	for i, entry := range f.Entries {
		dst = AppendEntryHeader(dst, entry)
		locations[i] = entryLocation{segment, offset + int64(len(dst)), xxh3.Hash(entry.Data)}
		dst = append(dst, entry.Data...)
	}
	body := dst[frameHeaderBytes:]
	binary.BigEndian.PutUint32(dst, uint32(len(body)))
	binary.BigEndian.PutUint64(dst[4:], computeFrameChecksum(body, segment, offset))
	padded := dst[:drive.AlignUp(len(dst))]
	clear(padded[len(dst):])
	return padded, locations
}

// findFrameBody returns the body of the frame at offset, or nil if there is no intact frame.
func findFrameBody(contents []byte, segment uint64, offset int) []byte {
	if offset+frameHeaderBytes > len(contents) {
		return nil
	}
	header, rest := contents[offset:], contents[offset+frameHeaderBytes:]
	length := int(binary.BigEndian.Uint32(header))
	if length == 0 || length > len(rest) ||
		binary.BigEndian.Uint64(header[4:]) != computeFrameChecksum(rest[:length], segment, int64(offset)) {
		return nil
	}
	return rest[:length]
}

func decodeFrame(body []byte, segment uint64, offset int) (Frame, []entryLocation, error) {
	reader := codec.NewReader(body)
	version := reader.Byte()
	if version != formatVersion && version != settledFormatVersion {
		reader.Failf("Raft log format version %d is not supported; this build reads versions %d and %d", version, formatVersion, settledFormatVersion)
	}
	var f Frame
	state := &f.State
	for _, value := range []*uint64{
		&state.ID, &state.Term, &state.Vote, &state.Commit,
		&state.Restoring.Term, &state.Restoring.Index, &f.Previous.Term, &f.Previous.Index,
	} {
		*value = reader.Uvarint()
	}
	state.Membership = readMembership(reader)
	state.Membership.IsSettled = version == settledFormatVersion && reader.Bool()
	locations := make([]entryLocation, reader.Count())
	for i := range locations {
		entry := ReadEntry(reader, f.Previous.Index+1+uint64(i))
		dataOffset := offset + frameHeaderBytes + len(body) - reader.Len() - len(entry.Data)
		locations[i] = entryLocation{segment, int64(dataOffset), xxh3.Hash(entry.Data)}
		f.Entries = append(f.Entries, entry)
	}
	return f, locations, reader.Finish()
}

// AppendEntryHeader appends what precedes an entry's data, in a frame and in a message.
func AppendEntryHeader(dst []byte, entry *raftpb.Entry) []byte {
	dst = codec.AppendUvarint(dst, entry.GetTerm())
	dst = append(dst, byte(entry.GetType()))
	return codec.AppendUvarint(dst, len(entry.Data))
}

// ReadEntry reads what AppendEntryHeader has appended and the data that follows. The result aliases the data.
func ReadEntry(reader *codec.Reader, index uint64) *raftpb.Entry {
	return &raftpb.Entry{
		Index: &index,
		Term:  new(reader.Uvarint()),
		Type:  new(raftpb.EntryType(codec.ReadEnum(reader, "entry type", byte(raftpb.EntryConfChange)))),
		Data:  reader.Bytes(),
	}
}
