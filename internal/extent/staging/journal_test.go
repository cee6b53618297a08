package staging

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/record"
)

const testDirectory = "journal"

type testJournal struct {
	*Journal
	test *testing.T
	disk *drivetest.FS

	mutex   sync.Mutex
	damaged []record.ExtentID
}

func (j *testJournal) getConfig() Config {
	return Config{
		FS: j.disk, Directory: testDirectory,
		GetCapacity: func() int64 { return 1 << 30 },
		AdmitBatch:  func(int, bool) error { return nil },
		RunWrite:    func(operation func() error) error { return operation() },
		FilterError: func(err error) error {
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO) {
				return nil
			}
			return err
		},
		RemoveFile: func(path string) { _ = j.disk.Remove(path) },
		OnCommit:   func(int) {},
		OnDamage: func(id record.ExtentID) {
			j.mutex.Lock()
			defer j.mutex.Unlock()
			j.damaged = append(j.damaged, id)
		},
	}
}

func (j *testJournal) listDamaged() []record.ExtentID {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return slices.Clone(j.damaged)
}

func openTestJournal(t *testing.T, disk *drivetest.FS) *testJournal {
	j := &testJournal{test: t, disk: disk}
	var err error
	j.Journal, err = Open(j.getConfig())
	require.NoError(t, err)
	t.Cleanup(j.Close)
	return j
}

func newCopy(id record.ExtentID, offset int64, data []byte) Piece {
	return Piece{Header{Extent: id, Offset: offset, Length: len(data), DataPieces: 1}, data}
}

func (j *testJournal) appendPieces(pieces ...Piece) error {
	result := make(chan error, 1)
	j.Append(pieces, func(err error) { result <- err })
	return <-result
}

func (j *testJournal) readExtent(id record.ExtentID) []Piece {
	encoded, err := j.ReadPieces(j.test.Context(), id, 0, EndOfExtent, false, 0)
	require.NoError(j.test, err)
	pieces, err := DecodePieces(encoded)
	require.NoError(j.test, err)
	return pieces
}

func TestReadErrorsDestroyNoPiece(t *testing.T) {
	for name, runWithErrors := range map[string]func(*testJournal){
		"presence check": func(*testJournal) { time.Sleep(2 * presenceCheckInterval) },
		"compaction": func(j *testJournal) {
			for index := range int64(60) {
				require.NoError(j.test, j.appendPieces(newCopy(3, index, []byte{1}), newCopy(2, index<<20, make([]byte, 1<<20))))
				j.Release(2, EndOfExtent)
			}
		},
		"recovery": func(j *testJournal) {
			j.disk.SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationRead && name != testDirectory {
					return syscall.EIO
				}
				return nil
			})
			openTestJournal(j.test, j.disk)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				j, piece := openTestJournal(t, drivetest.NewFS()), newCopy(1, 0, []byte("the only copy"))
				require.NoError(t, j.appendPieces(piece))
				require.NoError(t, j.appendPieces(newCopy(2, 0, make([]byte, maxSegmentBytes))))
				j.Release(2, EndOfExtent)
				j.disk.FailOperations(drivetest.OperationRead)
				runWithErrors(j)
				synctest.Wait()
				j.disk.SyncAll()
				require.Equal(t, []Piece{piece}, openTestJournal(t, j.disk.CrashClone(nil)).readExtent(1))
			})
		})
	}
}

func TestAcknowledgedPiecesSurvivePowerLossReuseAndCompaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		j, filler := openTestJournal(t, drivetest.NewFS()), make([]byte, 1<<20)
		var expected []Piece
		for index := range int64(120) {
			expected = append(expected, newCopy(1, 100*index, bytes.Repeat([]byte{byte(index)}, 100)))
			require.NoError(t, j.appendPieces(expected[index], newCopy(2, index<<20, filler)))
			j.Release(2, EndOfExtent)
			if index%40 == 39 {
				synctest.Wait()
				require.LessOrEqual(t, len(j.disk.ListFiles(testDirectory)), 2*minCompactedSegments+1)
				j = openTestJournal(t, j.disk.CrashClone(random))
				require.Equal(t, expected, j.readExtent(1))
			}
		}
		require.Empty(t, j.listDamaged())
		j.Release(1, EndOfExtent)
		j.Release(2, EndOfExtent)
		synctest.Wait()
		require.Empty(t, j.disk.ListFiles(testDirectory))
	})
}

func TestLatePieceOfAnotherCodingReplacesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := openTestJournal(t, drivetest.NewFS())
		narrow := Piece{Header{Extent: 1, Length: 6, DataPieces: 2, Index: 1}, []byte("def")}
		wide := Piece{Header{Extent: 1, Length: 6, DataPieces: 3, Index: 1}, []byte("cd")}
		require.NoError(t, j.appendPieces(narrow, wide, narrow))
		require.Equal(t, []Piece{narrow, wide}, j.readExtent(1))
		require.Equal(t, []Piece{narrow, wide}, openTestJournal(t, j.disk.CrashClone(nil)).readExtent(1))
	})
}

func TestCorruptAndRemovedPiecesAreReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := openTestJournal(t, drivetest.NewFS())
		require.NoError(t, j.appendPieces(newCopy(1, 0, []byte("first")), newCopy(2, 0, []byte("second"))))
		require.True(t, j.disk.FlipBit(j.disk.ListFiles(testDirectory)[0], batchHeaderBytes+entryHeaderBytes))
		require.Empty(t, j.readExtent(1))
		require.Equal(t, []record.ExtentID{1}, j.listDamaged())

		require.NoError(t, j.disk.RemoveAll(testDirectory))
		time.Sleep(2 * presenceCheckInterval)
		require.Contains(t, j.listDamaged(), record.ExtentID(2))
		require.NoError(t, j.appendPieces(newCopy(3, 0, []byte("third"))))
		require.Len(t, openTestJournal(t, j.disk.CrashClone(nil)).readExtent(3), 1)
	})
}

func TestFailedSyncAcknowledgesNothingAndKeepsEarlierPieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := openTestJournal(t, drivetest.NewFS())
		first, third := newCopy(1, 0, []byte("a")), newCopy(1, 2, []byte("c"))
		require.NoError(t, j.appendPieces(first))
		j.disk.FailOperations(drivetest.OperationSync)
		require.ErrorIs(t, j.appendPieces(newCopy(1, 1, []byte("b"))), syscall.EIO)
		j.disk.SetFaultHook(nil)
		require.NoError(t, j.appendPieces(third))
		require.Equal(t, []Piece{first, third}, openTestJournal(t, j.disk.CrashClone(nil)).readExtent(1))
	})
}

func encodeTestBatch(salt uint64, data []byte) []byte {
	return encodeBatch([]entry{{Piece: newCopy(1, 0, data)}}, salt)
}

func TestSegmentSkipsCorruptBatchesAndEarlierUses(t *testing.T) {
	corrupt := encodeTestBatch(5, []byte("corrupt"))
	corrupt[batchHeaderBytes+entryHeaderBytes] ^= 1
	entries, _, err := decodeSegment("1", slices.Concat(
		encodeTestBatch(
			5,
			[]byte("first"),
		),
		corrupt,
		encodeTestBatch(5, []byte("third")),
		encodeTestBatch(4, []byte("earlier use")),
	))
	require.NoError(t, err)
	require.Len(t, entries, 2)
	require.Equal(t, "first", string(entries[0].Data))
	require.Equal(t, "third", string(entries[1].Data))
}

func TestSegmentOfVersionOneIsReadAndOfALaterOneRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const salt, body = 9, "body"
		disk := drivetest.NewFS()
		storeSegment := func(version byte) {
			batch := codec.AppendUint32(binary.BigEndian.AppendUint64([]byte{version}, salt), uint32(24+len(body)))
			batch = codec.AppendUint64(codec.AppendUint64(appendChecksum(batch, 0, salt), 7), 100)
			batch = appendChecksum(
				append(codec.AppendUint32(batch, uint32(len(body))), body...),
				batchHeaderBytes,
				salt,
			)
			require.NoError(t, disk.MkdirAll(testDirectory))
			file, err := disk.Open(testDirectory+"/0", drive.Create)
			require.NoError(t, err)
			_, err = file.WriteAt(append(batch, make([]byte, drive.BlockSize-len(batch))...), 0)
			require.NoError(t, errors.Join(err, file.Close()))
		}
		storeSegment(copiesOnlyVersion)
		j := openTestJournal(t, disk)
		require.Equal(t, []Piece{newCopy(7, 100, []byte(body))}, j.readExtent(7))
		storeSegment(formatVersion + 1)
		_, err := Open(j.getConfig())
		require.ErrorIs(t, err, drive.ErrUnknownVersion)
	})
}

func TestAnyKPiecesOfOneCodingRestoreTheBody(t *testing.T) {
	const parityPieces, offset = 2, 1000
	random, source := rand.New(rand.NewPCG(2, 2)), rand.NewChaCha8([32]byte{})
	for range 100 {
		body, dataPieces := make([]byte, 1+random.IntN(1<<random.IntN(22))), 1+random.IntN(6)
		_, _ = source.Read(body) // It never fails.
		buffers, err := EncodePieces(1, SplitBody(offset, body), dataPieces, parityPieces)
		require.NoError(t, err)
		assembler := Assembler{ParityPieces: parityPieces}
		for count, member := range random.Perm(len(buffers)) {
			require.Equal(t, count >= dataPieces, assembler.GetFragments().Covers(offset, offset+int64(len(body))))
			require.Equal(t, count >= dataPieces, len(assembler.ListUnderprotected()) > 0)
			pieces, err := DecodePieces(buffers[member])
			require.NoError(t, err)
			assembler.AddPieces(member, pieces)
		}
		require.Empty(t, assembler.ListUnderprotected())
		actual := make([]byte, len(body))
		require.True(t, assembler.GetFragments().ReadAt(actual, offset))
		require.True(t, bytes.Equal(body, actual))
	}
}

func FuzzSegment(f *testing.F) {
	f.Add(encodeTestBatch(5, []byte("body"))[:64])
	f.Fuzz(func(t *testing.T, segment []byte) {
		entries, format, _ := decodeSegment("1", segment)
		for _, stored := range entries {
			piece, _, isIntact := format.decodeEntry(segment[stored.position:])
			require.True(t, isIntact)
			require.Equal(t, stored.Piece, piece)
		}
	})
}

func FuzzPieces(f *testing.F) {
	f.Add(AppendPiece(nil, Piece{Header{Extent: 1, Length: 6, DataPieces: 2, Index: 1}, []byte("def")}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		pieces, err := DecodePieces(encoded)
		if err != nil {
			return
		}
		assembler := Assembler{ParityPieces: 2}
		assembler.AddPieces(0, pieces)
		for _, piece := range pieces {
			require.True(t, bytes.Contains(encoded, piece.Data))
		}
	})
}

func TestCompactionEndsAlthoughPaddingKeepsSegmentsSparse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := &testJournal{test: t, disk: drivetest.NewFS()}
		config, commitCount := j.getConfig(), 0
		config.GetCapacity = func() int64 { return 0 }
		config.OnCommit = func(int) { commitCount++ }
		config.RunWrite = func(operation func() error) error {
			if commitCount > 100 {
				return syscall.EIO
			}
			return operation()
		}
		var err error
		j.Journal, err = Open(config)
		require.NoError(t, err)
		defer j.Close()
		for index := range int64(20) {
			require.NoError(t, j.appendPieces(newCopy(1, index, []byte("a"))))
		}
		synctest.Wait()
		require.Equal(t, 20, commitCount)
	})
}

func TestClientReadDoesNotWaitForBackgroundReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := openTestJournal(t, drivetest.NewFS())
		require.NoError(t, j.appendPieces(newCopy(1, 0, []byte("body"))))
		var isBlocking atomic.Bool
		isBlocking.Store(true)
		unblock := make(chan struct{})
		j.disk.SetFaultHook(func(operation drivetest.Operation, _ string) error {
			if operation == drivetest.OperationRead && isBlocking.Load() {
				<-unblock
			}
			return nil
		})
		var background sync.WaitGroup
		for range 4 * maxConcurrentReads {
			background.Go(func() {
				_, err := j.ReadPieces(admission.WithClass(t.Context(), admission.ClassMove), 1, 0, EndOfExtent, false, 0)
				assert.NoError(t, err)
			})
		}
		synctest.Wait()
		isBlocking.Store(false)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := j.ReadPieces(ctx, 1, 0, EndOfExtent, false, 0)
		close(unblock)
		background.Wait()
		require.NoError(t, err)
	})
}

func TestFewSmallBatchesGrowTheirFile(t *testing.T) {
	const batchCount = 200
	j, sizes := openTestJournal(t, drivetest.NewFS()), map[int64]bool{}
	for index := range int64(batchCount) {
		require.NoError(t, j.appendPieces(newCopy(1, index<<14, bytes.Repeat([]byte{1}, 1<<14))))
		file, err := j.disk.Open(j.disk.ListFiles(testDirectory)[0], 0)
		require.NoError(t, err)
		size, err := file.Size()
		require.NoError(t, errors.Join(err, file.Close()))
		sizes[size] = true
	}
	require.Less(t, len(sizes), 10)
	require.Len(t, openTestJournal(t, j.disk.CrashClone(nil)).readExtent(1), batchCount)
}
