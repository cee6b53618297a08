package controlstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/settings"
)

func TestLateBucketChangeIsRefusedAfterTheLaterOneHasLeftTheHistory(t *testing.T) {
	newAttempt := func(call int, number uint16) sdkattempt.Attempt {
		return sdkattempt.Attempt{Call: sdkattempt.CallID{byte(call), byte(call >> 8)}, Number: number, SigningTime: int64(call) * 3600}
	}
	s, now := &State{}, time.Unix((maxOperations+1)*3600, 0)
	for call := 1; call <= maxOperations+1; call++ {
		s.recordOperation(Operation{
			ID: fmt.Sprint(call), Kind: KindBucketCreate, Subject: fmt.Sprint("bucket-", call), BaseRevision: uint64(call), Attempt: newAttempt(call, 2),
			Time: now,
		})
	}
	require.Len(t, s.BucketRetries.Attempts, maxOperations)
	checkOrder := func(name string, checkedRevision uint64, attempt sdkattempt.Attempt) error {
		return s.CheckBucketChangeOrder(&LeaderRequest{Request: Request{Name: name}, CheckedRevision: checkedRevision, Attempt: attempt}, now)
	}
	require.ErrorIs(t, checkOrder("bucket-1", 1, sdkattempt.Attempt{}), settings.ErrBucketChanged)
	require.ErrorIs(t, checkOrder("bucket-1", 0, newAttempt(1, 1)), sdkattempt.ErrSuperseded)
	require.ErrorIs(t, checkOrder("bucket-5", 5, sdkattempt.Attempt{}), settings.ErrBucketChanged)
	require.NoError(t, checkOrder("bucket-5", 6, newAttempt(5, 3)))

	// With a Write, the dropped retry blocks no other call. The leader's history gets a time that covers it.
	other := LeaderRequest{Request: Request{Name: "other"}, Attempt: sdkattempt.Attempt{Number: 1, SigningTime: 3600}, Write: sdkattempt.Write{Client: 1}}
	require.NoError(t, s.CheckBucketChangeOrder(&other, now))
	require.Equal(t, now, s.GetBucketChangeTime("bucket-1"))
}

func TestRetryFromAWrongClockBlocksNoBucketChange(t *testing.T) {
	now := time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	nextYear := now.AddDate(1, 0, 0)
	for _, leaderTime := range []time.Time{now, nextYear} {
		var retries BucketRetries
		for call := range maxOperations + 1 {
			retries.recordAttempt(sdkattempt.Attempt{Call: sdkattempt.CallID{byte(call), byte(call >> 8), 1}, Number: 2, SigningTime: nextYear.Unix()}, leaderTime)
		}
		require.NoError(t, retries.checkAttempt(sdkattempt.Attempt{Number: 1, SigningTime: now.Unix()}, false, now))
	}
}
