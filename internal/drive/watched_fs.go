package drive

import "github.com/cockroachdb/pebble/v2/vfs"

// watchedFS reports opens and reads to a Watchdog, whose probe reads nothing from the device.
type watchedFS struct {
	FS
	watchdog *Watchdog
}

func (f watchedFS) Open(name string, flags OpenFlags) (File, error) {
	defer f.watchdog.endOperation(f.watchdog.beginOperation())
	file, err := f.FS.Open(name, flags)
	if err != nil {
		return nil, err
	}
	return watchedFile{file, f.watchdog}, nil
}

func (f watchedFS) List(directory string) ([]string, error) {
	defer f.watchdog.endOperation(f.watchdog.beginOperation())
	return f.FS.List(directory)
}

func (f watchedFS) GetUsage() (Usage, error) {
	defer f.watchdog.endOperation(f.watchdog.beginOperation())
	return f.FS.GetUsage()
}

func (f watchedFS) GetPebbleFS(directory string) (vfs.FS, string) {
	filesystem, directory := f.FS.GetPebbleFS(directory)
	return watchedPebbleFS{filesystem, f.watchdog}, directory
}

type watchedFile struct {
	File
	watchdog *Watchdog
}

func (f watchedFile) ReadAt(destination []byte, offset int64) (int, error) {
	defer f.watchdog.endOperation(f.watchdog.beginOperation())
	return f.File.ReadAt(destination, offset)
}

type watchedPebbleFS struct {
	vfs.FS
	watchdog *Watchdog
}

func (f watchedPebbleFS) Unwrap() vfs.FS { return f.FS }

func (f watchedPebbleFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	defer f.watchdog.endOperation(f.watchdog.beginOperation())
	file, err := f.FS.Open(name, options...)
	if err != nil {
		return nil, err
	}
	return watchedPebbleFile{file, f.watchdog}, nil
}

type watchedPebbleFile struct {
	vfs.File
	watchdog *Watchdog
}

func (f watchedPebbleFile) Read(destination []byte) (int, error) {
	defer f.watchdog.endOperation(f.watchdog.beginOperation())
	return f.File.Read(destination)
}

func (f watchedPebbleFile) ReadAt(destination []byte, offset int64) (int, error) {
	defer f.watchdog.endOperation(f.watchdog.beginOperation())
	return f.File.ReadAt(destination, offset)
}

// Prefetch blocks while the kernel reads the file's block map.
func (f watchedPebbleFile) Prefetch(offset, length int64) error {
	defer f.watchdog.endOperation(f.watchdog.beginOperation())
	return f.File.Prefetch(offset, length)
}
