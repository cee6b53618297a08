package drivestore

import (
	"math"
	"sync"
	"syscall"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// maxCachedFiles covers the extents that one drive is writing, and those that clients read most.
	maxCachedFiles = 512
	// maxActiveFiles is above any device's useful queue depth. It also bounds the threads that a hung drive blocks.
	maxActiveFiles = 256
	// descriptorDivisor gives shard files a quarter of the process's descriptors. Connections and catalogs use the
	// rest.
	descriptorDivisor = 4
	// minOpenFiles lets a drive overlap a few transfers under any limit.
	minOpenFiles = 8
)

// getDescriptorShare returns how many shard files each of driveCount drives may keep open.
func getDescriptorShare(driveCount int) int {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return minOpenFiles
	}
	return max(int(min(limit.Cur, math.MaxInt32))/descriptorDivisor/driveCount, minOpenFiles)
}

type fileKey struct {
	extent record.ExtentID
	mode   drive.OpenFlags // drive.Direct or 0
}

// cachedFile is closed when the cache and every user have released it.
type cachedFile struct {
	drive.File
	references int
}

// fileCache keeps shard files open. It evicts at random. A user holds one file at a time.
type fileCache struct {
	fs       drive.FS
	capacity int
	users    chan struct{} // has one element for each acquired file

	mutex sync.Mutex
	files map[fileKey]*cachedFile
	// generation counts invalidations. A file opened across one may already be unlinked, and is not cached.
	generation uint64
}

// newFileCache returns a cache that never has more than maxOpenFiles open.
func newFileCache(fs drive.FS, maxOpenFiles int) *fileCache {
	return &fileCache{
		fs: fs, files: map[fileKey]*cachedFile{},
		capacity: min(maxOpenFiles/2, maxCachedFiles), users: make(chan struct{}, min(maxOpenFiles/2, maxActiveFiles)),
	}
}

// acquireFile waits while too many files are in use. If the process has no
// descriptor left, it closes the cached files and tries again.
func (c *fileCache) acquireFile(id record.ExtentID, flags drive.OpenFlags) (*cachedFile, error) {
	c.users <- struct{}{}
	file, err := c.openFile(id, flags)
	if protocol.MatchesAny(err, syscall.EMFILE, syscall.ENFILE) {
		c.closeAll()
		file, err = c.openFile(id, flags)
	}
	if err != nil {
		<-c.users
	}
	return file, err
}

func (c *fileCache) releaseFile(file *cachedFile) {
	c.dropReference(file)
	<-c.users
}

func (c *fileCache) openFile(id record.ExtentID, flags drive.OpenFlags) (*cachedFile, error) {
	key := fileKey{id, flags & drive.Direct}
	c.mutex.Lock()
	file, generation := c.files[key], c.generation
	if file != nil {
		file.references++
	}
	c.mutex.Unlock()
	if file != nil {
		return file, nil
	}
	opened, err := c.fs.Open(format.GetShardPath(id), flags)
	if err != nil {
		return nil, err
	}
	file = &cachedFile{File: opened, references: 1}
	c.dropReference(c.insertFile(key, file, generation))
	return file, nil
}

func (c *fileCache) insertFile(key fileKey, file *cachedFile, generation uint64) (evicted *cachedFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files[key] != nil || c.generation != generation {
		return nil
	}
	if len(c.files) >= c.capacity {
		for evictedKey := range c.files {
			evicted = c.files[evictedKey]
			delete(c.files, evictedKey)
			break
		}
	}
	file.references++
	c.files[key] = file
	return evicted
}

func (c *fileCache) dropReference(file *cachedFile) {
	if file == nil {
		return
	}
	c.mutex.Lock()
	file.references--
	isUnused := file.references == 0
	c.mutex.Unlock()
	if isUnused {
		_ = file.Close() // Durability depends on Sync alone.
	}
}

// invalidateExtent makes the next acquireFile open the path again.
func (c *fileCache) invalidateExtent(id record.ExtentID) {
	for _, key := range []fileKey{{id, 0}, {id, drive.Direct}} {
		c.mutex.Lock()
		file := c.files[key]
		delete(c.files, key)
		c.generation++
		c.mutex.Unlock()
		c.dropReference(file)
	}
}

// closeAll empties the cache. A file that is in use stays open until it is released.
func (c *fileCache) closeAll() {
	c.mutex.Lock()
	files := c.files
	c.files = map[fileKey]*cachedFile{}
	c.mutex.Unlock()
	for _, file := range files {
		c.dropReference(file)
	}
}
