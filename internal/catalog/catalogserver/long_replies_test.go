package catalogserver_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestLongRecordsWaitForTheirGateway(t *testing.T) {
	const partCount, readCount = 10_000, 300
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		request := newPutRequest("key", "")
		request.Immutable.Checksum = record.Checksum{Algorithm: record.ChecksumSHA256, Composite: true, Value: make([]byte, 32)}
		for index := range partCount {
			request.Immutable.Parts = append(request.Immutable.Parts, record.Part{Number: uint16(index + 1), Checksum: make([]byte, 32)})
		}
		_, err := f.client.PutVersion(t.Context(), request)
		require.NoError(t, err)
		f.openConnections()
		gateway := rpctest.GetAddress(f.Gateway.ID)
		f.Network.SetConditions(rpctest.Conditions{Delay: 20 * time.Millisecond})
		var reads sync.WaitGroup
		for range readCount {
			reads.Go(func() {
				version, err := f.client.GetVersion(t.Context(), &catalog.GetRequest{Target: request.Target})
				if assert.NoError(t, err) {
					assert.Len(t, version.Parts, partCount)
				}
			})
		}
		time.Sleep(40 * time.Millisecond) // The reads wait for their barrier.
		f.Network.Pause(gateway)
		time.Sleep(200 * time.Millisecond)
		waitingCount := countCallers("(*keyRequest).answerWithSpace")
		f.Network.Resume(gateway)
		reads.Wait()
		require.Greater(t, waitingCount, readCount/4)
	})
}
