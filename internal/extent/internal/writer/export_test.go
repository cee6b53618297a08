package writer

import (
	"time"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
)

func (c *WriteClient) CountSpoolFiles() int { return c.spool.fileCount }

// SuspendSpool makes the spool give no further file for duration.
func (c *WriteClient) SuspendSpool(duration time.Duration) {
	c.spool.retryTime = time.Now().Add(duration)
}

func (f *SpoolFile) GetFile() drive.File { return f.file }

func (w *Writer) OpenSegment() error { return w.openSegment() }

func (w *Writer) GetCurrentExtent() *members.Extent { return w.current.extent }

const (
	LargeUploadSyncBytes = largeUploadSyncBytes
	SpoolDivisor         = spoolDivisor
	SyncIntervalBytes    = syncIntervalBytes
)
