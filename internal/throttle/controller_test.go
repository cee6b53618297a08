package throttle

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/codec"
)

// queueModel is a cluster whose latency grows as the walk uses up its spare capacity.
type queueModel struct {
	random      *rand.Rand
	meanLatency time.Duration
	spareRate   float64
	sourceCount int
}

func (m *queueModel) drawLatencies(walkRate float64) latencies {
	drawn := latencies{}
	slowdown := 1 / max(1-walkRate/m.spareRate, 0.01)
	for range 5000 {
		drawn.getHistogram("PutObject")[getBucketIndex(time.Duration(m.random.ExpFloat64()*slowdown*float64(m.meanLatency)))]++
	}
	return drawn
}

// runSteps returns the mean rate, and the p99 as a multiple of the p99 with no walk.
func (m *queueModel) runSteps(c *controller, stepCount int) (meanRate, p99Ratio float64) {
	moving, resting := latencies{}, latencies{}
	for range stepCount {
		rate := c.getRate(m.sourceCount) * float64(m.sourceCount)
		recent := m.drawLatencies(rate)
		c.step(recent, rate, m.sourceCount)
		moving.add(recent)
		resting.add(m.drawLatencies(0))
		meanRate += rate / float64(stepCount)
	}
	distance := moving["PutObject"].findTailIndex(tailFraction) - resting["PutObject"].findTailIndex(tailFraction)
	return meanRate, math.Exp2(float64(distance) / bucketsPerOctave)
}

func newQueueModel(spareRate float64) *queueModel {
	return &queueModel{rand.New(rand.NewPCG(1, 2)), 2 * time.Millisecond, spareRate, 1}
}

func TestControllerUsesSpareCapacityWithinTheLatencyLimit(t *testing.T) {
	for _, spareRate := range []float64{30 * floorRate, 1000 * floorRate} {
		model := newQueueModel(spareRate)
		meanRate, p99Ratio := model.runSteps(newController(model.drawLatencies(0)), 120)
		require.LessOrEqual(t, p99Ratio, 1.25)
		require.Greater(t, meanRate, 0.08*spareRate) // the limit is reached at 0.2
	}
}

func TestControllerAdoptsANewBaselineWhenClientsChange(t *testing.T) {
	model := newQueueModel(200 * floorRate)
	c := newController(model.drawLatencies(0))
	model.meanLatency *= 3
	model.runSteps(c, 80)
	meanRate, p99Ratio := model.runSteps(c, 60)
	require.LessOrEqual(t, p99Ratio, 1.25)
	require.Greater(t, meanRate, 0.08*model.spareRate)
}

func TestControllerSoonLeavesTheFloorWhenLatencyDoesNotDependOnIt(t *testing.T) {
	model := newQueueModel(200 * floorRate)
	c := newController(model.drawLatencies(0))
	model.meanLatency, model.sourceCount = 2*model.meanLatency, 4
	model.runSteps(c, 32)
	meanRate, p99Ratio := model.runSteps(c, 28)
	require.LessOrEqual(t, p99Ratio, 1.25)
	require.Greater(t, meanRate, 0.08*model.spareRate)
}

func TestControllerNeverStarvesTheWalk(t *testing.T) {
	model := newQueueModel(floorRate)
	meanRate, _ := model.runSteps(newController(model.drawLatencies(0)), 12)
	require.GreaterOrEqual(t, meanRate, float64(floorRate))
}

func TestControllerIsUnlimitedOnlyWithoutClients(t *testing.T) {
	c := newController(latencies{})
	require.True(t, math.IsInf(c.getRate(1), 1))
	c.step(newQueueModel(floorRate).drawLatencies(0), 1e9, 1)
	require.EqualValues(t, floorRate, c.getRate(1))
	for range idleSteps {
		c.step(latencies{}, floorRate, 1)
	}
	require.True(t, math.IsInf(c.getRate(1), 1))
}

func TestLatenciesRoundTrip(t *testing.T) {
	expected, actual := newQueueModel(1).drawLatencies(0), latencies{}
	reader := codec.NewReader(expected.appendTo(nil))
	actual.addEncoded(reader)
	require.NoError(t, reader.Finish())
	require.Equal(t, expected, actual)
}
