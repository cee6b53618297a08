package report

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/poolstore/poolstore/internal/bench/latency"
)

const (
	// minP99Count is the least number of requests whose p99 is not just their maximum or near it.
	minP99Count = 500
	// Slow requests come in bursts, so the bootstrap draws blocks of blockSeconds instead of requests.
	blockSeconds = 4
	// resampleCount leaves 10 resamples beyond each end of a 90% interval.
	resampleCount = 200
)

// ratio is one operation's p99 in a state, divided by that in a reference state.
type ratio struct {
	operation, stateName, referenceName string
	value                               float64
	low, high                           float64 // the 90% confidence interval
	requestCount                        int64   // in the state that has fewer
}

func (r ratio) hasEnoughRequests() bool { return r.requestCount >= minP99Count }

func (r ratio) formatValue() string {
	text := fmt.Sprintf("%.2f (%.2f to %.2f", r.value, r.low, r.high)
	if !r.hasEnoughRequests() {
		text += fmt.Sprintf(", only %d requests", r.requestCount)
	}
	return text + ")"
}

func (r ratio) String() string {
	return fmt.Sprintf("%s p99, %s to %s, is %s", r.operation, r.stateName, r.referenceName, r.formatValue())
}

// compareStates returns a ratio for each operation that both states have.
func compareStates(s, reference *state) (ratios []ratio) {
	for _, operation := range slices.Sorted(maps.Keys(s.summary)) {
		during, base := s.summary[operation], reference.summary[operation]
		if base == nil {
			continue
		}
		resampled := slices.Clone(s.resampleP99s(operation))
		for index, baseP99 := range reference.resampleP99s(operation) {
			resampled[index] /= baseP99
		}
		slices.Sort(resampled)
		ratios = append(ratios, ratio{
			operation: operation, stateName: s.name, referenceName: reference.name,
			value: GetMilliseconds(during, 0.99) / GetMilliseconds(base, 0.99),
			low:   resampled[resampleCount/20], high: resampled[resampleCount-1-resampleCount/20],
			requestCount: min(during.Count, base.Count),
		})
	}
	return ratios
}

// resampleP99s is a block bootstrap of an operation that the state has. The same run gives the same result.
func (s *state) resampleP99s(operation string) []float64 {
	if cached := s.resampledP99s[operation]; cached != nil {
		return cached
	}
	var blocks []*latency.Histogram
	for seconds := range slices.Chunk(s.seconds, blockSeconds) {
		block := &latency.Histogram{}
		for _, second := range seconds {
			if histogram := s.timeline[second][operation]; histogram != nil {
				block.Merge(histogram)
			}
		}
		if block.Count > 0 {
			blocks = append(blocks, block)
		}
	}
	random, p99s := rand.New(rand.NewPCG(uint64(s.seconds[0]), 0)), make([]float64, resampleCount)
	for index := range p99s {
		var resampled latency.Histogram
		for range blocks {
			resampled.Merge(blocks[random.IntN(len(blocks))])
		}
		p99s[index] = GetMilliseconds(&resampled, 0.99)
	}
	s.resampledP99s[operation] = p99s
	return p99s
}

// findWorstRatio returns the highest ratio that has enough requests.
func findWorstRatio(ratios []ratio) (worst ratio, found bool) {
	for _, r := range ratios {
		if r.hasEnoughRequests() && r.value > worst.value {
			worst, found = r, true
		}
	}
	return worst, found
}
