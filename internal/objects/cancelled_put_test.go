package objects_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// A Packer may still read the buffer of a cancelled append, once for the journals and once for the stripes.
func TestCancelledPutDoesNotRefillItsBufferAfterAHandoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, readCount := newTestCluster(t), 0
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		c.addGatewaySSD().SetFaultHook(func(operation drivetest.Operation, name string) error {
			if operation == drivetest.OperationRead && strings.HasPrefix(name, "spool") {
				if readCount++; readCount == 1 {
					c.HandOff(catalogtest.GetAllSlots(), 2)
					cancel()
				}
			}
			return nil
		})
		_, err := c.Put(ctx, newPutRequest("key", generateBody(1, largeBytes)))
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, 1, readCount)
	})
}

func TestBodyThatCannotBeStoredIsRefusedBeforeItsClientGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		for _, node := range c.Nodes {
			node.Transport.HandleAsync(protocol.MethodAppendBody, func(clustermap.NodeID, []byte, func([]byte, error)) {})
		}
		startTime := time.Now()
		_, err := c.Put(t.Context(), newPutRequest("key", generateBody(1, 100_000)))
		require.ErrorIs(t, err, catalog.ErrOverloaded)
		require.Less(t, time.Since(startTime), 25*time.Second, "simulated time")
	})
}
