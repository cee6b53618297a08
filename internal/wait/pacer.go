package wait

import "time"

const (
	// Pacing starts when batches hold minPacedBatchSize requests on average and
	// reaches its full interval at fullyPacedBatchSize. A sequential client is never delayed.
	minPacedBatchSize   = 1.5
	fullyPacedBatchSize = 5
	// The full interval is roundsPerInterval uncontended rounds, and at most maxPacingInterval.
	roundsPerInterval = 4
	maxPacingInterval = 15 * time.Millisecond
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
	lastTime      time.Time
	meanBatchSize float64
	meanFill      float64       // 0 for batches up to mediumBatchSize, and 1 from largeBatchSize
	baseRound     time.Duration // follows the shortest rounds
	meanRound     time.Duration
}

// RecordBatch records the start of a batch.
func (p *Pacer) RecordBatch(now time.Time, requestCount int) {
	p.lastTime = now
	p.meanBatchSize += (float64(min(requestCount, 2*fullyPacedBatchSize)) - p.meanBatchSize) / 8
	fill := float64(requestCount-mediumBatchSize) / (largeBatchSize - mediumBatchSize)
	p.meanFill += (min(max(fill, 0), 1) - p.meanFill) / 8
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
func (p *Pacer) IsLoaded() bool { return p.meanBatchSize >= fullyPacedBatchSize }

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
	load := (p.meanBatchSize - minPacedBatchSize) / (fullyPacedBatchSize - minPacedBatchSize)
	return p.lastTime.Add(time.Duration(float64(fullInterval) * min(max(load, 0), 1)))
}
