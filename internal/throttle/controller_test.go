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

// drawBaseline covers as many steps as a node's baseline does.
func (m *queueModel) drawBaseline() latencies {
	baseline := latencies{}
	for range baselineWindowCount * baselineWindow / stepInterval {
		baseline.add(m.drawLatencies(0))
	}
	return baseline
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
		meanRate, p99Ratio := model.runSteps(newController(model.drawBaseline()), 120)
		require.LessOrEqual(t, p99Ratio, 1.25)
		require.Greater(t, meanRate, 0.08*spareRate) // the limit is reached at 0.2
	}
}

func TestControllerAdoptsANewBaselineWhenClientsChange(t *testing.T) {
	model := newQueueModel(200 * floorRate)
	c := newController(model.drawBaseline())
	model.meanLatency *= 3
	model.runSteps(c, 80)
	meanRate, p99Ratio := model.runSteps(c, 60)
	require.LessOrEqual(t, p99Ratio, 1.25)
	require.Greater(t, meanRate, 0.08*model.spareRate)
}

func TestControllerSoonLeavesTheFloorWhenLatencyDoesNotDependOnIt(t *testing.T) {
	model := newQueueModel(200 * floorRate)
	c := newController(model.drawBaseline())
	model.meanLatency, model.sourceCount = 2*model.meanLatency, 4
	model.runSteps(c, 32)
	meanRate, p99Ratio := model.runSteps(c, 28)
	require.LessOrEqual(t, p99Ratio, 1.25)
	require.Greater(t, meanRate, 0.08*model.spareRate)
}

func TestControllerNeverStarvesTheWalk(t *testing.T) {
	model := newQueueModel(floorRate)
	meanRate, _ := model.runSteps(newController(model.drawBaseline()), 12)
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

// drawSparse returns count requests with a heavy tail, as bodies of all sizes give.
func drawSparse(random *rand.Rand, operation string, count int, slowdown float64) latencies {
	drawn := latencies{}
	for range count {
		drawn.getHistogram(operation)[getBucketIndex(time.Duration(slowdown*5e6*math.Exp(random.NormFloat64())))]++
	}
	return drawn
}

func TestNoiseAndSlowDrivesDoNotLimitALightlyLoadedCluster(t *testing.T) {
	const capacity, stepCount = 1e9, 400
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 1))
		baseline := drawSparse(random, "PutObject", 3000, 1)
		baseline.add(drawSparse(random, "GetObject", 1500, 1))
		c, meanRate := newController(baseline), 0.0
		for range stepCount {
			rate := min(c.getRate(1), capacity)
			recent := drawSparse(random, "PutObject", 100, 1)
			recent.add(drawSparse(random, "GetObject", 50, 2))
			c.step(recent, rate, 1)
			meanRate += rate / stepCount
		}
		require.Greater(t, meanRate, 0.9*capacity, "seed %d", seed)
	}
}

func TestFewClientsAreProtectedFromABusyCPU(t *testing.T) {
	const capacity = 1e9
	random := rand.New(rand.NewPCG(1, 1))
	c := newController(drawSparse(random, "PutObject", 4500, 1))
	for range 60 {
		rate := min(c.getRate(1), capacity)
		c.step(drawSparse(random, "PutObject", 150, 1/(1.1-rate/capacity)), rate, 1)
	}
	require.InDelta(t, 0.3*capacity, c.getRate(1), 0.2*capacity)
}

func TestOneRequestASecondCountsAsAClient(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	c := newController(drawSparse(random, "PutObject", 15, 1))
	for step := range 2 * calibrationIntervalSteps {
		require.True(t, c.hasClients())
		require.True(t, math.IsInf(c.getRate(1), 1))
		c.step(drawSparse(random, "PutObject", 2*(step%4/3), 1), 1e9, 1)
	}
	for range 20 {
		c.step(latencies{}, 1e9, 1)
	}
	require.False(t, c.hasClients())
}

func TestLoadThatHasEndedDoesNotLimitTheStart(t *testing.T) {
	baseline := newQueueModel(floorRate).drawBaseline()
	require.EqualValues(t, 4*floorRate, newControllerAfterIdleTime(baseline, 0).getRate(1))
	require.False(t, newControllerAfterIdleTime(baseline, time.Second).hasClients())
}

func TestRoundTripToTheSourcesDoesNotHoldABusyClusterAtTheFloor(t *testing.T) {
	model := newQueueModel(1000 * floorRate)
	baseline := model.drawBaseline()
	baseline["DeleteObject"] = model.drawBaseline()["PutObject"]
	c := newController(baseline)
	for range 35 {
		rate := c.getRate(1)
		recent := model.drawLatencies(rate)
		recent.add(drawSparse(model.random, "DeleteObject", 5000, 2))
		c.step(recent, rate, 1)
	}
	require.Greater(t, c.getRate(1), 0.05*model.spareRate)
}
