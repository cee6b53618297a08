package archive

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/replica"
)

const allOfSix = extent.MemberSet(0b111111)

func newLogBlock(lineage, after, last uint64) block {
	return block{lineage: lineage, afterIndex: after, lastIndex: last, time: 1000 * last, size: 1, dataShards: 4, members: uint64(allOfSix)}
}

func newPart(lineage, index, part, partCount uint64) block {
	b := newLogBlock(lineage, 0, index)
	b.checkpoint, b.part, b.partCount = lineage<<32|index, part, partCount
	return b
}

func TestChainEndsAtTheLastEntryThatItCanRead(t *testing.T) {
	base := []block{newPart(1, 10, 0, 0), newPart(1, 10, 1, 2), newLogBlock(1, 10, 20)}
	for name, test := range map[string]struct {
		readable, unreadable  []block
		checkpointIndex, last uint64
		isTruncated           bool
	}{
		"torn last block":             {nil, []block{newLogBlock(1, 20, 30)}, 10, 20, false},
		"blocks of two leaders":       {[]block{newLogBlock(1, 20, 25), newLogBlock(1, 20, 30), newLogBlock(1, 25, 40)}, nil, 10, 40, false},
		"gap":                         {[]block{newLogBlock(1, 30, 40)}, []block{newLogBlock(1, 20, 30)}, 10, 20, true},
		"checkpoint without its end":  {[]block{newPart(1, 15, 0, 0)}, nil, 10, 20, false},
		"checkpoint without a part":   {[]block{newPart(1, 15, 1, 2)}, []block{newPart(1, 15, 0, 0)}, 10, 20, false},
		"checkpoint inside a block":   {[]block{newPart(1, 15, 0, 1)}, nil, 15, 20, false},
		"checkpoint ahead of the log": {[]block{newPart(1, 25, 0, 1)}, nil, 25, 25, false},
		"later lineage, lower index":  {[]block{newPart(2, 5, 0, 1), newLogBlock(2, 5, 7)}, nil, 5, 7, false},
		"unfinished later lineage":    {[]block{newPart(2, 5, 0, 0)}, nil, 10, 20, false},
		"destroyed later lineage":     {[]block{newLogBlock(2, 5, 7)}, []block{newPart(2, 5, 0, 1)}, 10, 20, true},
	} {
		t.Run(name, func(t *testing.T) {
			stored := listing{answering: allOfSix, storingMembers: map[block]extent.MemberSet{}}
			for _, b := range slices.Concat(base, test.readable) {
				stored.storingMembers[b] = 0b111100
			}
			for _, b := range test.unreadable {
				stored.storingMembers[b] = 0b000111
			}
			found, exists := stored.findChain()
			require.True(t, exists)
			require.Equal(t, test.checkpointIndex, found.parts[0].lastIndex)
			require.Equal(t, test.last, found.last.Index)
			require.EqualValues(t, test.last, found.getRecoveryPoint(time.Now()).Unix())
			require.Equal(t, test.isTruncated, found.isTruncated)
		})
	}
}

func TestBlockSurvivesTheLossOfItsParityAndNoMore(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, shape := range [][2]int{{1, 0}, {1, 2}, {4, 2}, {12, 4}} {
		for _, size := range []int{1, 4088, 4089, 100_001} {
			payload := make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(payload) // It never fails.
			b := block{size: uint64(size), checksum: xxh3.Hash(payload), dataShards: uint64(shape[0]), members: (1<<(shape[0]+shape[1]) - 1) << 1}
			pieces, err := b.encodePieces(payload)
			require.NoError(t, err)
			require.True(t, isPieceIntact(b.getPieceName(1), pieces[0]))
			require.False(t, isPieceIntact(b.getPieceName(2), pieces[0]), "a piece under another name")
			order := random.Perm(len(pieces))
			for _, shard := range order[:shape[1]] {
				pieces[shard] = nil
			}
			decoded, err := b.decodePieces(pieces)
			require.NoError(t, err)
			require.True(t, bytes.Equal(payload, decoded))
			pieces[order[shape[1]]] = nil
			_, err = b.decodePieces(pieces)
			require.ErrorIs(t, err, errUnreadable)
		}
	}
}

func FuzzPieceName(f *testing.F) {
	f.Add(newPart(1, 10, 1, 2).getPieceName(3))
	f.Add("../" + newLogBlock(1, 2, 3).getPieceName(0))
	f.Fuzz(func(t *testing.T, name string) {
		if b, member, err := parsePieceName(name); err == nil {
			require.Regexp(t, `^[0-9a-z-]+$`, name)
			require.LessOrEqual(t, b.getPieceBytes(), 2*maxBlockBytes)
			listing{storingMembers: map[block]extent.MemberSet{b: extent.NewMemberSet([]int{member})}}.findChain()
		}
	})
}

func FuzzLogBlock(f *testing.F) {
	f.Add(encodeEntries([]replica.Entry{{Data: []byte{1, 7}}, {}}), uint64(2))
	f.Fuzz(func(t *testing.T, payload []byte, count uint64) {
		entries, err := decodeEntries(block{lastIndex: count}, payload)
		if err != nil {
			return
		}
		require.EqualValues(t, count, len(entries))
		for _, entry := range entries {
			_, _ = entry.AppendCommands(nil) // It must not panic.
		}
	})
}

func TestRecoveryPointIgnoresAClockThatWasAhead(t *testing.T) {
	const nowSeconds = 100
	for name, test := range map[string]struct {
		seconds  [3]uint64 // of a checkpoint and two log blocks
		expected int64
	}{
		"earlier leader":      {[3]uint64{10, 90, 30}, 30},
		"last leader":         {[3]uint64{10, 20, 9000}, 20},
		"every leader's time": {[3]uint64{9000, 9010, 9020}, 0},
	} {
		stored := listing{answering: allOfSix, storingMembers: map[block]extent.MemberSet{}}
		for index, b := range []block{newPart(1, 10, 0, 1), newLogBlock(1, 10, 20), newLogBlock(1, 20, 30)} {
			b.time = 1000 * test.seconds[index]
			stored.storingMembers[b] = allOfSix
		}
		found, _ := stored.findChain()
		require.Equal(t, test.expected, found.getRecoveryPoint(time.Unix(nowSeconds, 0)).Unix(), name)
	}
}
