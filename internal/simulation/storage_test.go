package simulation

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
)

// deviceBytes is the size that every device reports. A fault fills it with other files.
const deviceBytes = 1 << 40

// storage is the devices of one machine, or an image of them. A fault of either is a fault of the machine's drive.
type storage struct {
	disk *drivetest.FS
	ssd  *drivetest.FS // the catalog directory; nil if the machine has none
}

func newStorage(hasSSD bool) storage {
	if hasSSD {
		return storage{drivetest.NewFS(), drivetest.NewFS()}
	}
	return storage{disk: drivetest.NewFS()}
}

func (s storage) listDevices() []*drivetest.FS {
	if s.ssd == nil {
		return []*drivetest.FS{s.disk}
	}
	return []*drivetest.FS{s.disk, s.ssd}
}

// drawDevices returns the disk, the SSD or both. It consumes one random number, with or without an SSD.
func (s storage) drawDevices(random *rand.Rand) storage {
	switch choice := random.IntN(3); {
	case s.ssd == nil || choice == 0:
		return storage{disk: s.disk}
	case choice == 1:
		return storage{ssd: s.ssd}
	}
	return s
}

// forEach calls action for each device that is not nil.
func (s storage) forEach(action func(*drivetest.FS)) {
	for _, device := range s.listDevices() {
		if device != nil {
			action(device)
		}
	}
}

func (s storage) String() string {
	switch {
	case s.ssd == nil:
		return "disk"
	case s.disk == nil:
		return "SSD"
	}
	return "disk and SSD"
}

// cloneAfterPowerLoss is drivetest.FS.CrashClone for every device.
func (s storage) cloneAfterPowerLoss(random *rand.Rand) storage {
	clone := storage{disk: s.disk.CrashClone(random)}
	if s.ssd != nil {
		clone.ssd = s.ssd.CrashClone(random)
	}
	return clone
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
