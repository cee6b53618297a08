package check

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/require"
)

func TestEagerReadSearchAgreesWithPorcupine(t *testing.T) {
	verdictCounts := map[porcupine.CheckResult]int{}
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var operations []porcupine.Operation
		for range 4 {
			v := &version{}
			readLatest := func(list versionList) (bool, versionList) { return len(list) > 0 && list[len(list)-1] == v, list }
			for index, step := range []transition{v.applyWrite, readLatest, readLatest, v.applyDelete}[:1+random.IntN(4)] {
				start := int64(index) + random.Int64N(8)
				operations = append(operations, porcupine.Operation{Input: step, Call: start, Return: start + random.Int64N(6)})
			}
		}
		expected := searchOrder(operations, time.Minute)
		require.Equal(t, expected, searchWithEagerReads(operations, time.Now().Add(time.Minute)), "seed %d", seed)
		verdictCounts[expected]++
	}
	require.Greater(t, min(verdictCounts[porcupine.Ok], verdictCounts[porcupine.Illegal]), 1000, "%v", verdictCounts)
}
