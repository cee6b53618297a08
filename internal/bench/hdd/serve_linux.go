package hdd

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// maxConcurrentMounts overlaps the waits of mkfs.xfs.
	maxConcurrentMounts = 8
	// detachTimeout allows for a machine that is overloaded.
	detachTimeout = 30 * time.Second
)

// imageFile backs one loop device. Its data is in memory.
type imageFile struct {
	fs.Inode
	disk       *disk
	isTimingOn *atomic.Bool
	image      *image
	size       uint64
}

func (f *imageFile) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, f.size
	return 0
}

func (f *imageFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES, 0
}

func (f *imageFile) Read(
	_ context.Context, _ fs.FileHandle, data []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	if f.isTimingOn.Load() {
		f.disk.read(offset, int64(len(data)))
	}
	return fuse.ReadResultData(data), fs.ToErrno(f.image.read(data, offset))
}

func (f *imageFile) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	if f.isTimingOn.Load() {
		f.disk.write(offset, int64(len(data)))
	}
	return uint32(len(data)), fs.ToErrno(f.image.write(data, offset))
}

func (f *imageFile) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	if f.isTimingOn.Load() {
		f.disk.flush()
	}
	return 0
}

// controlFile returns the statistics when read, and takes "on" or "off" when written.
type controlFile struct {
	fs.Inode
	disks      []*disk
	isTimingOn atomic.Bool
}

func (f *controlFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	stats := make([]Stats, len(f.disks))
	for index, d := range f.disks {
		stats[index] = d.getStats()
	}
	snapshot, err := json.Marshal(stats)
	return &snapshot, fuse.FOPEN_DIRECT_IO, fs.ToErrno(err)
}

func (f *controlFile) Read(
	_ context.Context, handle fs.FileHandle, data []byte, offset int64,
) (fuse.ReadResult, syscall.Errno) {
	snapshot := *handle.(*[]byte)
	count := copy(data, snapshot[min(int(offset), len(snapshot)):])
	return fuse.ReadResultData(data[:count]), 0
}

func (f *controlFile) Setattr(context.Context, fs.FileHandle, *fuse.SetAttrIn, *fuse.AttrOut) syscall.Errno {
	return 0
}

func (f *controlFile) Write(_ context.Context, _ fs.FileHandle, data []byte, _ int64) (uint32, syscall.Errno) {
	value := strings.TrimSpace(string(data))
	if value != "on" && value != "off" {
		return 0, syscall.EINVAL
	}
	f.isTimingOn.Store(value == "on")
	return uint32(len(data)), 0
}

func runCommand(arguments ...string) (string, error) {
	output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", strings.Join(arguments, " "), err, output)
	}
	return strings.TrimSpace(string(output)), err
}

// mountImage leaves a loop device that detaches itself when mountPoint is unmounted.
func mountImage(image, mountPoint string) error {
	device, err := runCommand("losetup", "--find", "--show", "--direct-io=on", "--sector-size=4096", image)
	if err != nil {
		return err
	}
	queue := filepath.Join("/sys/block", filepath.Base(device), "queue")
	err = errors.Join(os.MkdirAll(mountPoint, 0o755),
		os.WriteFile(queue+"/rotational", []byte("1"), 0), os.WriteFile(queue+"/scheduler", []byte("mq-deadline"), 0))
	if err == nil {
		_, err = runCommand("mkfs.xfs", "-q", "-K", "-l", "size=64m", device)
	}
	if err == nil {
		_, err = runCommand("mount", "-o", "noatime", device, mountPoint)
	}
	_, detachErr := runCommand("losetup", "--detach", device)
	return errors.Join(err, detachErr)
}

// Serve mounts the disks with the timing on, prints "ready" to output, and unmounts them when ctx ends.
// The calling process must not use the disks itself: its own I/O could block the threads that serve it.
func Serve(ctx context.Context, config Config, output io.Writer) error {
	imageDirectory := filepath.Dir(getControlPath(config.Directory))
	if err := os.MkdirAll(imageDirectory, 0o755); err != nil {
		return err
	}
	root := &fs.Inode{}
	server, err := fs.Mount(imageDirectory, root, &fs.Options{MountOptions: fuse.MountOptions{
		Name: "hdd", DirectMountStrict: true, MaxWrite: 1 << 20, MaxBackground: 4096,
		DisableXAttrs: true, DisableSplice: true, ExtraCapabilities: fuse.CAP_ASYNC_DIO,
	}})
	if err != nil {
		return fmt.Errorf("mount FUSE on %s (needs root and /dev/fuse): %w", imageDirectory, err)
	}
	addFile := func(name string, file fs.InodeEmbedder) {
		root.AddChild(name, root.NewPersistentInode(ctx, file, fs.StableAttr{}), false)
	}
	control := &controlFile{}
	for range config.Count {
		control.disks = append(control.disks, newDisk(config.SeekTime, config.MiBPerSecond*(1<<20), config.Slowdown))
	}
	addFile(controlFileName, control)

	var mounts errgroup.Group
	mounts.SetLimit(maxConcurrentMounts)
	mountPoints := config.ListMountPoints()
	for index, mountPoint := range mountPoints {
		name := filepath.Base(mountPoint)
		file := &imageFile{disk: control.disks[index], isTimingOn: &control.isTimingOn, size: uint64(config.GiB << 30)}
		mounts.Go(func() (err error) {
			if file.image, err = newImage(name, config.GiB<<30); err != nil {
				return err
			}
			addFile(name, file)
			return mountImage(filepath.Join(imageDirectory, name), mountPoint)
		})
	}
	for index := range config.SSDCount {
		mountPoint := filepath.Join(config.GetSSDDirectory(), fmt.Sprint("node-", index+1))
		mountPoints = append(mountPoints, mountPoint)
		mounts.Go(func() error {
			return errors.Join(os.MkdirAll(mountPoint, 0o755), unix.Mount("ssd", mountPoint, "tmpfs", 0, fmt.Sprint("size=", config.SSDBytes)))
		})
	}
	err = mounts.Wait()
	if err == nil {
		control.isTimingOn.Store(true)
		_, err = io.WriteString(output, readyLine)
	}
	if err == nil {
		<-ctx.Done()
	}
	control.isTimingOn.Store(false)
	unmountDisks(mountPoints)
	return errors.Join(err, unmountImages(server, imageDirectory))
}

// unmountImages waits for the loop devices, which detach asynchronously. A mount namespace that was created
// meanwhile keeps them attached. A lazy unmount then still leaves no dead mount in this one.
func unmountImages(server *fuse.Server, directory string) error {
	for deadline := time.Now().Add(detachTimeout); ; time.Sleep(100 * time.Millisecond) {
		if server.Unmount() == nil {
			return nil
		} else if time.Now().After(deadline) {
			return unix.Unmount(directory, unix.MNT_DETACH)
		}
	}
}

func unmountDisks(mountPoints []string) {
	var unmounts sync.WaitGroup
	for _, mountPoint := range mountPoints {
		unmounts.Go(func() {
			// The filesystem needs this process until its last user has exited.
			for unix.Unmount(mountPoint, 0) == unix.EBUSY {
				log.Printf("%s is busy; stop the processes that use it", mountPoint)
				time.Sleep(5 * time.Second)
			}
		})
	}
	unmounts.Wait()
}

// getProcessAttributes keeps an interrupt of the terminal from the emulator, which must outlive
// the disks' users, and makes it unmount if its parent dies.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
}
