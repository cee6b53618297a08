package statemachine

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/sdkattempt"
)

func (s *testStore) raiseToFormatVersion5() {
	require.NoError(s.t, s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion5)}).err)
}

func TestRetryCheckAndMergeHoldOnlyForTheirHandoff(t *testing.T) {
	s := newOwnerStore(t)
	s.raiseToFormatVersion5()
	source := clustermap.Source{Set: 2, SealEpoch: 4}
	require.NoError(t, s.applyJSON(catalog.OpSeal, catalog.SealCommand{Epoch: 3, Slots: []clustermap.SlotRange{catalog.GetAllSlots()}}).err)
	require.NoError(t, s.applyJSON(catalog.OpAcquire, catalog.AcquireCommand{Epoch: 4, Handoffs: []catalog.Handoff{{
		Slots: catalog.GetAllSlots(), Sources: []clustermap.Source{source, {Set: 1, SealEpoch: 3}},
		RetrySources: []catalog.RetrySource{{Source: source, Horizon: 100}},
	}}}).err)
	applyPut := func(checkedEpoch clustermap.Epoch) error {
		attempt := CheckedAttempt{sdkattempt.Attempt{Number: 1, SigningTime: 100}, checkedEpoch}
		return s.applyAll((&KeyOperation{Attempt: attempt}).appendTrailer(s.encodePut("key")))[0].err
	}
	finishMerge := func(sealEpoch clustermap.Epoch) {
		command := catalog.MergeRetriesCommand{Slots: catalog.GetAllSlots(), Source: clustermap.Source{Set: 2, SealEpoch: sealEpoch}, IsLast: true}
		entry, err := s.EncodeCommand(catalog.OpMergeRetries, command.Encode())
		require.NoError(t, err)
		require.NoError(t, s.applyAll(entry)[0].err)
	}
	require.ErrorIs(t, applyPut(2), catalog.ErrRequestExpired)
	require.NoError(t, applyPut(4))
	finishMerge(2)
	require.ErrorIs(t, applyPut(0), catalog.ErrRequestExpired)
	finishMerge(4)
	require.NoError(t, applyPut(0))
}

func TestRetryHoldsInAReplicaThatLoadsItFromASnapshot(t *testing.T) {
	leader, follower := newOwnerStore(t), newOwnerStore(t)
	applyAttempt := func(s *testStore, number uint16) error {
		attempt := CheckedAttempt{Attempt: sdkattempt.Attempt{Number: number, SigningTime: 100}}
		return s.applyAll((&KeyOperation{Attempt: attempt}).appendTrailer(s.encodePut("key")))[0].err
	}
	leader.raiseToFormatVersion5()
	follower.raiseToFormatVersion5()
	require.NoError(t, applyAttempt(follower, 1))
	require.NoError(t, applyAttempt(leader, 1))
	require.NoError(t, applyAttempt(leader, 2))
	snapshot, err := leader.OpenSnapshot()
	require.NoError(t, err)
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	require.NoError(t, errors.Join(err, snapshot.Close(), follower.Restore(&stream)))
	require.ErrorIs(t, applyAttempt(follower, 1), sdkattempt.ErrSuperseded)
}

func TestReplicaListsItsRetriesOnlyAfterTheSeal(t *testing.T) {
	query, err := json.Marshal(catalog.RetryQuery{SealEpoch: 3, Limit: 1})
	require.NoError(t, err)
	_, err = newOwnerStore(t).RunQuery(catalog.OpReadRetries, query)
	require.ErrorIs(t, err, catalog.ErrReplicaBehind)
}

func TestRetryInAnEntryStopsAReplicaAtFormatVersion4(t *testing.T) {
	s, attempt := newOwnerStore(t), CheckedAttempt{Attempt: sdkattempt.Attempt{Number: 2}}
	require.NoError(t, s.applyPayload(catalog.OpRaiseFormat, []byte{byte(clustermap.FormatVersion4)}).err)
	require.ErrorContains(t, s.Apply([]replica.Command{{Data: (&KeyOperation{Attempt: attempt}).appendTrailer(s.encodePut("key"))}}, s.GetAppliedIndex()+1), "trailing")
}

func FuzzDecodeMergeRetries(f *testing.F) {
	f.Add(catalog.MergeRetriesCommand{IsLast: true, Retries: []catalog.StoredRetry{{Slot: 1, Attempt: sdkattempt.Attempt{Number: 2}}}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		requireRoundTrip(t, data, catalog.DecodeMergeRetries, (*catalog.MergeRetriesCommand).Encode)
	})
}

// In BenchmarkApplyPutWithAttempt, one write in 1,000 is a retry.
func BenchmarkApplyPutWithAttempt(b *testing.B) {
	s := newOwnerStore(b)
	s.raiseToFormatVersion5()
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	var batches [][]replica.Command
	for index := 0; index < b.N; index += benchmarkBatchSize {
		commands := s.encodeBenchmarkPuts(index)
		for offset := range commands {
			attempt := CheckedAttempt{Attempt: sdkattempt.Attempt{Number: 1, SigningTime: 1}}
			if (index+offset)%1000 == 0 {
				attempt.Number = 2
			}
			binary.BigEndian.PutUint64(attempt.Call[:], rand.Uint64())
			commands[offset].Data = (&KeyOperation{Attempt: attempt}).appendTrailer(commands[offset].Data)
		}
		batches = append(batches, commands)
	}
	b.ResetTimer()
	for _, commands := range batches {
		require.NoError(b, s.Apply(commands, s.GetAppliedIndex()+1))
	}
}
