package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/reedsolomon"
	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	checksumBytes = 8
	// maxBlockBytes exceeds every block that a writer makes. It bounds what a file's name can make a reader allocate.
	maxBlockBytes = 128 << 20
)

var errUnreadable = rpc.NewError("archive.unreadable", "too few pieces of an archive block are intact")

// block describes a part of a checkpoint, or consecutive log entries. Its fields are the name of its files.
type block struct {
	set uint64
	// lineage identifies one history of the log. An override, a restore or a gap in the log starts a higher one.
	lineage    uint64
	generation uint64
	// A log block has the entries after (afterTerm, afterIndex), up to (lastTerm, lastIndex). A checkpoint is the state at the latter.
	afterTerm, afterIndex, lastTerm, lastIndex uint64
	// checkpoint is random, and zero in a log block. part counts from zero, and partCount is zero except in the last part.
	checkpoint, part, partCount uint64
	// time is in Unix milliseconds. Every entry that was committed before it has an index of at most lastIndex.
	time           uint64
	size, checksum uint64
	dataShards     uint64
	members        uint64 // an extent.MemberSet; the shards are in the order of the members
}

func (b *block) listFields() []*uint64 {
	return []*uint64{
		&b.set, &b.lineage, &b.generation, &b.afterTerm, &b.afterIndex, &b.lastTerm, &b.lastIndex,
		&b.checkpoint, &b.part, &b.partCount, &b.time, &b.size, &b.checksum, &b.dataShards, &b.members,
	}
}

func (b block) isLog() bool { return b.checkpoint == 0 }

func (b block) getMembers() extent.MemberSet { return extent.MemberSet(b.members) }

// getPieceName returns the name of the file that member stores.
func (b block) getPieceName(member int) string {
	var name []byte
	for _, field := range b.listFields() {
		name = append(strconv.AppendUint(name, *field, 36), '-')
	}
	return string(strconv.AppendUint(name, uint64(member), 36))
}

// parsePieceName accepts only the names that getPieceName returns for a valid block.
func parsePieceName(name string) (b block, member int, err error) {
	var memberField uint64
	fields, texts := append(b.listFields(), &memberField), strings.Split(name, "-")
	for index := range min(len(fields), len(texts)) {
		*fields[index], _ = strconv.ParseUint(texts[index], 36, 64) // The comparison below rejects the name.
	}
	member = int(memberField % 64)
	if b.getPieceName(member) != name || uint64(b.getMembers()) != b.members || !b.getMembers().Contains(member) ||
		b.size == 0 || b.size > maxBlockBytes || b.afterIndex > b.lastIndex ||
		b.dataShards == 0 || b.dataShards > uint64(b.getMembers().CountMembers()) {
		return block{}, 0, fmt.Errorf("%q is not the name of an archive piece", name)
	}
	return b, member, nil
}

func (b block) getShardBytes() int { return int((b.size + b.dataShards - 1) / b.dataShards) }

// getPieceBytes returns the size of each file: a shard, zeros up to a multiple of drive.BlockSize, and a checksum.
func (b block) getPieceBytes() int { return drive.AlignUp(b.getShardBytes() + checksumBytes) }

func computePieceChecksum(name string, piece []byte) uint64 {
	return xxh3.HashSeed(piece[:len(piece)-checksumBytes], xxh3.HashString(name))
}

func isPieceIntact(name string, piece []byte) bool {
	return len(piece) >= checksumBytes && binary.BigEndian.Uint64(piece[len(piece)-checksumBytes:]) == computePieceChecksum(name, piece)
}

func (b block) newCodec() (reedsolomon.Encoder, error) {
	return reedsolomon.New(int(b.dataShards), b.getMembers().CountMembers()-int(b.dataShards), reedsolomon.WithMaxGoroutines(1))
}

// encodePieces returns the content of each member's file, in the order of the shards.
func (b block) encodePieces(payload []byte) ([][]byte, error) {
	codec, err := b.newCodec()
	if err != nil {
		return nil, err
	}
	members := b.getMembers().ListMembers()
	pieces, shards := make([][]byte, len(members)), make([][]byte, len(members))
	for shard := range members {
		pieces[shard] = make([]byte, b.getPieceBytes())
		shards[shard] = pieces[shard][:b.getShardBytes()]
		payload = payload[copy(shards[shard], payload):]
	}
	if err := codec.Encode(shards); err != nil {
		return nil, err
	}
	for shard, piece := range pieces {
		binary.BigEndian.PutUint64(piece[len(piece)-checksumBytes:], computePieceChecksum(b.getPieceName(members[shard]), piece))
	}
	return pieces, nil
}

// decodePieces takes intact pieces in the order of the shards, with nil for an absent one.
func (b block) decodePieces(pieces [][]byte) ([]byte, error) {
	shards := make([][]byte, len(pieces))
	for shard, piece := range pieces {
		if piece != nil {
			shards[shard] = piece[:b.getShardBytes()]
		}
	}
	codec, err := b.newCodec()
	if err == nil {
		err = codec.ReconstructData(shards)
	}
	if err != nil {
		return nil, errors.Join(errUnreadable, err)
	}
	payload := slices.Concat(shards[:b.dataShards]...)[:b.size]
	if xxh3.Hash(payload) != b.checksum {
		return nil, fmt.Errorf("%w: the decoded block does not match checksum %016x", errUnreadable, b.checksum)
	}
	return payload, nil
}
