package objects_test

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// uploadParts returns the request that completes an upload of bodies.
func (c *testCluster) uploadParts(key string, bodies ...[]byte) catalog.CompleteRequest {
	upload, err := c.CreateUpload(c.t.Context(), newTarget(key), catalog.Attributes{}, record.Checksum{Algorithm: record.ChecksumCRC32})
	require.NoError(c.t, err)
	complete := catalog.CompleteRequest{Target: newTarget(key), Upload: upload}
	var group errgroup.Group
	group.SetLimit(256)
	for index, body := range bodies {
		request := newPutRequest(key, body)
		request.Upload, request.PartNumber = upload, uint16(index+1)
		complete.Parts = append(complete.Parts, catalog.CompletedPart{Number: request.PartNumber, ETag: computeETag(body)})
		group.Go(func() error {
			_, err := c.Put(c.t.Context(), request)
			return err
		})
	}
	require.NoError(c.t, group.Wait())
	return complete
}

func TestRefusedCompletionKeepsUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, body := newTestCluster(t), generateBody(1, catalog.MinPartBytes+10)
		c.putObject("key", nil)
		valid := c.uploadParts("key", body[:catalog.MinPartBytes], body[catalog.MinPartBytes:], []byte("unlisted"))
		parts := valid.Parts
		valid.Parts = parts[:2]
		valid.Checksum = record.Checksum{Algorithm: record.ChecksumCRC32, Value: checksum.Compute(record.ChecksumCRC32, body)}
		c.HandOff(catalogtest.GetAllSlots(), 2)
		for _, test := range []struct {
			modify   func(*catalog.CompleteRequest)
			expected error
		}{
			{func(r *catalog.CompleteRequest) { slices.Reverse(r.Parts) }, catalog.ErrInvalidPartOrder},
			{func(r *catalog.CompleteRequest) { r.Parts = parts }, catalog.ErrPartTooSmall},
			{func(r *catalog.CompleteRequest) { r.Parts = nil }, catalog.ErrInvalidPart},
			{func(r *catalog.CompleteRequest) { r.Parts[1].Number = 9 }, catalog.ErrInvalidPart},
			{func(r *catalog.CompleteRequest) { r.Parts[1].ETag = parts[2].ETag }, catalog.ErrInvalidPart},
			{func(r *catalog.CompleteRequest) { r.Parts[1].Checksum = r.Checksum }, catalog.ErrInvalidPart},
			{func(r *catalog.CompleteRequest) { r.Checksum.Value = []byte("1234") }, catalog.ErrChecksumMismatch},
			{func(r *catalog.CompleteRequest) { r.Size = new(int64(1)) }, catalog.ErrSizeMismatch},
			{func(r *catalog.CompleteRequest) { r.Conditions.IfNoneMatch = "*" }, catalog.ErrPreconditionFailed},
			{func(r *catalog.CompleteRequest) { r.Key = "other" }, catalog.ErrNoSuchUpload},
		} {
			request := valid
			request.Parts = slices.Clone(valid.Parts)
			test.modify(&request)
			_, err := c.CompleteUpload(t.Context(), &request)
			require.ErrorIs(t, err, test.expected)
		}
		_, err := c.CompleteUpload(t.Context(), &valid)
		require.NoError(t, err)
		version := c.getVersion("key", catalog.Selector{})
		require.EqualValues(t, 2, version.BodySet)
		require.True(t, bytes.Equal(body, c.readBody(version, 0, version.Size)))
	})
}

func TestRepeatedCompletionIsChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, body := newTestCluster(t), []byte("body")
		valid := c.uploadParts("key", body)
		valid.Checksum = record.Checksum{Algorithm: record.ChecksumCRC32, Value: checksum.Compute(record.ChecksumCRC32, body)}
		valid.Parts[0].Checksum, valid.Size = valid.Checksum, new(int64(len(body)))
		first, err := c.CompleteUpload(t.Context(), &valid)
		require.NoError(t, err)
		for _, test := range []struct {
			modify   func(*catalog.CompleteRequest)
			expected error
		}{
			{func(r *catalog.CompleteRequest) { r.Checksum.Value = []byte("1234") }, catalog.ErrChecksumMismatch},
			{func(r *catalog.CompleteRequest) { r.Size = new(int64(1)) }, catalog.ErrSizeMismatch},
			{func(r *catalog.CompleteRequest) { r.Parts[0].Number = 9 }, catalog.ErrInvalidPart},
			{func(r *catalog.CompleteRequest) { r.Parts[0].Checksum.Value = []byte("1234") }, catalog.ErrInvalidPart},
		} {
			request := valid
			request.Parts = slices.Clone(valid.Parts)
			test.modify(&request)
			_, err := c.CompleteUpload(t.Context(), &request)
			require.ErrorIs(t, err, test.expected)
		}
		repeated, err := c.CompleteUpload(t.Context(), &valid)
		require.NoError(t, err)
		require.Equal(t, first, repeated)
	})
}

func TestUploadWithMostPartsAndLongestKeyEndsDuringMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := newTestCluster(t), string(bytes.Repeat([]byte("k"), 1024))
		request := c.uploadParts(key, make([][]byte, 10000)...)
		c.HandOff(catalogtest.GetAllSlots(), 2)
		page, err := c.ListParts(t.Context(), &catalog.ListPartsRequest{Target: request.Target, Upload: request.Upload, MaxParts: 1000})
		require.NoError(t, err)
		require.Len(t, page.Parts, 1000)
		require.True(t, page.IsTruncated)

		request.Parts = request.Parts[len(request.Parts)-1:]
		_, err = c.CompleteUpload(t.Context(), &request)
		require.NoError(t, err)
		require.ErrorIs(t, c.AbortUpload(t.Context(), request.Target, request.Upload), catalog.ErrNoSuchUpload)
	})
}

func TestUploadWhosePartsWereAllReplacedEndsAfterAReversal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := newTestCluster(t), string(bytes.Repeat([]byte("k"), 1024))
		request := c.uploadParts(key, make([][]byte, 10000)...)
		c.HandOff(catalogtest.GetAllSlots(), 2)
		var group errgroup.Group
		group.SetLimit(256)
		for _, part := range request.Parts {
			put := newPutRequest(key, nil)
			put.Upload, put.PartNumber = request.Upload, part.Number
			group.Go(func() error {
				_, err := c.Put(t.Context(), put)
				return err
			})
		}
		require.NoError(t, group.Wait())
		c.HandOff(catalogtest.GetAllSlots(), 1)

		_, err := c.CompleteUpload(t.Context(), &request)
		require.ErrorIs(t, err, catalog.ErrPartTooSmall)
		require.NoError(t, c.AbortUpload(t.Context(), request.Target, request.Upload))
		require.ErrorIs(t, c.AbortUpload(t.Context(), request.Target, request.Upload), catalog.ErrNoSuchUpload)
	})
}

func TestCompleteIsRepeatedAfterManyUnmovedVersionsWereDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		request := c.uploadParts("key", []byte("part"))
		expected, err := c.CompleteUpload(t.Context(), &request)
		require.NoError(t, err)
		versions := make([]catalog.Selector, 2200) // their records exceed the limit of a log entry
		for index := range versions {
			put := newPutRequest("key", nil)
			put.Headers = []clustermap.Pair{{Name: "content-disposition", Value: strings.Repeat("v", 8000)}}
			result, err := c.Put(t.Context(), put)
			require.NoError(t, err)
			versions[index].Sequence = result.Sequence
		}
		c.putObject("key", nil)
		c.HandOff(catalogtest.GetAllSlots(), 2)
		for _, version := range versions {
			_, err := c.DeleteVersion(t.Context(), &catalog.DeleteRequest{Target: request.Target, Version: version})
			require.NoError(t, err)
		}
		for range 2 { // the owner has the tombstones, and then its source has them
			actual, err := c.CompleteUpload(t.Context(), &request)
			require.NoError(t, err)
			require.Equal(t, expected.Sequence, actual.Sequence)
			c.HandOff(catalogtest.GetAllSlots(), 1)
		}
	})
}

func TestCompleteIsRepeatedBehindLargeUnmovedVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		request := c.uploadParts("key", []byte("part"))
		expected, err := c.CompleteUpload(t.Context(), &request)
		require.NoError(t, err)
		for range 40 { // Their records have the size of 10,000 parts each, and together exceed a log entry.
			put := newPutRequest("key", nil)
			put.Headers = []clustermap.Pair{{Name: "content-disposition", Value: strings.Repeat("v", 500<<10)}}
			_, err := c.Put(t.Context(), put)
			require.NoError(t, err)
		}
		c.HandOff(catalogtest.GetAllSlots(), 2)
		actual, err := c.CompleteUpload(t.Context(), &request)
		require.NoError(t, err)
		require.Equal(t, expected.Sequence, actual.Sequence)
	})
}

func TestCompletionReportsThatTheOwnerHasNoSpaceForItsParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, body := newTestCluster(t), generateBody(1, catalog.MinPartBytes)
		request := c.uploadParts("key", body)
		c.HandOff(catalogtest.GetAllSlots(), 2)
		for _, node := range c.Nodes {
			node.FS.SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationWrite && !strings.HasPrefix(name, "catalog") {
					return syscall.ENOSPC
				}
				return nil
			})
		}
		_, err := c.CompleteUpload(t.Context(), &request)
		require.ErrorIs(t, err, extent.ErrNoSpace)
		require.NotErrorIs(t, err, catalog.ErrUnavailable)
		require.NotErrorIs(t, err, extent.ErrUnavailable)
		for _, node := range c.Nodes {
			node.FS.SetFaultHook(nil)
		}
		time.Sleep(time.Minute)
		_, err = c.CompleteUpload(t.Context(), &request)
		require.NoError(t, err)
	})
}

// runForEach calls run concurrently for each of versions.
func runForEach(t *testing.T, versions []catalog.Selector, run func(*catalog.Selector) error) {
	var group errgroup.Group
	group.SetLimit(256)
	for index := range versions {
		group.Go(func() error { return run(&versions[index]) })
	}
	require.NoError(t, group.Wait())
}

// The tombstones take more than the 1 MiB above which a log entry has gaps in their place.
func TestWritesPassMoreTombstonesOfASourceThanALogEntryLists(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := newTestCluster(t), "key"
		putVersion := func(version *catalog.Selector) error {
			result, err := c.Put(t.Context(), newPutRequest(key, nil))
			version.Sequence = result.Sequence
			return err
		}
		deleteVersion := func(version catalog.Selector, minNewerCount int) error {
			_, err := c.DeleteVersion(t.Context(), &catalog.DeleteRequest{
				Target: newTarget(key), Version: version, Conditions: catalog.Conditions{MinNewerCount: minNewerCount},
			})
			return err
		}
		var oldest catalog.Selector
		require.NoError(t, putVersion(&oldest))
		request, deleted := c.uploadParts(key, []byte("part")), make([]catalog.Selector, 150_000)
		runForEach(t, deleted[:100], putVersion)
		expected, err := c.CompleteUpload(t.Context(), &request) // Only the owner will have this version between tombstones.
		require.NoError(t, err)
		runForEach(t, deleted[100:], putVersion)
		c.putObject(key, nil)
		c.HandOff(catalogtest.GetAllSlots(), 2)
		runForEach(t, deleted, func(version *catalog.Selector) error { return deleteVersion(*version, 0) })
		c.HandOff(catalogtest.GetAllSlots(), 1)

		actual, err := c.CompleteUpload(t.Context(), &request)
		require.NoError(t, err)
		require.Equal(t, expected.Sequence, actual.Sequence)
		require.ErrorIs(t, deleteVersion(oldest, 3), catalog.ErrPreconditionFailed)
		require.NoError(t, deleteVersion(oldest, 2))
	})
}
