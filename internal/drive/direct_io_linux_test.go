package drive

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mountXFS returns the directory of a new filesystem with sectors of sectorSize.
func mountXFS(t *testing.T, sectorSize string) string {
	image, directory := filepath.Join(t.TempDir(), "image"), t.TempDir()
	runCommand := func(name string, arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
		if err != nil {
			t.Skipf("needs root, loop devices and XFS with sectors of %s bytes: %s: %v: %s", sectorSize, name, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	runCommand("truncate", "--size", "320M", image)
	device := runCommand("losetup", "--find", "--show", "--sector-size", sectorSize, image)
	defer runCommand("losetup", "--detach", device) // takes effect at the unmount
	runCommand("mkfs.xfs", "-q", "-b", "size="+sectorSize, "-s", "size="+sectorSize, device)
	runCommand("mount", device, directory)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory
}

func TestCheckDirectIONamesLargeSectors(t *testing.T) {
	isSupported, err := CheckDirectIO(mountXFS(t, "4096"))
	require.NoError(t, err)
	require.True(t, isSupported)
	_, err = CheckDirectIO(mountXFS(t, "16384"))
	require.ErrorContains(t, err, "refuses direct I/O of 4096 bytes")
}

func TestReadWithoutDirectIOReachesTheDevice(t *testing.T) {
	buffered, err := os.Create(filepath.Join(mountXFS(t, "4096"), "shard"))
	require.NoError(t, err)
	file, data := evictingFile{osFile{buffered}}, make([]byte, 1<<20)
	defer func() { require.NoError(t, file.Close()) }()
	_, err = file.WriteAt(data, 0)
	require.NoError(t, err)
	require.NoError(t, file.Sync())

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &before))
	_, err = file.ReadAt(data, 0)
	require.NoError(t, err)
	require.NoError(t, unix.Getrusage(unix.RUSAGE_THREAD, &after))
	require.GreaterOrEqual(t, 512*(after.Inblock-before.Inblock), int64(len(data)))
}
