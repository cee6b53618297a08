package check

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/history"
)

func TestEagerReadSearchAgreesWithPorcupine(t *testing.T) {
	verdictCounts := map[porcupine.CheckResult]int{}
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var operations []porcupine.Operation
		for range 4 {
			v := &version{write: &history.Event{}, deleteEnd: never}
			for index := range 1 + random.IntN(4) {
				start := int64(index) + random.Int64N(8)
				operation := porcupine.Operation{Input: transition(v.applyWrite), Call: start, Return: start + random.Int64N(6)}
				switch index {
				case 1, 2:
					latest := read{Event: &history.Event{Kind: history.ReadLatest, End: operation.Return}, version: v}
					operation.Input, operation.Output = transition(latest.apply), latest
				case 3:
					operation.Input, v.deleteStart, v.deleteEnd = transition(v.applyDelete), operation.Call, operation.Return
				}
				operations = append(operations, operation)
			}
		}
		expected := searchOrder(operations, time.Minute)
		require.Equal(t, expected, searchWithEagerReads(operations, time.Now().Add(time.Minute)), "seed %d", seed)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[porcupine.Ok], verdictCounts[porcupine.Illegal]), 1000, "%v", verdictCounts)
}
