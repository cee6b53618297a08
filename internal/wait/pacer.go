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
)

// Pacer spaces batches apart under load, so that each amortizes more packets, fsyncs
// and wake-ups. The duration of an uncontended round stands for their cost, which
// differs tenfold between networks. The zero value is ready.
type Pacer struct {
	lastTime      time.Time
	meanBatchSize float64
	baseRound     time.Duration // follows the shortest rounds
	meanRound     time.Duration
}

// RecordBatch records the start of a batch.
func (p *Pacer) RecordBatch(now time.Time, requestCount int) {
	p.lastTime = now
	p.meanBatchSize += (float64(min(requestCount, 2*fullyPacedBatchSize)) - p.meanBatchSize) / 8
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

// GetNextTime returns the earliest time for the next batch. The full interval is at least minFullInterval.
func (p *Pacer) GetNextTime(minFullInterval time.Duration) time.Time {
	fullInterval := max(minFullInterval, min(roundsPerInterval*p.baseRound, maxPacingInterval))
	load := (p.meanBatchSize - minPacedBatchSize) / (fullyPacedBatchSize - minPacedBatchSize)
	return p.lastTime.Add(time.Duration(float64(fullInterval) * min(max(load, 0), 1)))
}
