package governor

import (
	"crypto/sha256"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
)

// The test counts the requests that finish while a heartbeat waits, so the machine's speed does not matter.
func TestHeartbeatDoesNotWaitForABacklogOfRequests(t *testing.T) {
	const requestCount, requestsPerHeartbeat = 8000, 1000
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	window, err := NewStartWindow()
	require.NoError(t, err)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })

	var finishedCount atomic.Int64
	var requests sync.WaitGroup
	body := make([]byte, 64<<10)
	for range requestCount {
		requests.Go(func() {
			if err := window.WaitForStart(t.Context(), admission.StartRequest); err != nil {
				t.Error(err)
			}
			_ = sha256.Sum256(body)
			if finishedCount.Add(1)%requestsPerHeartbeat == 0 {
				_, _ = writer.Write([]byte{0}) // a failure blocks the read below
			}
		})
	}
	for sentAt := int64(requestsPerHeartbeat); sentAt <= requestCount; sentAt += requestsPerHeartbeat {
		_, err := reader.Read(make([]byte, 1))
		require.NoError(t, err)
		require.Less(t, finishedCount.Load()-sentAt, int64(requestsPerHeartbeat))
	}
	requests.Wait()
}
