package drive_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/knownissue"
)

func TestBothFilesystemsBehaveAlike(t *testing.T) {
	disk, err := drive.NewOSFS(t.TempDir() + "/new/drive")
	require.NoError(t, err)
	for _, filesystem := range []drive.FS{disk, drivetest.NewFS()} {
		_, err := filesystem.Open("a/b/file", drive.Create)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.NoError(t, filesystem.MkdirAll("a/b"))
		file, err := filesystem.Open("a/b/file", drive.Create|drive.Direct)
		require.NoError(t, err)
		written, read := drive.AllocateAligned(drive.BlockSize), drive.GetBuffer(drive.BlockSize)
		copy(written, "content")
		if err := file.Preallocate(0, 1<<20); err != nil {
			require.ErrorIs(t, err, errors.ErrUnsupported)
		}
		_, err = file.WriteAt(written, drive.BlockSize)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		_, err = file.ReadAt(read, drive.BlockSize)
		require.NoError(t, err)
		require.Equal(t, written, read)
		size, err := file.Size()
		require.NoError(t, err)
		require.EqualValues(t, 2*drive.BlockSize, size)
		require.NoError(t, file.Close())

		require.NoError(t, filesystem.Rename("a/b/file", "a/moved"))
		names, err := filesystem.List("a")
		require.NoError(t, err)
		require.Equal(t, []string{"b", "moved"}, names)
		require.NoError(t, filesystem.RemoveAll("a"))
		require.ErrorIs(t, filesystem.Remove("a/moved"), fs.ErrNotExist)
	}
}

func TestWriteFileIsAtomicAtEveryCrashPoint(t *testing.T) {
	filesystem, random := drivetest.NewFS(), rand.New(rand.NewPCG(1, 2))
	oldContent, newContent := bytes.Repeat([]byte("old"), 900), bytes.Repeat([]byte("new"), 700)
	require.NoError(t, drive.WriteFile(filesystem, "state/file", 1, oldContent))
	filesystem.SetFaultHook(func(drivetest.Operation, string) error {
		for range 20 {
			content, err := drive.ReadFile(filesystem.CrashClone(random), "state/file", 1)
			require.NoError(t, err)
			require.Contains(t, [][]byte{oldContent, newContent}, content)
		}
		return nil
	})
	require.NoError(t, drive.WriteFile(filesystem, "state/file", 1, newContent))

	filesystem = filesystem.CrashClone(nil)
	content, err := drive.ReadFile(filesystem, "state/file", 1)
	require.NoError(t, err)
	require.Equal(t, newContent, content)
	_, err = drive.ReadFile(filesystem, "state/file", 2)
	require.ErrorIs(t, err, drive.ErrUnknownVersion)
	require.True(t, filesystem.FlipBit("state/file", 1000))
	_, err = drive.ReadFile(filesystem, "state/file", 1)
	require.ErrorIs(t, err, drive.ErrCorrupt)
}

func TestDriveIsLockedAndKeepsItsIdentity(t *testing.T) {
	filesystem := drivetest.NewFS()
	first, err := drive.Open(filesystem)
	require.NoError(t, err)
	_, err = drive.Open(filesystem)
	require.ErrorContains(t, err, "another poolstore process")
	second, err := drive.Open(filesystem.CrashClone(nil))
	require.NoError(t, err)
	require.Equal(t, first.GetUUID(), second.GetUUID())
}

func TestFailedSyncFailsTheDriveButAFullDiskDoesNot(t *testing.T) {
	filesystem := drivetest.NewFS()
	opened, err := drive.Open(filesystem)
	require.NoError(t, err)
	filesystem.SetCapacity(1000)
	require.ErrorIs(t, drive.WriteFile(opened, "file", 1, make([]byte, 2000)), syscall.ENOSPC)
	require.NoError(t, drive.WriteFile(opened, "file", 1, nil))

	filesystem.FailOperations(drivetest.OperationSync)
	require.ErrorIs(t, drive.WriteFile(opened, "file", 1, nil), syscall.EIO)
	filesystem.SetFaultHook(nil)
	require.ErrorIs(t, drive.WriteFile(opened, "file", 1, nil), drive.ErrFailed)
}

func TestPebbleKeepsExactlyItsFlushedDataAfterPowerLoss(t *testing.T) {
	filesystem, random := drivetest.NewFS(), rand.New(rand.NewPCG(3, 4))
	for round := range 20 {
		pebbleFS, directory := filesystem.GetPebbleFS("catalog/db")
		database, err := pebble.Open(directory, &pebble.Options{FS: pebbleFS, DisableWAL: true})
		require.NoError(t, err)
		for earlier := range round {
			_, closer, err := database.Get(fmt.Append(nil, earlier))
			require.NoError(t, err)
			require.NoError(t, closer.Close())
		}
		_, _, err = database.Get([]byte("unflushed"))
		require.ErrorIs(t, err, pebble.ErrNotFound)
		require.NoError(t, database.Set(fmt.Append(nil, round), nil, pebble.NoSync))
		require.NoError(t, database.Flush())
		require.NoError(t, database.Set([]byte("unflushed"), nil, pebble.NoSync))
		filesystem = filesystem.CrashClone(random)
		require.NoError(t, database.Close())
	}
}

func TestLargeDirectTransfers(t *testing.T) {
	disk, err := drive.NewOSFS(t.TempDir())
	require.NoError(t, err)
	file, err := disk.Open("file", drive.Create|drive.Direct)
	require.NoError(t, err)
	written, read := drive.AllocateAligned(1<<20), drive.AllocateAligned(2<<20)
	for index := range written {
		written[index] = byte(index % 251)
	}
	count, err := file.WriteAt(written, drive.BlockSize)
	require.NoError(t, err)
	require.Equal(t, len(written), count)

	count, err = file.ReadAt(read, drive.BlockSize)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, written, read[:count])

	require.NoError(t, file.Close())
	_, err = file.WriteAt(written, 0)
	require.Error(t, err)
}

func TestDriveNoticesThatACopyHasReplacedIt(t *testing.T) {
	for name, replaceFiles := range map[string]func(root, image string) error{
		"mounted over it": func(root, image string) error {
			return errors.Join(os.Rename(root, root+".covered"), os.Rename(image, root))
		},
		"restored into it": func(root, image string) error {
			return exec.CommandContext(t.Context(), "cp", "-R", image+"/.", root).Run()
		},
	} {
		t.Run(name, func(t *testing.T) {
			root, image := filepath.Join(t.TempDir(), "root"), filepath.Join(t.TempDir(), "image")
			filesystem, err := drive.NewOSFS(root)
			require.NoError(t, err)
			opened, err := drive.Open(filesystem)
			require.NoError(t, err)
			defer func() { require.NoError(t, opened.Close()) }()
			opened.VerifyIdentity() // as a node does before it stores anything
			require.NoError(t, os.CopyFS(image, os.DirFS(root)))
			require.NoError(t, drive.WriteFile(opened, "new", 1, nil))
			opened.VerifyIdentity()
			require.NoError(t, opened.Err())
			require.NoError(t, replaceFiles(root, image))
			opened.VerifyIdentity()
			require.ErrorIs(t, opened.Err(), drive.ErrFailed)
			require.True(t, opened.WasReplaced())
		})
	}
}

// A node verifies each drive every 3 s. Both the copy and the later write fall between two of those checks.
func TestKnownIssueDriveMissesARestoreOfAVeryRecentCopy(t *testing.T) {
	filesystem := drivetest.NewFS()
	opened, err := drive.Open(filesystem)
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	opened.VerifyIdentity()
	require.NoError(t, drive.WriteFile(opened, "new", 1, nil))
	require.NoError(t, filesystem.Remove("new")) // all that the restore changes
	opened.VerifyIdentity()
	var violation error
	if opened.Err() == nil {
		violation = errors.New("a drive that has lost a synced file passes its verification")
	}
	knownissue.ExpectFailure(t, "bug-damage-that-goes-unnoticed.md", violation)
}
