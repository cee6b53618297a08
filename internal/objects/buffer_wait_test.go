package objects_test

import (
	"bytes"
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
)

func TestMediumBodyWaitsBehindBusyBuffersAndPassesSlowClients(t *testing.T) {
	const bodyBytes, holderCount = 8 << 20, 12
	body := make([]byte, bodyBytes)
	for name, test := range map[string]struct {
		areClientsSlow, hasOtherSet bool
		holdDuration                time.Duration
		expectedWait                time.Duration
	}{
		"busy set":                   {false, false, 11 * time.Second, 11 * time.Second},
		"other set without progress": {false, true, time.Minute, 8 * time.Second},
		"slow clients":               {true, false, time.Minute, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t)
				c.putObject("key", nil)
				var holders sync.WaitGroup
				defer holders.Wait()
				startTime, release := time.Now(), make(chan struct{})
				time.AfterFunc(test.holdDuration, func() { close(release) })
				for range holderCount {
					source := readerFunc(func([]byte) (int, error) {
						if test.areClientsSlow {
							<-release
						}
						return 0, io.EOF
					})
					holders.Go(func() {
						assert.NoError(t, c.StoreBody(t.Context(), newTarget("key"), io.MultiReader(bytes.NewReader(body), source), bodyBytes,
							func(catalog.Body) error { <-release; return nil }))
					})
				}
				synctest.Wait()
				if test.hasOtherSet {
					c.HandOff(catalogtest.GetAllSlots(), 2)
					startTime = time.Now()
				}
				var wait time.Duration
				first := readerFunc(func([]byte) (int, error) { wait = time.Since(startTime); return 0, io.EOF })
				require.NoError(t, c.StoreBody(t.Context(), newTarget("key"), io.MultiReader(first, bytes.NewReader(body)), bodyBytes,
					func(catalog.Body) error { return nil }))
				require.InDelta(t, test.expectedWait, wait, float64(time.Second/2))
			})
		})
	}
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }
