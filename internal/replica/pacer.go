package replica

import "time"

// Pacing starts when batches hold minPacedBatchSize requests on average and
// reaches its full interval at fullyPacedBatchSize. A sequential client is never delayed.
const (
	minPacedBatchSize   = 1.5
	fullyPacedBatchSize = 10
)

// pacer spaces batches apart under load, so that each amortizes more wake-ups.
type pacer struct {
	lastTime      time.Time
	meanBatchSize float64
}

func (p *pacer) recordBatch(now time.Time, requestCount int) {
	p.lastTime = now
	p.meanBatchSize += (float64(min(requestCount, 2*fullyPacedBatchSize)) - p.meanBatchSize) / 8
}

// getNextTime returns the earliest time for the next batch.
func (p *pacer) getNextTime(maxInterval time.Duration) time.Time {
	load := (p.meanBatchSize - minPacedBatchSize) / (fullyPacedBatchSize - minPacedBatchSize)
	return p.lastTime.Add(time.Duration(float64(maxInterval) * min(max(load, 0), 1)))
}
