package extent

import (
	"sync"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
)

const maxCachedFiles = 512

type fileKey struct {
	extent record.ExtentID
	mode   drive.OpenFlags // drive.Direct or 0
}

// cachedFile is closed when the cache and every user have released it.
type cachedFile struct {
	drive.File
	references int
}

// fileCache keeps shard files open. It evicts at random.
type fileCache struct {
	fs drive.FS

	mutex sync.Mutex
	files map[fileKey]*cachedFile
	// generation counts invalidations. A file opened across one may already be unlinked, and is not cached.
	generation uint64
}

func newFileCache(fs drive.FS) *fileCache {
	return &fileCache{fs: fs, files: map[fileKey]*cachedFile{}}
}

func (c *fileCache) acquireFile(id record.ExtentID, flags drive.OpenFlags) (*cachedFile, error) {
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
	opened, err := c.fs.Open(getShardPath(id), flags)
	if err != nil {
		return nil, err
	}
	file = &cachedFile{File: opened, references: 1}
	c.releaseFile(c.insertFile(key, file, generation))
	return file, nil
}

func (c *fileCache) insertFile(key fileKey, file *cachedFile, generation uint64) (evicted *cachedFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files[key] != nil || c.generation != generation {
		return nil
	}
	if len(c.files) >= maxCachedFiles {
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

func (c *fileCache) releaseFile(file *cachedFile) {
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
		c.releaseFile(file)
	}
}

// closeAll must not run concurrently with other methods.
func (c *fileCache) closeAll() {
	for key := range c.files {
		c.invalidateExtent(key.extent)
	}
}
