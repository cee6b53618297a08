package statemachine

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
)

const unsupportedFormat = byte(clustermap.NewestFormatVersion + 1)

// requireStop requires that entry stops the replica and changes nothing.
func (s *testStore) requireStop(entry []byte) {
	index, position := s.GetAppliedIndex(), s.GetPosition()
	require.Error(s.t, s.Apply([]replica.Command{{Data: entry}}, index+1))
	require.Equal(s.t, []uint64{index, position}, []uint64{s.GetAppliedIndex(), s.GetPosition()})
	require.Error(s.t, s.Err())
}

// editSection returns a value whose section, 0 or 1, has other fields and a matching digest.
func editSection(value []byte, index int, edit func([]byte) []byte) []byte {
	r, edited := codec.NewReader(value[4:]), slices.Clone(value[:4])
	for current := range 2 {
		fields := slices.Clone(r.Bytes()[8:])
		if current == index {
			fields = edit(fields)
		}
		digest := xxh3.HashSeed(fields, uint64(binary.BigEndian.Uint32(value)))
		edited = codec.AppendBytes(edited, append(codec.AppendUint64(nil, digest), fields...))
	}
	return edited
}

func TestUnknownPayloadIsNeverProposedAndStopsTheReplica(t *testing.T) {
	value := (&record.Record{Mutable: record.Mutable{Tags: []clustermap.Pair{{Name: "a"}}}}).Encode().Bytes()
	put := func(parts ...[]byte) []byte { return append([]byte{0}, slices.Concat(parts...)...) }
	appendByte := func(fields []byte) []byte { return append(fields, 0) }
	require.NoError(t, newOwnerStore(t).checkPayload(catalog.OpPutVersion, put(editSection(value, 0, slices.Clone))))
	task := (&catalog.Task{Kind: record.KindIntent}).Encode()
	for name, test := range map[string]struct {
		op      catalog.Opcode
		payload []byte
	}{
		"record version":  {catalog.OpPutVersion, put([]byte{2}, value[1:])},
		"record flag":     {catalog.OpPutVersion, put([]byte{1, 0x80}, value[2:])},
		"trailing byte":   {catalog.OpPutVersion, put(value, []byte{1})},
		"trailing range":  {catalog.OpPutVersion, put(value, []byte{1, 0, 1})},
		"immutable field": {catalog.OpPutVersion, put(editSection(value, 0, appendByte))},
		"mutable field":   {catalog.OpPutVersion, put(editSection(value, 1, appendByte))},
		"mutable flag": {catalog.OpPutVersion,
			put(editSection(value, 1, func(f []byte) []byte { f[0] = 0x80; return f }))},
		"boolean":          {catalog.OpDeleteVersion, []byte{0, 0, 0, 0, 2}},
		"retention mode":   {catalog.OpUpdateVersion, []byte{0, 0, 0, 0, 0, 1, 9, 0, 0}},
		"task kind":        {catalog.OpFinishTask, (&catalog.Task{Kind: 99}).Encode()},
		"task trailer":     {catalog.OpFinishTask, append(task, 0)},
		"setting":          {catalog.OpApplySettings, []byte(`{"Revision":9,"Buckets":{"1":{"Quota":1}}}`)},
		"versioning state": {catalog.OpApplySettings, []byte(`{"Revision":9,"Buckets":{"1":{"Versioning":3}}}`)},
		"JSON trailer":     {catalog.OpApplySettings, []byte(`{"Revision":9}x`)},
		"scrub argument":   {catalog.OpStartScrub, []byte{1}},
		"upgrade":          {catalog.OpRaiseFormat, []byte{unsupportedFormat}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOwnerStore(t)
			entry := append(EncodeCommandHeader(test.op, 0), test.payload...)
			_, err := s.EncodeCommand(test.op, test.payload)
			if GetOperationKind(test.op) == KindKeyWrite {
				q := &KeyOperation{Op: test.op, Header: *s.newHeader("key", test.payload)}
				entry, err = s.EncodeKeyWrite(nil, q, 1), s.CheckAdmission(q)
			}
			require.ErrorIs(t, err, catalog.ErrInvalidRequest)
			s.requireStop(entry)
		})
	}
}

func TestEveryOpcodeRejectsAnArbitraryPayload(t *testing.T) {
	s := newOwnerStore(t)
	s.formatVersion.Store(uint32(clustermap.NewestFormatVersion))
	for op := range math.MaxUint8 + 1 {
		err := s.checkPayload(catalog.Opcode(op), bytes.Repeat([]byte{0xff}, 40))
		require.ErrorIs(t, err, catalog.ErrInvalidRequest, "opcode %d", op)
	}
}

func TestUnknownEnvelopeStopsTheReplica(t *testing.T) {
	base, legacy := byte(clustermap.BaseFormatVersion), byte(clustermap.LegacyFormatVersion)
	for _, entry := range [][]byte{
		{unsupportedFormat, byte(catalog.OpStartScrub)},
		{0, byte(catalog.OpStartScrub)},
		{base, math.MaxUint8},
		{base, byte(catalog.OpGetVersion)},
		{legacy, byte(catalog.OpRaiseFormat), base},
		append(newOwnerStore(t).encodePut("key"), 0),
		nil,
	} {
		newOwnerStore(t).requireStop(entry)
	}
}

func TestOpcodeOfANewerFormatThanTheSetsIsNotProposed(t *testing.T) {
	s := newOwnerStore(t)
	s.formatVersion.Store(uint32(clustermap.LegacyFormatVersion))
	_, err := s.EncodeCommand(catalog.OpRaiseFormat, []byte{byte(clustermap.BaseFormatVersion)})
	require.ErrorIs(t, err, catalog.ErrStaleSettings)
}

func TestSnapshotOfANewerFormatIsRefused(t *testing.T) {
	s := newOwnerStore(t)
	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	require.NoError(t, err)
	require.NoError(t, snapshot.Close())
	stream.Bytes()[0] = unsupportedFormat
	require.ErrorContains(t, s.Restore(&stream), "is not supported")
}
