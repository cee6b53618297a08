package audit

import (
	"os"
	"path/filepath"
)

// lossCounter carries Log.lostCount across a restart, as the length of a sparse file. The file is created
// in advance, so an update needs no space on a full disk.
type lossCounter struct {
	path        string
	storedCount int
}

// openLossCounter uses a name that the pattern of the log's files does not match.
func openLossCounter(logPath string) *lossCounter {
	c := &lossCounter{path: filepath.Join(filepath.Dir(logPath), "."+filepath.Base(logPath)+".dropped")}
	if info, err := os.Stat(c.path); err == nil {
		c.storedCount = int(info.Size())
	} else {
		c.storeCount(0)
	}
	return c
}

// storeCount leaves storedCount unchanged after an error, so that the caller retries. The log's own writes report a failed disk.
func (c *lossCounter) storeCount(count int) {
	file, err := os.OpenFile(c.path, os.O_WRONLY|os.O_CREATE, fileMode)
	if err != nil {
		return
	}
	if file.Truncate(int64(count)) == nil {
		c.storedCount = count
	}
	_ = file.Close() // nothing was written
}
