package sdkattempt

import (
	"context"
	"encoding/hex"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
)

// Write is what a gateway knows about the sender and the timing of a client's write. The zero value stands for the cluster's own.
type Write struct {
	// Client is a hash of the principal and the client's address. It is not zero.
	Client uint64
	// Content is a hash of what the request's head says about its effect, and of its body. It is equal in a retry.
	Content uint64
	// RequestID is equal for the writes of one request.
	RequestID uint64
	// SigningTime is in Unix seconds, by the client's clock. It is zero unless the signature was made for this attempt.
	SigningTime int64
	// ArrivalTime is when the gateway read the request's head, by the clock of the node that holds the value.
	ArrivalTime time.Time
	// Pause is how long a request without a SigningTime may have waited for a paused gateway before ArrivalTime.
	Pause time.Duration
	// Delay is how long before ArrivalTime a request with a SigningTime may have been sent, by ClockOffsets.
	Delay time.Duration
	// BodyWait is how long the body has stalled, or the gateway was paused or cut off after ArrivalTime.
	BodyWait time.Duration
	// The gateway has tried in vain to reach a leader from SearchStart until SearchEnd. Both count from ArrivalTime.
	SearchStart, SearchEnd time.Duration
	// ReadWait is the part of the write's age in which its client was sending the body, by BodyMeter.
	ReadWait time.Duration
}

// IsZero reports whether no client has sent the write.
func (w *Write) IsZero() bool { return w.Client == 0 }

// BodyMeter tells a body that keeps arriving, and so has a client that is still sending it, from one that has stalled.
// A time in which the gateway does not read is a wait in the cluster, unless more bytes follow it than a socket can have buffered.
type BodyMeter struct {
	lag        time.Duration // behind minBodyRate, without credit for earlier bytes
	byteCount  int64
	clientWait time.Duration
	lastEnd    time.Duration // of the last read, from ArrivalTime
	// maxBackoff is how long the sender's TCP may stay silent because the gateway has not read. Its timers double meanwhile.
	maxBackoff time.Duration
	// clusterWaits has the total wait in the cluster before each of the last mebibytes, and excusedWait that before the one preceding them.
	clusterWaits [maxBufferedMebibytes]time.Duration
	excusedWait  time.Duration
}

// RecordRead adds to w a read of its body that has begun at startTime, waited for duration, and returned byteCount bytes.
func (m *BodyMeter) RecordRead(w *Write, startTime time.Time, duration time.Duration, byteCount int) {
	start, backoff := startTime.Sub(w.ArrivalTime), time.Duration(0)
	if m.maxBackoff = max(m.maxBackoff, start-m.lastEnd); duration >= minBodyStall && m.byteCount >= minReceiveWindow {
		backoff = min(duration, m.maxBackoff)
	}
	m.lastEnd, m.maxBackoff = start+duration, max(0, m.maxBackoff-duration)
	m.clientWait += duration - backoff

	if m.lag += duration - backoff; m.lag >= minBodyStall {
		w.BodyWait = max(w.BodyWait, m.lag)
	}
	m.lag = max(0, m.lag-time.Duration(byteCount)*(time.Second/minBodyRate))

	mebibyte := m.byteCount >> 20
	for m.byteCount += int64(byteCount); mebibyte < m.byteCount>>20; mebibyte++ {
		oldest := &m.clusterWaits[mebibyte%maxBufferedMebibytes]
		m.excusedWait, *oldest = *oldest, m.lastEnd-m.clientWait
	}
	w.ReadWait = m.clientWait + m.excusedWait
}

// AddOutage records that the gateway was paused or cut off after ArrivalTime, which may have been a part of its wait for the body.
func (w *Write) AddOutage(duration time.Duration) { w.BodyWait = max(w.BodyWait, duration) }

// AppendTo appends the encoding of w: is-set [client(8) content(8) request-id(8) signing-time elapsed pause delay body-wait search-start search-end read-wait].
// elapsed is the time from w.ArrivalTime to now, so the clocks of two nodes are never compared.
func (w *Write) AppendTo(dst []byte, now time.Time) []byte {
	if dst = codec.AppendBool(dst, !w.IsZero()); w.IsZero() {
		return dst
	}
	dst = codec.AppendUint64(codec.AppendUint64(codec.AppendUint64(dst, w.Client), w.Content), w.RequestID)
	dst = codec.AppendVarint(dst, w.SigningTime)
	for _, duration := range [...]time.Duration{now.Sub(w.ArrivalTime), w.Pause, w.Delay, w.BodyWait, w.SearchStart, w.SearchEnd, w.ReadWait} {
		dst = codec.AppendVarint(dst, int64(duration))
	}
	return dst
}

// ReadWrite reads what Write.AppendTo wrote, at the time now of the reader's clock.
func ReadWrite(r *codec.Reader, now time.Time) Write {
	if !r.Bool() {
		return Write{}
	}
	readDuration := func() time.Duration { return time.Duration(r.Varint()) }
	return Write{
		r.Uint64(), r.Uint64(), r.Uint64(), r.Varint(), now.Add(-readDuration()),
		readDuration(), readDuration(), readDuration(), readDuration(), readDuration(), readDuration(),
	}
}

// MarshalText returns the encoding of w in hexadecimal. Call it for each transmission.
func (w Write) MarshalText() ([]byte, error) {
	return hex.AppendEncode(nil, w.AppendTo(nil, time.Now())), nil
}

// UnmarshalText reads what MarshalText returned.
func (w *Write) UnmarshalText(text []byte) error {
	encoded, err := hex.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	r := codec.NewReader(encoded)
	*w = ReadWrite(r, time.Now())
	return r.Finish()
}

type writeKey struct{}

// WithWrite returns a context whose writes are described by write.
func WithWrite(ctx context.Context, write *Write) context.Context {
	return context.WithValue(ctx, writeKey{}, write)
}

// GetWrite returns the write of WithWrite, or the zero value.
func GetWrite(ctx context.Context) Write {
	if write, isSet := ctx.Value(writeKey{}).(*Write); isSet {
		return *write
	}
	return Write{}
}
