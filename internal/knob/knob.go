// Package knob holds the switches of an experiment.
package knob

import (
	"os"
	"strconv"
	"time"
)

// Get returns the environment variable X_name.
func Get(name string, fallback int) int {
	if value, err := strconv.Atoi(os.Getenv("X_" + name)); err == nil {
		return value
	}
	return fallback
}

// GetMicroseconds is Get for a duration.
func GetMicroseconds(name string, fallback int) time.Duration {
	return time.Duration(Get(name, fallback)) * time.Microsecond
}
