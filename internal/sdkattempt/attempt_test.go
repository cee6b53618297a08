package sdkattempt

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/codec"
)

func parseHeaders(method, target, id, description string) Attempt {
	request := httptest.NewRequest(method, target, nil)
	request.Header.Set("amz-sdk-invocation-id", id)
	request.Header.Set("amz-sdk-request", description)
	return ParseRequest(request, "", time.Unix(1000, 0))
}

func TestParseRequestReadsTheNumberAsSDKsSendIt(t *testing.T) {
	for description, expected := range map[string]uint16{
		"attempt=1":                              1, // botocore
		"ttl=20270109T120000Z; attempt=2; max=5": 2, // botocore
		"attempt=3; max=3; ttl=20270109T120000Z": 3, // Go
		"attempt=10; max=10":                     10,
		"attempt=2;max=4":                        2,
		"":                                       0,
		"max=3":                                  0,
		"attempt=0":                              0,
		"attempt=-1":                             0,
		"attempt=two":                            0,
		"attempt=65536":                          0,
	} {
		require.Equal(t, expected, parseHeaders(http.MethodPut, "/videos/key", "id", description).Number, description)
	}
	require.Zero(t, parseHeaders(http.MethodPut, "/videos/key", "", "attempt=2"))
}

func TestRetrySupersedesOnlyEarlierAttemptsOfItsCall(t *testing.T) {
	const target = "/videos/key?partNumber=1"
	retry, first := parseHeaders(http.MethodPut, target, "id", "attempt=2"), parseHeaders(http.MethodPut, target, "id", "attempt=1")
	require.ErrorIs(t, first.CheckAgainst(retry), ErrSuperseded)
	correctedClock, reusedID := first, first
	correctedClock.SigningTime, reusedID.SigningTime = retry.SigningTime+30*60, retry.SigningTime+30*60+1
	require.ErrorIs(t, correctedClock.CheckAgainst(retry), ErrSuperseded)
	for name, other := range map[string]Attempt{
		"the same attempt": retry,
		"a later attempt":  parseHeaders(http.MethodPut, target, "id", "attempt=3"),
		"another ID":       parseHeaders(http.MethodPut, target, "other", "attempt=1"),
		"another method":   parseHeaders(http.MethodDelete, target, "id", "attempt=1"),
		"another key":      parseHeaders(http.MethodPut, "/videos/other?partNumber=1", "id", "attempt=1"),
		"another part":     parseHeaders(http.MethodPut, "/videos/key?partNumber=2", "id", "attempt=1"),
		"a reused ID":      reusedID,
	} {
		require.NoError(t, other.CheckAgainst(retry), name)
	}
}

func TestRetryIsForgottenOnlyAfterItsEarlierAttemptsAreTooOld(t *testing.T) {
	retry := Attempt{Number: 2, SigningTime: 1000}
	latest, purgeTime := Attempt{Number: 1, SigningTime: retry.GetHorizon()}, time.Unix(1001, 0).Add(25*time.Hour)
	require.False(t, retry.MayBeForgotten(purgeTime.Add(-time.Second)))
	require.True(t, retry.MayBeForgotten(purgeTime))
	require.ErrorIs(t, latest.CheckAge(purgeTime.Add(-maxLeaderClockDifference)), ErrTooOld)
	require.NoError(t, retry.CheckAge(time.Unix(1000, 0).Add(MaxAge)))
}

func FuzzAttempt(f *testing.F) {
	f.Add("id", "ttl=20270109T120000Z; attempt=2; max=5")
	f.Add("\x02aaaaaaaaaaaaaaaa\x01", "attempt=65535")
	f.Fuzz(func(t *testing.T, id, description string) {
		for _, attempt := range []Attempt{parseHeaders(http.MethodPut, "/videos/key", id, description), ReadAttempt(codec.NewReader([]byte(id)))} {
			r := codec.NewReader(attempt.AppendTo(nil))
			require.Equal(t, attempt, ReadAttempt(r))
			require.NoError(t, r.Finish())
		}
	})
}
