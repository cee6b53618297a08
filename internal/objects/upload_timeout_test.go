package objects_test

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
)

func TestWaitsOfOneUploadShareOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.addGatewaySSD().SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationRead && strings.HasPrefix(name, "spool") {
				time.Sleep(15 * time.Second)
			}
			return nil
		})
		_, err := c.Put(t.Context(), newPutRequest("two parts", generateBody(1, extent.MaxPackedBytes+1)))
		require.ErrorIs(t, err, catalog.ErrOverloaded)

		request := newPutRequest("late admission", generateBody(1, largeBytes))
		request.ArrivalTime = time.Now().Add(-10 * time.Second)
		_, err = c.Put(t.Context(), request)
		require.ErrorIs(t, err, catalog.ErrOverloaded)

		c.putObject("one wait", generateBody(1, largeBytes))
	})
}

func TestWaitsForTheClientDoNotCountTowardsTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, pause := newTestCluster(t), endHook(func() { time.Sleep(50 * time.Second) })
		for _, size := range []int{100, 100_000, largeBytes} {
			body := generateBody(1, size)
			request := newPutRequest("key", body)
			source := io.MultiReader(bytes.NewReader(body[:size/2]), pause, bytes.NewReader(body[size/2:]), pause)
			request.Body = objects.NewBodyReader(source, record.ChecksumNone)
			_, err := c.Put(t.Context(), request)
			require.NoError(t, err, "size %d", size)
		}
	})
}
