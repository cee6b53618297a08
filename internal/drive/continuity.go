package drive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"sync"
)

// ErrRolledBack means that a filesystem has lost changes while this process was using it.
var ErrRolledBack = errors.New("an older copy has replaced its files")

// ContinuityMarker detects that a filesystem is rolled back under a running process, as when a
// copy is mounted over it or restored into it. A copy has the same identity, and the files that are
// already open keep working. So the marker is a random value that changes, and is read back by its path.
//
// It is never synced, and means nothing to the next process, whose start makes its sets check the drive anyway.
type ContinuityMarker struct {
	filesystem FS
	name       string

	lock chan struct{} // held during Verify
	// value is what the file holds, or nil if that is unknown.
	value []byte

	mutex    sync.Mutex
	file     File // stays open, so that a write misses a copy that is mounted over it
	isClosed bool
}

// NewContinuityMarker performs no I/O. The first Verify creates the file.
func NewContinuityMarker(filesystem FS, name string) *ContinuityMarker {
	return &ContinuityMarker{filesystem: filesystem, name: name, lock: make(chan struct{}, 1)}
}

// Verify returns ErrRolledBack if the file lacks the last value that was written. With hasChanged, it
// then writes a new one, which makes every existing copy detectable. An I/O error proves nothing, and is not returned.
func (m *ContinuityMarker) Verify(hasChanged bool) error {
	m.lock <- struct{}{}
	defer func() { <-m.lock }()
	if err := m.compareValue(); err != nil || m.value != nil && !hasChanged {
		return err
	}
	m.value = nil
	if file, value := m.getFile(), []byte(rand.Text()); file != nil {
		if _, err := file.WriteAt(value, 0); err == nil {
			m.value = value
		}
	}
	return m.compareValue()
}

func (m *ContinuityMarker) compareValue() error {
	if m.value == nil {
		return nil
	}
	file, err := m.filesystem.Open(m.name, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return ErrRolledBack
	} else if err != nil {
		return nil //nolint:nilerr // It proves nothing.
	}
	defer func() { _ = file.Close() }()
	stored := make([]byte, len(m.value))
	if size, err := file.Size(); err == nil && size < int64(len(stored)) {
		return ErrRolledBack
	}
	if _, err := file.ReadAt(stored, 0); err == nil && !bytes.Equal(stored, m.value) {
		return ErrRolledBack
	}
	return nil
}

// getFile returns nil if the file cannot be created, or the marker is closed. The caller holds lock.
func (m *ContinuityMarker) getFile() File {
	m.mutex.Lock()
	file, isClosed := m.file, m.isClosed
	m.mutex.Unlock()
	if file != nil || isClosed {
		return file
	}
	file, err := m.filesystem.Open(m.name, Create)
	if err != nil {
		return nil
	}
	m.mutex.Lock()
	m.file, isClosed = file, m.isClosed
	m.mutex.Unlock()
	if isClosed {
		m.Close()
		return nil
	}
	return file
}

// Close does not wait for a Verify that a hung filesystem blocks.
func (m *ContinuityMarker) Close() {
	m.mutex.Lock()
	file := m.file
	m.file, m.isClosed = nil, true
	m.mutex.Unlock()
	if file != nil {
		_ = file.Close() // Nothing depends on its content.
	}
}
