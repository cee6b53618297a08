package objects_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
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
