package wait

import "time"

const (
	// Pacing starts when batches hold minPacedBatchSize requests on average and
	// reaches its full interval at fullyPacedBatchSize. A sequential client is never delayed.
	minPacedBatchSize   = 1.5
	fullyPacedBatchSize = 5
	// A few clients that each wait for their reply are limited by latency, and cannot use the CPU time that
	// pacing saves. So pacing also needs minPacedClientCount requests in one round of the whole cluster.
	minPacedClientCount   = 16
	fullyPacedClientCount = 32
	// The full interval is roundsPerInterval uncontended rounds, and at most maxPacingInterval.
	// With 4 rounds, p99 was a quarter higher on machines with CPU time to spare, and with 1 on saturated ones.
	roundsPerInterval = 2
	maxPacingInterval = 15 * time.Millisecond
	// maxBusyInterval exceeds a round on a machine that is being paused.
	maxBusyInterval = 500 * time.Millisecond
	// Batches of largeBatchSize requests are largeBatchInterval apart on any network.
	// That interval starts to grow at mediumBatchSize, so it does not slow a few concurrent clients.
	mediumBatchSize    = 16
	largeBatchSize     = 32
	largeBatchInterval = 5 * time.Millisecond
)

// Pacer spaces batches apart under load, so that each amortizes more packets, fsyncs
// and wake-ups. The duration of an uncontended round stands for their cost, which
// differs tenfold between networks. The zero value is ready.
type Pacer struct {
	lastTime        time.Time
	share           float64 // see SetShare
	meanBatchSize   float64
	meanClientCount float64       // the batch size, scaled to the cluster
	meanFill        float64       // 0 for batches up to mediumBatchSize, and 1 from largeBatchSize
	baseRound       time.Duration // follows the shortest rounds
	meanRound       time.Duration
}

// SetShare sets the share of the cluster's requests that this pacer sees. Zero, the initial
// value, means that the cluster has many clients whatever the size of the batches.
func (p *Pacer) SetShare(share float64) { p.share = share }

// RecordBatch records the start of a batch.
func (p *Pacer) RecordBatch(now time.Time, requestCount int) {
	p.lastTime = now
	p.meanBatchSize += (float64(min(requestCount, 2*fullyPacedBatchSize)) - p.meanBatchSize) / 8
	clientCount := float64(2 * fullyPacedClientCount)
	if p.share > 0 {
		clientCount = min(clientCount, float64(requestCount)/p.share)
	}
	p.meanClientCount += (clientCount - p.meanClientCount) / 8
	fill := computeRamp(float64(requestCount), mediumBatchSize, largeBatchSize)
	p.meanFill += (fill - p.meanFill) / 8
}

// RecordRound records how long a batch took to be acknowledged.
func (p *Pacer) RecordRound(duration time.Duration) {
	if p.meanRound == 0 {
		p.baseRound, p.meanRound = duration, duration
	}
	p.meanRound += (min(duration, 4*p.meanRound) - p.meanRound) / 16
	p.baseRound += min((duration-p.baseRound)/2, p.baseRound/128)
}

// GetBaseRound returns the duration of an uncontended round, or zero before the first.
func (p *Pacer) GetBaseRound() time.Duration { return p.baseRound }

// GetHedgeDelay returns the time after which a round is unusually slow.
func (p *Pacer) GetHedgeDelay() time.Duration { return 2 * p.meanRound }

// GetLastTime returns the start of the last batch.
func (p *Pacer) GetLastTime() time.Time { return p.lastTime }

// IsLoaded reports whether batches are paced at the full interval.
func (p *Pacer) IsLoaded() bool { return p.getLoad() == 1 }

// IsBusy reports whether batches hold several requests, and the last one has just started.
func (p *Pacer) IsBusy(now time.Time) bool {
	return p.meanBatchSize >= minPacedBatchSize && now.Sub(p.lastTime) < maxBusyInterval
}

// getLoad returns the share of the full interval that applies.
func (p *Pacer) getLoad() float64 {
	return min(computeRamp(p.meanBatchSize, minPacedBatchSize, fullyPacedBatchSize),
		computeRamp(p.meanClientCount, minPacedClientCount, fullyPacedClientCount))
}

// computeRamp rises from 0 at low to 1 at high.
func computeRamp(value, low, high float64) float64 { return min(max((value-low)/(high-low), 0), 1) }

// GetLoadInterval returns the interval that the size of recent batches justifies. Many clients
// then wait at once, and the CPU time that fewer rounds save shortens their other delays.
func (p *Pacer) GetLoadInterval(now time.Time) time.Duration {
	if now.Sub(p.lastTime) > maxPacingInterval {
		return 0
	}
	return time.Duration(p.meanFill * float64(largeBatchInterval))
}

// GetNextTime returns the earliest time for the next batch. The full interval is at least minFullInterval.
func (p *Pacer) GetNextTime(minFullInterval time.Duration) time.Time {
	fullInterval := max(minFullInterval, min(roundsPerInterval*p.baseRound, maxPacingInterval))
	return p.lastTime.Add(time.Duration(float64(fullInterval) * p.getLoad()))
}
