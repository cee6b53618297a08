// Package volume mounts small filesystems that a test can fill and freeze. Each is an ext4
// filesystem in a sparse image file, so its size and the space that is taken from it cost nothing.
package volume

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
)

// ballastName is the file that stands for the other users of a filesystem.
const ballastName = "ballast"

// Volume is a mounted filesystem. It is not safe for concurrent use.
type Volume struct {
	Directory string
	isFrozen  bool
}

// CheckSupport returns the reason why this process cannot mount volumes, or nil.
func CheckSupport() error {
	_, mkfsErr := exec.LookPath("mkfs.ext4")
	_, loopErr := os.Stat("/dev/loop-control")
	if mkfsErr != nil || loopErr != nil || os.Geteuid() != 0 {
		return errors.New("mounting a filesystem needs Linux, root, loop devices and mkfs.ext4")
	}
	return nil
}

func runCommand(arguments ...string) error {
	output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// Mount creates directory and mounts an empty filesystem on it. The image is deleted when it is unmounted.
func Mount(directory string, sizeBytes int64) (*Volume, error) {
	image := directory + ".image"
	err := errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(image, nil, 0o600), os.Truncate(image, sizeBytes))
	if err == nil {
		const sparseOptions = "lazy_itable_init=1,lazy_journal_init=1,nodiscard"
		err = runCommand("mkfs.ext4", "-q", "-m", "0", "-b", "4096", "-E", sparseOptions, image)
	}
	if err == nil {
		err = runCommand("mount", "-o", "loop,noatime,noinit_itable,discard", image, directory)
	}
	return &Volume{Directory: directory}, errors.Join(err, os.Remove(image))
}

// GetSpace returns the filesystem's size and its free space, in bytes.
func (v *Volume) GetSpace() (totalBytes, availableBytes int64, err error) {
	var status syscall.Statfs_t
	err = syscall.Statfs(v.Directory, &status)
	return int64(status.Blocks) * int64(status.Bsize), int64(status.Bavail) * int64(status.Bsize), err
}

// Fill takes the space that is free beyond a share of the filesystem, between 0 and 1.
// With a share of 0, the next block that anyone allocates fails.
func (v *Volume) Fill(freeShare float64) error {
	totalBytes, availableBytes, err := v.GetSpace()
	path, byteCount := filepath.Join(v.Directory, ballastName), availableBytes-int64(freeShare*float64(totalBytes))
	if err != nil || byteCount <= 0 {
		return err
	}
	if info, err := os.Stat(path); err == nil {
		byteCount += info.Size()
	}
	if freeShare == 0 {
		byteCount = totalBytes // ext4 keeps what it has allocated when the space runs out.
	}
	err = runCommand("fallocate", "--length", fmt.Sprint(byteCount), path)
	if _, remainingBytes, _ := v.GetSpace(); remainingBytes < 1<<20 {
		return nil
	}
	return err
}

// FillCatalogReserves is Fill for the catalog-dir of a stopped node. It leaves its replicas no space to open in.
func (v *Volume) FillCatalogReserves() error {
	reserves, reserveErr := filepath.Glob(filepath.Join(v.Directory, "catalog-*", "reserve"))
	segments, segmentErr := filepath.Glob(filepath.Join(v.Directory, "staging-*", "*"))
	err := errors.Join(reserveErr, segmentErr)
	for _, name := range reserves {
		err = errors.Join(err, os.RemoveAll(name))
	}
	// A second link keeps the blocks of the staged pieces that the node deletes after its restart.
	for _, name := range segments {
		if linkErr := os.Link(name, filepath.Join(v.Directory, ballastName+"-"+filepath.Base(name))); !os.IsExist(linkErr) {
			err = errors.Join(err, linkErr)
		}
	}
	// The freeze commits the journal, before which ext4 does not let Fill take the freed blocks.
	return errors.Join(err, v.Freeze(), v.Thaw(), v.Fill(0))
}

// Release gives back the space that Fill has taken.
func (v *Volume) Release() error {
	names, err := filepath.Glob(filepath.Join(v.Directory, ballastName+"*"))
	for _, name := range names {
		err = errors.Join(err, os.Remove(name))
	}
	return err
}

// Freeze blocks every change to the filesystem until Thaw. A blocked process cannot be killed.
func (v *Volume) Freeze() error {
	err := runCommand("fsfreeze", "--freeze", v.Directory)
	v.isFrozen = v.isFrozen || err == nil
	return err
}

// Thaw reverses Freeze, if that was called.
func (v *Volume) Thaw() error {
	if !v.isFrozen {
		return nil
	}
	v.isFrozen = false
	return runCommand("fsfreeze", "--unfreeze", v.Directory)
}

// Unmount detaches the filesystem. Its data is lost once its last user has exited.
func (v *Volume) Unmount() error {
	return errors.Join(v.Thaw(), runCommand("umount", "--lazy", v.Directory))
}

// Empty deletes everything in directory, which may be a mount point.
func Empty(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}
