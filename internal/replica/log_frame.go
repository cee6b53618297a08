package replica

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
)

const (
	logFormatVersion = 1
	// settledLogFormatVersion is that of a frame whose membership is settled.
	settledLogFormatVersion = 2
	frameHeaderBytes        = 12 // body length and checksum
)

// durableState is everything that a replica stores besides its entries. Every
// frame repeats it, so any segment can be deleted without rewriting another.
type durableState struct {
	id, term, vote, commit uint64
	membership             membership
	// restoring is the position of a snapshot that the state machine may have
	// restored, although the log has not been reset to it yet.
	restoring position
}

// frame is one write to the log. It replaces all entries after previous. If the
// log does not contain previous, it replaces the whole log.
// docs/internals/formats/replica.md draws the encoding.
type frame struct {
	state    durableState
	previous position
	entries  []*raftpb.Entry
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
func (f *frame) getMaxSize() int {
	size := 256 + 8*(len(f.state.membership.Voters)+len(f.state.membership.Learners))
	for _, entry := range f.entries {
		size += 32 + len(entry.Data)
	}
	return drive.AlignUp(size)
}

// encode writes the padded frame into buffer, which holds getMaxSize bytes.
func (f *frame) encode(buffer []byte, segment uint64, offset int64) ([]byte, []entryLocation) {
	dst := append(buffer[:frameHeaderBytes], logFormatVersion)
	state := &f.state
	if state.membership.IsSettled {
		dst[frameHeaderBytes] = settledLogFormatVersion
	}
	for _, value := range []uint64{
		state.id, state.term, state.vote, state.commit,
		state.restoring.Term, state.restoring.Index, f.previous.Term, f.previous.Index,
	} {
		dst = codec.AppendUvarint(dst, value)
	}
	dst = appendMembership(dst, state.membership)
	dst = codec.AppendUvarint(dst, len(f.entries))
	locations := make([]entryLocation, len(f.entries))
	for i, entry := range f.entries {
		dst = appendEntryHeader(dst, entry)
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

func decodeFrame(body []byte, segment uint64, offset int) (frame, []entryLocation, error) {
	reader := codec.NewReader(body)
	version := reader.Byte()
	if version != logFormatVersion && version != settledLogFormatVersion {
		reader.Failf("Raft log format version %d is not supported; this build reads versions %d and %d", version, logFormatVersion, settledLogFormatVersion)
	}
	var f frame
	state := &f.state
	for _, value := range []*uint64{
		&state.id, &state.term, &state.vote, &state.commit,
		&state.restoring.Term, &state.restoring.Index, &f.previous.Term, &f.previous.Index,
	} {
		*value = reader.Uvarint()
	}
	state.membership = readMembership(reader)
	state.membership.IsSettled = version == settledLogFormatVersion && reader.Bool()
	locations := make([]entryLocation, reader.Count())
	for i := range locations {
		entry := readEntry(reader, f.previous.Index+1+uint64(i))
		dataOffset := offset + frameHeaderBytes + len(body) - reader.Len() - len(entry.Data)
		locations[i] = entryLocation{segment, int64(dataOffset), xxh3.Hash(entry.Data)}
		f.entries = append(f.entries, entry)
	}
	return f, locations, reader.Finish()
}

// appendEntryHeader appends what precedes an entry's data, in a frame and in a message.
func appendEntryHeader(dst []byte, entry *raftpb.Entry) []byte {
	dst = codec.AppendUvarint(dst, entry.GetTerm())
	dst = append(dst, byte(entry.GetType()))
	return codec.AppendUvarint(dst, len(entry.Data))
}

func readEntry(reader *codec.Reader, index uint64) *raftpb.Entry {
	return &raftpb.Entry{
		Index: &index,
		Term:  new(reader.Uvarint()),
		Type:  new(raftpb.EntryType(codec.ReadEnum(reader, "entry type", byte(raftpb.EntryConfChange)))),
		Data:  reader.Bytes(),
	}
}
