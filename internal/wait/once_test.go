package wait

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnceErrorLetsSimulatedTimeAdvanceWhileCallersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runCount := 0
		run := OnceError(func() error { runCount++; time.Sleep(time.Hour); return io.EOF })
		var callers sync.WaitGroup
		for range 3 {
			callers.Go(func() { assert.Equal(t, io.EOF, run()) })
		}
		callers.Wait()
		assert.Equal(t, 1, runCount)
	})
}
