package simulation

import (
	"cmp"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

// deviceBytes is the size that every device reports. A fault fills it with other files.
const deviceBytes = 1 << 40

// The devices that a machine may have. Each disk is a drive, and the SSD is their catalog directory.
const (
	firstDisk = iota
	secondDisk
	ssdIndex
	deviceCount
)

var devicePaths = [deviceCount]string{"/disk-1", "/disk-2", "/ssd"}

// storage is the devices of one machine, an image of them, or a selection. An absent device is nil.
// A fault of the SSD is a fault of each drive.
type storage [deviceCount]*drivetest.FS

func newStorage(diskCount int, hasSSD bool) (s storage) {
	for index := range s {
		if index < diskCount || index == ssdIndex && hasSSD {
			s[index] = drivetest.NewFS()
		}
	}
	return s
}

func (s storage) getSSD() *drivetest.FS { return s[ssdIndex] }

// getDisk returns the disk of a drive in the map.
func (s storage) getDisk(drive *clustermap.Drive) *drivetest.FS {
	return s[slices.Index(devicePaths[:], drive.Path)]
}

func (s storage) listDevices() []*drivetest.FS {
	return slices.DeleteFunc(s[:], func(device *drivetest.FS) bool { return device == nil })
}

func (s storage) forEach(action func(*drivetest.FS)) {
	for _, device := range s.listDevices() {
		action(device)
	}
}

func (s storage) transform(convert func(*drivetest.FS) *drivetest.FS) storage {
	for index, device := range s {
		if device != nil {
			s[index] = convert(device)
		}
	}
	return s
}

// drawDevices returns one of the devices, or all. It consumes one random number, however many there are.
func (s storage) drawDevices(random *rand.Rand) storage {
	devices := s.listDevices()
	choice := random.IntN(12) % (len(devices) + 1) // 12 is a multiple of each number of choices.
	return s.transform(func(device *drivetest.FS) *drivetest.FS {
		if choice < len(devices) && device != devices[choice] {
			return nil
		}
		return device
	})
}

// replace returns s with those devices of replacement that are present.
func (s storage) replace(replacement storage) storage {
	for index := range s {
		s[index] = cmp.Or(replacement[index], s[index])
	}
	return s
}

func (s storage) String() string {
	var paths []string
	for index, device := range s {
		if device != nil {
			paths = append(paths, devicePaths[index])
		}
	}
	return strings.Join(paths, " and ")
}

// cloneAfterPowerLoss is drivetest.FS.CrashClone for every device.
func (s storage) cloneAfterPowerLoss(random *rand.Rand) storage {
	return s.transform(func(device *drivetest.FS) *drivetest.FS { return device.CrashClone(random) })
}

// createEmpty returns new devices of the same kinds.
func (s storage) createEmpty() storage {
	return s.transform(func(*drivetest.FS) *drivetest.FS { return drivetest.NewFS() })
}

// setAvailableBytes simulates other files that leave so many bytes of the device free.
func setAvailableBytes(device *drivetest.FS, availableBytes int64) {
	device.SetCapacity(deviceBytes)
	usage, _ := device.GetUsage() // never fails
	device.SetCapacity(deviceBytes - usage.AvailableBytes + availableBytes)
}

// gate blocks its callers while it is closed. The zero value is open.
type gate struct{ opened atomic.Pointer[chan struct{}] }

func (g *gate) close() { g.opened.CompareAndSwap(nil, new(make(chan struct{}))) }

func (g *gate) open() {
	if opened := g.opened.Swap(nil); opened != nil {
		close(*opened)
	}
}

// waitUntilOpen returns false if cancelled ends the wait.
func (g *gate) waitUntilOpen(cancelled <-chan struct{}) bool {
	if opened := g.opened.Load(); opened != nil {
		select {
		case <-*opened:
		case <-cancelled:
			return false
		}
	}
	return true
}

// deviceTiming is the latency of one device. It belongs to the machine, so it outlasts a restart.
type deviceTiming struct {
	syncDelay atomic.Int64 // nanoseconds
	hang      gate
	// seekTime is added to each sync and each read of a shard. With it, the drive's scheduler finds a hard disk.
	seekTime time.Duration
}

// serverFS adds latency, hangs and silent corruption to a device. Pebble's files get none
// of them: it holds mutexes during I/O, which would stop simulated time.
type serverFS struct {
	drive.FS
	server *server
	timing *deviceTiming
	// stopped ends a hang with the process, whose goroutines must exit.
	stopped <-chan struct{}
}

type serverFile struct {
	drive.File
	serverFS   serverFS
	name       string
	isNewShard bool
}

// GetPebbleFS hides the mark for which the catalog would write columnar blocks. TestSeeds makes row blocks safe.
func (f serverFS) GetPebbleFS(directory string) (vfs.FS, string) {
	marked, path := f.FS.GetPebbleFS(directory)
	return struct{ vfs.FS }{marked}, path
}

func (f serverFS) GetUsage() (drive.Usage, error) {
	usage, err := f.FS.GetUsage()
	usage.TotalBytes = deviceBytes
	if f.timing == &f.server.timings[ssdIndex] {
		usage.TotalBytes = cmp.Or(f.server.smallSSDBytes.Load(), deviceBytes)
	}
	return usage, err
}

func (f serverFS) Open(name string, flags drive.OpenFlags) (drive.File, error) {
	f.server.reportAccess(name)
	file, err := f.FS.Open(name, flags&^drive.Create)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		file, err = f.FS.Open(name, flags)
	}
	if err != nil {
		return nil, err
	}
	isNewShard := isNew && strings.HasPrefix(name, shardDirectory) && f.server.corruptsNewShards.Load()
	return serverFile{file, f, name, isNewShard}, nil
}

func (f serverFile) Sync() error {
	f.serverFS.server.syncCount.Add(1)
	time.Sleep(f.serverFS.timing.seekTime + time.Duration(f.serverFS.timing.syncDelay.Load()))
	f.serverFS.timing.hang.waitUntilOpen(f.serverFS.stopped)
	return f.File.Sync()
}

func (f serverFile) ReadAt(data []byte, offset int64) (int, error) {
	if strings.HasPrefix(f.name, shardDirectory) {
		time.Sleep(f.serverFS.timing.seekTime)
		f.serverFS.timing.hang.waitUntilOpen(f.serverFS.stopped)
	}
	return f.File.ReadAt(data, offset)
}

func (f serverFile) WriteAt(data []byte, offset int64) (int, error) {
	f.serverFS.server.reportAccess(f.name)
	if f.isNewShard && f.serverFS.server.corruptsNewShards.Load() {
		data = append(drive.AllocateAligned(len(data))[:0], data...)
		for i := 0; i < len(data); i += 64 {
			data[i] ^= 1
		}
	}
	return f.File.WriteAt(data, offset)
}
