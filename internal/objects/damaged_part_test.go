package objects_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

func TestDamagedPartIsListedWithItsUploadID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		upload, err := c.CreateUpload(t.Context(), newTarget("key"), catalog.Attributes{}, record.Checksum{Algorithm: record.ChecksumCRC32})
		require.NoError(t, err)
		request := newPutRequest("key", generateBody(1, 9<<20)) // in an extent of its own
		request.Upload, request.PartNumber = upload, 1
		_, err = c.Put(t.Context(), request)
		require.NoError(t, err)
		part := catalog.Version{BodySet: 1}
		require.NoError(t, c.WaitForLeader(1).Set.ScanRecords(catalog.GetAllSlots(), nil, func(_ record.Key, value record.Value) bool {
			part.Location = value.Location()
			return !value.HasLocation()
		}))
		c.removeShards(&part)
		time.Sleep(time.Minute) // leadership moves once more after the restarts, and a walker does not follow it
		c.HandOff(catalog.GetAllSlots(), 2)
		c.startWalker(c.WaitForLeader(1))
		c.SetRun(1)
		time.Sleep(time.Minute)
		failures, _, err := c.Gateway.Client.ListWalkFailures(t.Context(), 1, "", 10)
		require.NoError(t, err)
		require.Len(t, failures, 1)
		require.Empty(t, failures[0].VersionID)
		require.Equal(t, upload.FormatID(), failures[0].UploadID)

		require.NoError(t, c.AbortUpload(t.Context(), newTarget("key"), upload))
		c.SetRun(2)
		time.Sleep(time.Minute)
		require.Zero(t, c.getCounts(1))
	})
}
