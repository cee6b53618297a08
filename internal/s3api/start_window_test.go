package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	cpuadmission "github.com/poolstore/poolstore/internal/admission"
)

func TestRequestsAndPagesPassTheStartWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = time.Second
		window := cpuadmission.NewStartWindow(func() { time.Sleep(roundTrip) }, func() int { return 1 })
		gateway, _ := newStorageGateway(t, Config{StartWindow: window})
		// The page waits behind two windows of other pages.
		for target, expectedRoundTrips := range map[string]int{"/videos/key": 1, "/videos": 3} {
			for window.TryStart(cpuadmission.StartRequest) {
			}
			for range 20 {
				window.Enqueue(cpuadmission.StartListing, func() {})
			}
			startTime := time.Now()
			gateway.sendAs("admin", newTestRequest(http.MethodGet, target, ""))
			require.EqualValues(t, expectedRoundTrips, time.Since(startTime)/roundTrip, target)
			time.Sleep(5 * roundTrip)
		}
	})
}
