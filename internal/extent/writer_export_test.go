package extent

import (
	"time"

	"github.com/poolstore/poolstore/internal/drive"
)

func (c *WriteClient) CountSpoolFiles() int { return c.spool.fileCount }

// SuspendSpool makes the spool give no further file for duration.
func (c *WriteClient) SuspendSpool(duration time.Duration) {
	c.spool.retryTime = time.Now().Add(duration)
}

func (f *SpoolFile) GetFile() drive.File { return f.file }

func (w *Writer) OpenSegment() error { return w.openSegment() }

func (w *Writer) GetCurrentExtent() *extentHandle { return w.current.extent }
