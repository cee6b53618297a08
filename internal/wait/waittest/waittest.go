// Package waittest has the loop with which tests wait for a condition, in real or simulated time.
package waittest

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

// WaitUntil calls check at once, and then after each interval until it returns nil. If a call that ends after
// timeout returns an error, the test fails with it. check runs on the caller's goroutine, so it may use require.
func WaitUntil(t testing.TB, timeout, interval time.Duration, description string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(interval) {
		err := check()
		if err == nil {
			return
		} else if !time.Now().Before(deadline) {
			t.Fatalf("timeout after %v while waiting until %s: %v", timeout, description, err)
		}
	}
}

// Check returns nil if condition is true, and otherwise an error that shows the observed values.
func Check(condition bool, observed ...any) error {
	if condition {
		return nil
	} else if len(observed) == 0 {
		return errors.New("the condition is false")
	}
	return fmt.Errorf("observed %+v", observed)
}
