package clustermap_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestParseWindow(t *testing.T) {
	for text, expected := range map[string]string{
		" Always\r\n": "always", "22:00-06:00": "22:00-06:00 UTC", "1:30 - 5:00 utc": "01:30-05:00 UTC",
		"18:00-24:00": "18:00-00:00 UTC", "00:00-00:01": "00:00-00:01 UTC",
	} {
		window, err := clustermap.ParseWindow(text)
		require.NoError(t, err, text)
		require.NoError(t, window.Validate(), text)
		require.Equal(t, expected, window.String())
	}
	for _, text := range []string{"", "22-6", "22:00", "25:00-01:00", "1:60-2:00", "22:00-06:00 CET", "8:00-08:00"} {
		_, err := clustermap.ParseWindow(text)
		require.ErrorContains(t, err, "use always", text)
	}
	require.Error(t, clustermap.Window{StartMinute: 1440}.Validate())
}

func TestWindowUsesUTCAndSpansMidnight(t *testing.T) {
	night := clustermap.Window{StartMinute: 22 * 60, EndMinute: 6 * 60}
	day := clustermap.Window{StartMinute: night.EndMinute, EndMinute: night.StartMinute}
	for text, isNight := range map[string]bool{
		"21:59:59Z": false, "22:00:00Z": true, "00:00:00Z": true, "05:59:59Z": true, "06:00:00Z": false,
		"23:00:00+09:00": false, "18:00:00-05:00": true,
	} {
		instant, err := time.Parse(time.RFC3339, "2027-01-08T"+text)
		require.NoError(t, err)
		require.Equal(t, isNight, night.Contains(instant), text)
		require.Equal(t, !isNight, day.Contains(instant), text)
		require.True(t, clustermap.Window{}.Contains(instant), text)
	}
}
