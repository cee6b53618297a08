// Package display turns the admin API's answers into the texts and tables that operators read.
// The CLI and the console both show its results unchanged, so their figures and wording agree.
// In its sentences, commands are between backticks.
package display

import (
	"fmt"
	"math"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/poolstore/poolstore/internal/control"
)

// FormatBytes returns a size in binary units.
func FormatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(byteCount, 0))) }

// FormatPercent returns part as a percentage of whole, or "-" if whole is not positive.
func FormatPercent(part, whole int64) string {
	if whole <= 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(whole))
}

// FormatProgress rounds a fraction down, so that only a finished job shows 100%.
func FormatProgress(fraction float64) string {
	return fmt.Sprintf("%.1f%%", math.Floor(1000*fraction)/10)
}

// FormatSeconds returns a duration with a precision that suits its length.
func FormatSeconds(seconds float64) string {
	duration := time.Duration(seconds * float64(time.Second))
	switch {
	case duration < 10*time.Second:
		return fmt.Sprintf("%.1fs", seconds)
	case duration >= 48*time.Hour:
		return fmt.Sprintf("%.1f days", duration.Hours()/24)
	}
	return duration.Round(time.Second).String()
}

// FormatTime returns a time in UTC.
func FormatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }

// FormatStatistic marks a figure that is not current.
func FormatStatistic(text string, age control.Age) string {
	switch {
	case age.AgeSeconds == nil:
		return "unknown"
	case *age.AgeSeconds > 0:
		return fmt.Sprintf("%s (%s ago)", text, FormatSeconds(*age.AgeSeconds))
	}
	return text
}
