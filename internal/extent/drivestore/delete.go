package drivestore

import (
	"context"
	"errors"
	"io/fs"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// handleDelete removes extents that a committed log entry has dropped, and whose IDs are never assigned again.
// It does not sync: a file that comes back is deleted again.
func (s *store) handleDelete(_ context.Context, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	isGradual, ids := reader.Bool(), protocol.ReadExtentIDs(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	removeFile := s.fs.Remove
	if isGradual {
		removeFile = s.reclaimer.Remove
	}
	for _, id := range ids {
		unlock := s.lockExtent(id)
		err := removeFile(format.GetShardPath(id))
		s.forgetExtent(id)
		unlock()
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, s.runWrite(func() error { return err })
		}
		s.journal.releaseTail(id, protocol.EndOfExtent)
	}
	return nil, nil
}

// newReclaimer takes a nil scheduler for a staging SSD. A drive's two reclaimers share the descriptors that its file cache leaves.
func (s *Server) newReclaimer(filesystem drive.FS, scheduler *drive.Scheduler) *drive.Reclaimer {
	spareFileCount := s.maxOpenFiles - min(s.maxOpenFiles/2, maxCachedFiles) - min(s.maxOpenFiles/2, maxActiveFiles)
	return drive.NewReclaimer(drive.ReclaimerConfig{
		FS: filesystem, NodeGate: s.config.Transport.GetLink().Gate, Scheduler: scheduler, MaxOpenFiles: spareFileCount / 2,
	})
}
