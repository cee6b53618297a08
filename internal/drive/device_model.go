package drive

import (
	"cmp"
	"time"
)

const (
	// A hard disk hardly ever serves a direct read or a sync within fastLatency, or faster than fastBytesPerSecond:
	// half a rotation takes 4 ms, and the fastest platters deliver 300 MB/s.
	fastLatency        = 2 * time.Millisecond
	fastBytesPerSecond = 400e6
	// The kind changes when the moving share of slower operations crosses one of these values. A mean would
	// not do: a volume at its rate limit stalls a few operations for long, and serves the others at once.
	minHardDiskSlowShare = 0.85
	maxSSDSlowShare      = 0.6
	// With these, a hard disk is recognized after 16 operations.
	initialSlowShare = maxSSDSlowShare
	classifierWeight = 1.0 / 16
	// initialOperationCount allows for a few fast ones among those.
	initialOperationCount = 32
	maxReadAheadBytes     = 4 << 20

	// seekTime and initialBytesPerSecond describe a common 7,200 rpm disk.
	seekTime              = 7 * time.Millisecond
	initialBytesPerSecond = 150e6
	minBytesPerSecond     = 40e6
	// A sync that takes maxSyncBacklog longer than the fastest ones has waited for cached writes.
	maxSyncBacklog = 25 * time.Millisecond
	// minCalibrationBytes of writes must precede a sync for its duration to say anything about their rate.
	minCalibrationBytes = 4 << 20
	// rateIncrease is the probe for a higher rate after each sync that found no backlog.
	rateIncrease = 1.02
	// drainTime is how long reads pause for a cache that was not empty: a seek and 3 MB.
	drainTime = 4 * seekTime
	// maxDrainCount bounds what those pauses cost a disk whose reads are slow for another reason.
	maxDrainCount = 3
	// A sample of the read rate is readSampleBytes of consecutive reads, which outweigh the disk's read-ahead.
	readSampleBytes = 2 * maxReadAheadBytes
	// The read rate follows its samples by these factors, and so settles at their upper quartile.
	readRateIncrease = 1.015
	readRateDecrease = 0.995
)

// deviceModel is what a Scheduler has measured about its drive. The kernel's "rotational"
// flag is no substitute: virtual and network disks report either value.
//
// A hard disk acknowledges writes from its cache, and a later flush then blocks reads for up to half a
// second. The model estimates when the cache will be empty, so that background writes keep it nearly so.
type deviceModel struct {
	isHardDisk       bool
	operationCount   int64 // of those classified
	slowShare        float64
	lastEndTime      time.Time // of a measured operation
	lastReadFile     File
	lastReadEnd      int64
	fastBytes        int // of the latest consecutive reads that were too fast for a platter
	hasUnsyncedWrite bool

	// readBytesPerSecond is zero until the first sample. The current one has sampleBytes since sampleTime.
	readBytesPerSecond float64
	sampleBytes        int
	sampleTime         time.Time

	bytesPerSecond float64 // of writes
	cacheEmptyTime time.Time
	// drainCount is how often reads may still pause for the last background write.
	drainCount    int
	unsyncedBytes int64
	baseSyncTime  time.Duration // follows the shortest syncs
}

func newDeviceModel() deviceModel {
	return deviceModel{slowShare: initialSlowShare, bytesPerSecond: initialBytesPerSecond, baseSyncTime: 3 * seekTime}
}

func getTransferTime(byteCount int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
}

// classifyOperation takes an operation that has just ended. Its time in a queue behind others does not count.
func (m *deviceModel) classifyOperation(duration time.Duration, byteCount int) {
	now := time.Now()
	serviceTime := min(duration, now.Sub(m.lastEndTime))
	limit := max(fastLatency, getTransferTime(int64(byteCount), fastBytesPerSecond))
	m.slowShare *= 1 - classifierWeight
	if serviceTime > limit {
		m.slowShare += classifierWeight
	}
	m.isHardDisk = m.slowShare > minHardDiskSlowShare || m.isHardDisk && m.slowShare > maxSSDSlowShare
	m.lastEndTime = now
	m.operationCount++
}

// recordRead does not classify a read that continues the last one, which a hard disk may have read ahead.
// But no hard disk reads maxReadAheadBytes ahead.
func (m *deviceModel) recordRead(file File, offset int64, byteCount int, duration time.Duration) {
	isSequential := file == m.lastReadFile && offset == m.lastReadEnd
	isConsecutive := isSequential && time.Since(m.lastEndTime) < duration+seekTime
	m.sampleReadRate(byteCount, isConsecutive)
	if isConsecutive && m.drainCount > 0 {
		m.checkCache(byteCount, duration)
	}
	switch {
	case !isSequential:
		m.classifyOperation(duration, byteCount)
		m.fastBytes = 0
	case time.Since(m.lastEndTime) > getTransferTime(int64(byteCount), fastBytesPerSecond):
		m.fastBytes = 0
	case m.fastBytes >= maxReadAheadBytes:
		m.classifyOperation(duration, byteCount)
	default:
		m.fastBytes += byteCount
	}
	m.lastReadFile, m.lastReadEnd, m.lastEndTime = file, offset+int64(byteCount), time.Now()
}

// checkCache takes a consecutive read. If that took two seeks, the disk has left for a cached write and returned.
// It would do that between any two reads until its cache is empty, so background reads pause.
func (m *deviceModel) checkCache(byteCount int, duration time.Duration) {
	if duration > getTransferTime(int64(byteCount), m.bytesPerSecond)+3*seekTime/2 {
		m.cacheEmptyTime, m.drainCount = time.Now().Add(drainTime), m.drainCount-1
	} else {
		m.drainCount = 0
	}
}

// sampleReadRate takes a read that has just ended. isConsecutive means that it followed the last one without a seek or a pause.
func (m *deviceModel) sampleReadRate(byteCount int, isConsecutive bool) {
	if m.sampleBytes += byteCount; isConsecutive && m.sampleBytes < readSampleBytes {
		return
	}
	switch rate := float64(m.sampleBytes) / time.Since(m.sampleTime).Seconds(); {
	case !isConsecutive:
	case m.readBytesPerSecond == 0:
		m.readBytesPerSecond = min(max(rate, initialBytesPerSecond), fastBytesPerSecond)
	case rate > m.readBytesPerSecond:
		m.readBytesPerSecond = min(m.readBytesPerSecond*readRateIncrease, rate, fastBytesPerSecond)
	default:
		m.readBytesPerSecond = max(m.readBytesPerSecond*readRateDecrease, rate)
	}
	m.sampleBytes, m.sampleTime = 0, time.Now()
}

// recordSync ignores a sync that had nothing to write, which is fast on any device.
func (m *deviceModel) recordSync(duration time.Duration) {
	if m.hasUnsyncedWrite {
		m.hasUnsyncedWrite = false
		m.classifyOperation(duration, 0)
		m.calibrateWrites(duration)
	}
}

// addCachedWrite records a background write that begins now.
func (m *deviceModel) addCachedWrite(byteCount int, needsSeek bool) {
	if now := time.Now(); m.cacheEmptyTime.Before(now) {
		m.cacheEmptyTime = now
	}
	if needsSeek {
		m.cacheEmptyTime = m.cacheEmptyTime.Add(seekTime)
	}
	m.cacheEmptyTime = m.cacheEmptyTime.Add(getTransferTime(int64(byteCount), m.bytesPerSecond))
	m.unsyncedBytes, m.drainCount = m.unsyncedBytes+int64(byteCount), maxDrainCount
}

// postponeCachedWrites records that clients had the disk for duration from startTime.
func (m *deviceModel) postponeCachedWrites(startTime time.Time, duration time.Duration) {
	if m.cacheEmptyTime.After(startTime) {
		m.cacheEmptyTime = m.cacheEmptyTime.Add(duration)
	}
}

// calibrateWrites corrects the write rate by how long a sync, which has just ended, waited for the cache.
func (m *deviceModel) calibrateWrites(syncTime time.Duration) {
	m.baseSyncTime += min((syncTime-m.baseSyncTime)/2, m.baseSyncTime/64)
	if m.unsyncedBytes >= minCalibrationBytes {
		expected, backlog := getTransferTime(m.unsyncedBytes, m.bytesPerSecond), syncTime-m.baseSyncTime
		factor := rateIncrease
		if backlog > maxSyncBacklog {
			// Half of the correction, within a tenth, because clients may have caused the delay.
			factor = max(float64(expected)/float64(expected+backlog/2), 0.9)
		}
		// Reads empty the cache too, and so hide an estimate that is too high from the syncs. No platter writes faster than it reads.
		m.bytesPerSecond = max(min(m.bytesPerSecond*factor, cmp.Or(m.readBytesPerSecond, fastBytesPerSecond)), minBytesPerSecond)
	}
	m.unsyncedBytes, m.cacheEmptyTime, m.drainCount = 0, time.Time{}, 0
}
