package statemachine

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
)

const benchmarkBatchSize = 32

func getBenchmarkKey(index int) string {
	return fmt.Sprintf("videos/%016x", uint64(index)*0x9e3779b97f4a7c15)
}

// encodeBenchmarkPuts returns one batch of puts whose records compress like real ones.
func (s *testStore) encodeBenchmarkPuts(firstIndex int) []replica.Command {
	commands := make([]replica.Command, benchmarkBatchSize)
	for i := range commands {
		version := record.Record{
			Immutable: record.Immutable{
				Size: 1024, BodyCRC: rand.Uint64(),
				Headers: []clustermap.Pair{{Name: "content-type", Value: "video/mp4"}},
			},
		}
		for j := range version.MD5 {
			version.MD5[j] = byte(rand.Uint32())
		}
		header := s.newHeader(getBenchmarkKey(firstIndex+i), version.AppendValue(new(catalog.Conditions).AppendTo(nil)))
		header.ID.Position = uint64(firstIndex)
		commands[i].Data = appendKeyWrite(nil, catalog.OpPutVersion, int64(firstIndex), header,
			record.Location{{Extent: 1, Offset: int64(firstIndex+i) << 10, Length: 1024}}, &sourceRecords{})
	}
	return commands
}

func BenchmarkApplyPut(b *testing.B) {
	s := newOwnerStore(b)
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	var batches [][]replica.Command
	for index := 0; index < b.N; index += benchmarkBatchSize {
		batches = append(batches, s.encodeBenchmarkPuts(index))
	}
	b.ReportAllocs()
	b.ResetTimer()
	for _, commands := range batches {
		require.NoError(b, s.Apply(commands, s.GetAppliedIndex()+1))
	}
}

func BenchmarkGetLatest(b *testing.B) {
	const keyCount = 2_000_000
	s := newOwnerStore(b)
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	for index := 0; index < keyCount; index += benchmarkBatchSize {
		require.NoError(b, s.Apply(s.encodeBenchmarkPuts(index), s.GetAppliedIndex()+1))
	}
	payload := append(catalog.Selector{}.AppendTo(nil), 0)
	b.ReportAllocs()
	for b.Loop() {
		header := s.newHeader(getBenchmarkKey(rand.IntN(keyCount)), payload)
		k := keyContext{Target: header.Target, slot: header.Slot}
		if err := s.readView(func(view *reader) (err error) {
			if err = k.bind(view, header, operation{}, 1, &sourceRecords{}); err == nil {
				_, err = evaluateGet(&k, payload)
			}
			return err
		}); err != nil {
			b.Fatal(err)
		}
	}
	metrics := s.db.Metrics()
	b.ReportMetric(float64(metrics.Total().TablesSize)/keyCount, "disk-B/record")
	b.ReportMetric(float64(metrics.ReadAmp()), "sublevels")
}
