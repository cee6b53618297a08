package drive

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mountImage returns the directory of a new filesystem, and the file that stores its device's sectors of sectorSize.
func mountImage(t *testing.T, sectorSize, mountOptions string, mkfs ...string) (directory, image string) {
	image, directory = filepath.Join(t.TempDir(), "image"), t.TempDir()
	runCommand := func(name string, arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
		if err != nil {
			t.Skipf("needs root, loop devices and %v: %s: %v: %s", mkfs, name, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	runCommand("truncate", "--size", "320M", image)
	device := runCommand("losetup", "--find", "--show", "--sector-size", sectorSize, image)
	defer runCommand("losetup", "--detach", device) // takes effect at the unmount
	runCommand(mkfs[0], append(mkfs[1:], device)...)
	runCommand("mount", "-o", mountOptions, device, directory)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return directory, image
}

func mountXFS(t *testing.T, sectorSize string) string {
	directory, _ := mountImage(t, sectorSize, "rw", "mkfs.xfs", "-q", "-b", "size="+sectorSize, "-s", "size="+sectorSize)
	return directory
}

func TestCheckDirectIONamesLargeSectors(t *testing.T) {
	isSupported, err := CheckDirectIO(mountXFS(t, "4096"))
	require.NoError(t, err)
	require.True(t, isSupported)
	_, err = CheckDirectIO(mountXFS(t, "16384"))
	require.ErrorContains(t, err, "refuses direct I/O of 4096 bytes")
}

func TestCheckDirectIODetectsSilentBuffering(t *testing.T) {
	directory, _ := mountImage(t, "4096", "data=journal", "mkfs.ext4", "-q")
	isSupported, err := CheckDirectIO(directory)
	require.NoError(t, err)
	require.False(t, isSupported)
}

// replaceBlocks overwrites every block of image that equals old.
func replaceBlocks(t *testing.T, image string, old, replacement []byte) {
	file, err := os.OpenFile(image, os.O_RDWR, 0)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	info, err := file.Stat()
	require.NoError(t, err)
	block := make([]byte, BlockSize)
	for offset := int64(0); offset < info.Size(); offset += BlockSize {
		if _, err = file.ReadAt(block, offset); err == nil && bytes.Equal(block, old) {
			_, err = file.WriteAt(replacement, offset)
		}
		require.NoError(t, err)
	}
}

func TestDirectReadSeesDamageOnTheDevice(t *testing.T) {
	for name, test := range map[string]struct {
		mountOptions string
		mkfs         []string
	}{
		"XFS":  {"rw", []string{"mkfs.xfs", "-q"}},
		"ext4": {"data=ordered", []string{"mkfs.ext4", "-q"}},
		// No periodic commit makes the pages of an unsynced write evictable.
		"ext4 with data=journal": {"data=journal,commit=3600", []string{"mkfs.ext4", "-q"}},
	} {
		t.Run(name, func(t *testing.T) {
			directory, image := mountImage(t, "4096", test.mountOptions, test.mkfs...)
			for fileName, isSynced := range map[string]bool{"synced..": true, "unsynced": false} {
				file, err := GetOSFS(directory).Open(fileName, Create|Direct)
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, file.Close()) })
				intact, damaged := bytes.Repeat([]byte(fileName), BlockSize/len(fileName)), make([]byte, BlockSize)
				buffer := GetBuffer(256 * BlockSize)
				copy(buffer, bytes.Repeat(intact, 256))
				_, err = file.WriteAt(buffer, 0)
				require.NoError(t, err)
				if isSynced {
					require.NoError(t, file.Sync())
				}
				requireBlocks := func(expected []byte, description string) {
					count, err := file.ReadAt(buffer[:3*BlockSize], 5*BlockSize)
					require.NoError(t, err)
					require.True(t, bytes.Equal(bytes.Repeat(expected, 3), buffer[:count]), "%s: expected the %s blocks", fileName, description)
				}
				requireBlocks(intact, "intact")
				replaceBlocks(t, image, intact, damaged)
				requireBlocks(damaged, "damaged")
			}
		})
	}
}

// Btrfs serves the direct reads of a compressed file from the page cache.
func TestDirectReadOfACompressedFileReachesTheDevice(t *testing.T) {
	directory, _ := mountImage(t, "4096", "compress-force=zlib,commit=3600", "mkfs.btrfs", "-q")
	for _, name := range strings.Split("abcdefghijklmnopqrstuvwxyz", "") { // Each read races with the writeback of its file.
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), bytes.Repeat([]byte("frame..."), 1<<17), 0o600))
		file, err := GetOSFS(directory).Open(name, Direct)
		require.NoError(t, err)
		hasReadDevice := detectDeviceReads(func() { _, err = file.ReadAt(GetBuffer(3*BlockSize), 5*BlockSize) })
		require.NoError(t, errors.Join(err, file.Close()))
		require.True(t, hasReadDevice, "file %s", name)
	}
}

// The pages of tmpfs are its storage, so a read must not wait for their eviction.
func TestDirectReadWorksWithoutADevice(t *testing.T) {
	directory := t.TempDir()
	if err := unix.Mount("none", directory, "tmpfs", 0, ""); err != nil {
		t.Skipf("needs root: %v", err)
	}
	defer func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
	file, err := GetOSFS(directory).Open("shard", Create|Direct)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	block := GetBuffer(BlockSize)
	_, err = file.WriteAt(block, 0)
	require.NoError(t, err)
	count, err := file.ReadAt(block, 0)
	require.NoError(t, err)
	require.Equal(t, BlockSize, count)
}
