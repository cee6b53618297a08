package sdkattempt

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/codec"
)

func TestHistoryAsksForTheStoredChangeOnceItHasDroppedAWrite(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	history := NewHistory(now)
	admit := func(subject uint64, signingTime time.Time, stored StoredChange) error {
		now = now.Add(100 * time.Microsecond)
		write := Write{Client: 1 << 63, SigningTime: signingTime.Unix(), ArrivalTime: now, Delay: now.Sub(signingTime)}
		return history.Admit(subject, &write, stored, now)
	}
	abandonedTime := now.Add(time.Second)
	now = now.Add(5 * time.Second)
	laterTime := now
	for subject := range uint64(2 * generationLength) {
		require.NoError(t, admit(subject, now, StoredChange{}))
	}
	require.NoError(t, admit(0xffffff, now, StoredChange{}))
	require.LessOrEqual(t, len(history.latest.current)+len(history.latest.previous), 2*generationLength)
	require.ErrorIs(t, admit(0, abandonedTime, StoredChange{}), ErrNeedsStoredChange)
	require.ErrorIs(t, admit(0, abandonedTime, StoredChange{ReadTime: laterTime}), ErrNeedsStoredChange)
	require.ErrorIs(t, admit(0, abandonedTime, StoredChange{ReadTime: now, Time: laterTime}), ErrOvertaken)
	require.NoError(t, admit(1, abandonedTime, StoredChange{ReadTime: now, Time: abandonedTime.Add(-time.Second)}))
}

func TestOnlyAWaitForTheBodyOrACutOffGatewayMakesAWriteLate(t *testing.T) {
	for name, test := range map[string]struct {
		write        Write
		takeoverTime time.Duration
		expected     error
	}{
		"full journals": {Write{SearchStart: 9 * time.Second, SearchEnd: 9 * time.Second}, -time.Hour, nil},
		"failed link":   {Write{SearchEnd: 2500 * time.Millisecond}, -time.Hour, nil},
		"cold start":    {Write{SearchEnd: 9 * time.Second}, 7 * time.Second, nil},
		"partition":     {Write{SearchEnd: 3500 * time.Millisecond}, -time.Hour, ErrOvertaken},
		"late body":     {Write{BodyWait: 1500 * time.Millisecond}, -time.Hour, ErrOvertaken},
	} {
		arrivalTime := time.Unix(1_800_000_000, 0)
		history, now := NewHistory(arrivalTime.Add(test.takeoverTime)), arrivalTime.Add(10*time.Second)
		require.NoError(t, history.Admit(0, &Write{Client: 1, RequestID: 2, SigningTime: now.Unix(), ArrivalTime: now}, StoredChange{}, now))
		test.write.Client, test.write.SigningTime, test.write.ArrivalTime = 1, arrivalTime.Unix(), arrivalTime
		require.ErrorIs(t, history.Admit(0, &test.write, StoredChange{}, now), test.expected, name)
	}
}

func TestEveryWaitThatOutlastsAClientsDefaultTimeoutMakesAWriteLate(t *testing.T) {
	arrivalTime := time.Unix(1_800_000_000, 0)
	for age, expected := range map[time.Duration]error{maxClusterWait: nil, 30 * time.Second: ErrOvertaken} {
		history, now := NewHistory(arrivalTime.Add(-time.Hour)), arrivalTime.Add(age)
		require.NoError(t, history.Admit(0, &Write{Client: 1, RequestID: 2, ArrivalTime: now}, StoredChange{}, now))
		require.ErrorIs(t, history.Admit(0, &Write{Client: 1, ArrivalTime: arrivalTime}, StoredChange{}, now), expected, age)
	}
}

func FuzzReadWrite(f *testing.F) {
	now := time.Unix(1_800_000_000, 0)
	f.Add((&Write{1, 2, 3, 4, now.Add(-time.Second), time.Minute, 5, 6, 7, 8, 9}).AppendTo(nil, now))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := codec.NewReader(data)
		if write := ReadWrite(r, now); r.Finish() == nil && !write.IsZero() {
			require.Equal(t, write, ReadWrite(codec.NewReader(write.AppendTo(nil, now)), now))
			_ = NewHistory(now).Admit(0, &write, StoredChange{}, now)
		}
	})
}

func BenchmarkAdmit(b *testing.B) {
	now := time.Now()
	history, write := NewHistory(now), &Write{Client: 1, SigningTime: now.Unix(), ArrivalTime: now}
	for subject := uint64(0); b.Loop(); subject += 0x9e3779b97f4a7c15 {
		_ = history.Admit(subject, write, StoredChange{}, now)
	}
}

func TestOnlyABodyThatStallsOrTricklesMakesAWriteLate(t *testing.T) {
	for name, test := range map[string]struct {
		gap                  time.Duration
		readBytes, readCount int
		expected             error
	}{
		"an hour on a slow link":   {time.Second, 20 << 10, 3600, nil},
		"repeated retransmissions": {2400 * time.Millisecond, 1 << 20, 100, nil},
		"stall":                    {3 * time.Second, 1 << 20, 1, ErrOvertaken},
		"trickle":                  {100 * time.Millisecond, 100, 30, ErrOvertaken},
	} {
		now := time.Unix(1_800_000_000, 0)
		history, write, meter := NewHistory(now.Add(-time.Hour)), &Write{Client: 1, ArrivalTime: now}, BodyMeter{}
		for range test.readCount {
			meter.RecordRead(write, now, test.gap, test.readBytes)
			now = now.Add(test.gap)
		}
		require.NoError(t, history.Admit(0, &Write{Client: 1, RequestID: 2, ArrivalTime: now}, StoredChange{}, now))
		require.ErrorIs(t, history.Admit(0, write, StoredChange{}, now), test.expected, name)
	}
}

func TestGatewayThatStopsReadingMakesAWriteLateOnlyIfItsClientMayHaveLeft(t *testing.T) {
	const second = time.Second
	type read struct {
		stop, wait time.Duration // before and in the read
		byteCount  int
	}
	for name, test := range map[string]struct {
		reads    []read
		expected error
	}{
		"an hour on slow disks":       {slices.Repeat([]read{{2 * second, 0, 1 << 20}}, 1800), nil},
		"long stops before more data": {slices.Repeat([]read{{20 * second, 0, 16 << 20}}, 3), nil},
		"backoff after a stop":        {[]read{{4 * second, 0, 1 << 20}, {0, 5 * second, 1 << 20}}, nil},
		"stops before buffered data":  {[]read{{0, 0, 30 << 20}, {15 * second, 0, 3 << 20}, {15 * second, 0, 3 << 20}}, ErrOvertaken},
		"stop and backoff of 30 s":    {[]read{{15 * second, 0, 1 << 20}, {0, 15 * second, 1 << 20}}, ErrOvertaken},
		"stall beyond a backoff":      {[]read{{4 * second, 0, 1 << 20}, {0, 7 * second, 1 << 20}}, ErrOvertaken},
		"stall with an open window":   {[]read{{4 * second, 0, 1 << 10}, {0, 3 * second, 1 << 20}}, ErrOvertaken},
		"second stall":                {[]read{{4 * second, 0, 1 << 20}, {0, 4 * second, 1 << 20}, {0, 3 * second, 1 << 20}}, ErrOvertaken},
	} {
		now := time.Unix(1_800_000_000, 0)
		history, write, meter := NewHistory(now.Add(-time.Hour)), &Write{Client: 1, ArrivalTime: now}, BodyMeter{}
		for _, next := range test.reads {
			meter.RecordRead(write, now.Add(next.stop), next.wait, next.byteCount)
			now = now.Add(next.stop + next.wait)
		}
		require.NoError(t, history.Admit(0, &Write{Client: 1, RequestID: 2, ArrivalTime: now}, StoredChange{}, now))
		require.ErrorIs(t, history.Admit(0, write, StoredChange{}, now), test.expected, name)
	}
}
