package clustermap

import (
	"fmt"
	"strings"
	"time"
)

const minutesPerDay = 24 * 60

// Window is the part of each day in which runs move data, in minutes after midnight UTC.
// It includes StartMinute, excludes EndMinute, and may span midnight. The zero value is the whole day.
type Window struct {
	StartMinute int `json:"start_minute"`
	EndMinute   int `json:"end_minute"`
}

// ParseWindow parses "always" or HH:MM-HH:MM, which "UTC" may follow, in any letter case.
func ParseWindow(text string) (Window, error) {
	normalized := strings.ToLower(strings.TrimSpace(text))
	if normalized == "always" {
		return Window{}, nil
	}
	startText, endText, _ := strings.Cut(strings.TrimSuffix(normalized, "utc"), "-")
	startMinute, startErr := parseMinuteOfDay(startText)
	endMinute, endErr := parseMinuteOfDay(endText)
	switch {
	case startErr != nil || endErr != nil:
		return Window{}, fmt.Errorf("window %q is invalid: use always, or two times in UTC such as 22:00-06:00", text)
	case startMinute == endMinute:
		return Window{}, fmt.Errorf("window %q starts and ends at the same time: use always for the whole day, "+
			"or `poolstore migration pause` for none of it", text)
	}
	return Window{startMinute, endMinute}, nil
}

func parseMinuteOfDay(text string) (int, error) {
	if text = strings.TrimSpace(text); text == "24:00" {
		return 0, nil
	}
	parsed, err := time.Parse("15:04", text)
	return getMinuteOfDay(parsed), err
}

func getMinuteOfDay(instant time.Time) int { return 60*instant.UTC().Hour() + instant.UTC().Minute() }

// Validate returns an error unless ParseWindow can return w.
func (w Window) Validate() error {
	isInRange := min(w.StartMinute, w.EndMinute) >= 0 && max(w.StartMinute, w.EndMinute) < minutesPerDay
	if w != (Window{}) && (!isInRange || w.StartMinute == w.EndMinute) {
		return fmt.Errorf("start_minute %d and end_minute %d of the window must differ, and be from 0 to %d",
			w.StartMinute, w.EndMinute, minutesPerDay-1)
	}
	return nil
}

// String returns "always" or a text such as "22:00-06:00 UTC".
func (w Window) String() string {
	if w == (Window{}) {
		return "always"
	}
	return fmt.Sprintf("%02d:%02d-%02d:%02d UTC", w.StartMinute/60, w.StartMinute%60, w.EndMinute/60, w.EndMinute%60)
}

// countMinutesFromStart returns the minutes from the window's start to the next occurrence of minuteOfDay.
func (w Window) countMinutesFromStart(minuteOfDay int) int {
	return (minuteOfDay - w.StartMinute + minutesPerDay) % minutesPerDay
}

// Contains reports whether instant is within the window.
func (w Window) Contains(instant time.Time) bool {
	return w == Window{} || w.countMinutesFromStart(getMinuteOfDay(instant)) < w.countMinutesFromStart(w.EndMinute)
}
