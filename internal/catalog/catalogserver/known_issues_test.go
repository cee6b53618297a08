package catalogserver_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestKnownIssueFailedSourceWithManyRecentRetriesBlocksNewCalls(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		signingTime := time.Now()
		f.requireAttempts(pagedCallCount, 2, signingTime, nil)
		handoffs := f.beginHandoff()
		f.pauseSet(1)
		require.NoError(t, f.client.Acquire(t.Context(), 2, 2, handoffs))
		violation := f.sendAttempt(2*pagedCallCount, 1, signingTime)
		if violation != nil {
			require.ErrorIs(t, violation, catalog.ErrUnavailable)
		}
		knownissue.ExpectFailure(t, "bug-valid-requests-are-refused.md", violation)
	})
}

func TestKnownIssueSlowGatewayCannotWriteABusyKey(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.openConnections()
		slow := f.WaitForLeader(2)
		for id := range f.Nodes {
			f.Network.SetLinkConditions(rpctest.GetAddress(slow.ID), rpctest.GetAddress(id), rpctest.Conditions{Delay: 400 * time.Millisecond})
		}
		_, err := slow.Client.PutVersion(t.Context(), newPutRequest("key", ""))
		require.NoError(t, err, "the link suffices for an idle key")

		result := make(chan error, 1)
		var writers sync.WaitGroup
		for index := 0; len(result) == 0; index++ {
			writers.Go(func() {
				assert.NoError(t, discardResult(f.client.PutVersion(t.Context(), newPutRequest("key", ""))))
			})
			if time.Sleep(50 * time.Millisecond); index == 0 {
				go func() { result <- discardResult(slow.Client.PutVersion(t.Context(), newPutRequest("key", ""))) }()
			}
		}
		writers.Wait()
		violation := <-result
		require.True(t, violation == nil || errors.Is(violation, catalog.ErrUnavailable) || errors.Is(violation, catalog.ErrOverloaded), violation)
		knownissue.ExpectFailure(t, "bug-valid-requests-are-refused.md", violation)
	})
}
