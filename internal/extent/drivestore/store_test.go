package drivestore

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
)

// countingFS counts the open files of an FS, and refuses to exceed limit.
type countingFS struct {
	drive.FS
	openCount atomic.Int64
	limit     int64
}

type countedFile struct {
	drive.File
	owner *countingFS
}

func (f *countingFS) Open(name string, flags drive.OpenFlags) (drive.File, error) {
	if f.openCount.Add(1) > f.limit {
		f.openCount.Add(-1)
		return nil, syscall.EMFILE
	}
	file, err := f.FS.Open(name, flags)
	if err != nil {
		f.openCount.Add(-1)
		return nil, err
	}
	return countedFile{file, f}, nil
}

func (f countedFile) Close() error {
	f.owner.openCount.Add(-1)
	return f.File.Close()
}

func TestFileCacheStaysWithinItsLimitAndGivesDescriptorsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxOpenFiles = 16
		disk := &countingFS{FS: drivetest.NewFS(), limit: maxOpenFiles}
		require.NoError(t, disk.MkdirAll(format.GetShardDirectory(0)))
		cache := newFileCache(disk, maxOpenFiles)
		errs := make([]error, 200)
		var users sync.WaitGroup
		for index := range errs {
			users.Go(func() {
				var file *cachedFile
				if file, errs[index] = cache.acquireFile(record.ExtentID(index), drive.Create); file != nil {
					time.Sleep(time.Millisecond)
					cache.releaseFile(file)
				}
			})
		}
		users.Wait()
		require.NoError(t, errors.Join(errs...))

		disk.limit = disk.openCount.Load()
		file, err := cache.acquireFile(1000, drive.Create)
		require.NoError(t, err, "the cached descriptors are the reserve")
		cache.releaseFile(file)
		cache.closeAll()
		require.Zero(t, disk.openCount.Load())
	})
}

func TestUnknownDiskFormatIsRefused(t *testing.T) {
	disk := drivetest.NewFS()
	require.NoError(t, disk.MkdirAll(format.RootDirectory+"/v2"))
	require.ErrorContains(t, prepareDirectories(disk), `extent format "v2" is not supported`)
}

func FuzzRequests(f *testing.F) {
	f.Add(protocol.EncodeIntegers(1, 2, 0, 100, 1024))
	f.Add(protocol.WriteRequest{Extent: 1, Offset: format.FrameBytes}.EncodeSuffix())
	f.Fuzz(func(t *testing.T, request []byte) {
		if pieces, replyBytes, err := decodePieces(request); err == nil {
			for _, piece := range pieces {
				require.LessOrEqual(t, piece.replyOffset+piece.length, replyBytes)
			}
		}
		if write, err := protocol.DecodeWriteRequest(request); err == nil {
			require.Equal(t, request, slices.Concat(write.Frames, write.EncodeSuffix()))
		}
	})
}

func TestQueueOfOneClassLeavesRoomForOthers(t *testing.T) {
	const requestBytes = 8 << 20
	for _, test := range []struct {
		queued, admitted admission.Class
		queuedBytes      int
	}{
		{admission.ClassMove, admission.ClassClient, maxQueuedBytes},
		{admission.ClassCriticalRepair, admission.ClassClient, maxQueuedBytes},
		{admission.ClassMove, admission.ClassRepair, maxQueuedBytes},
		{admission.ClassClient, admission.ClassCriticalRepair, maxQueuedBytes / 4 * 3},
		{admission.ClassClient, admission.ClassMove, maxQueuedBytes / 4 * 3},
	} {
		t.Run(test.admitted.String()+" behind "+test.queued.String(), func(t *testing.T) {
			s, body := &store{}, make([]byte, requestBytes)
			queued := slices.Concat(body, protocol.EncodeRequestSuffix(1, test.queued))
			for range test.queuedBytes / requestBytes {
				_ = s.beginRequest(queued) // The last ones may be refused.
			}
			require.NoError(t, s.beginRequest(slices.Concat(body, protocol.EncodeRequestSuffix(1, test.admitted))))
		})
	}
}
