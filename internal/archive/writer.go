package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// Removals and deletions wait for log blocks, so those precede a move's writes. A checkpoint only shortens a restore.
const (
	logClass        = admission.ClassUrgentRepair
	checkpointClass = admission.ClassRepair
)

var errCatalogFull = rpc.NewError("archive.catalog_full", "the catalog's filesystem has no space for a snapshot")

// writeRequest asks a voter to archive its replica up to at least Index, which was committed after Time.
type writeRequest struct {
	Set        clustermap.SetID `json:"set"`
	Lineage    uint64           `json:"lineage"`
	Generation uint64           `json:"generation"`
	Index      uint64           `json:"index"`
	Time       uint64           `json:"time"`
	// After is the end of the archived log, and Checkpoint the ID of a new checkpoint.
	After      replica.Position `json:"after,omitzero"`
	Checkpoint uint64           `json:"checkpoint,omitempty"`
}

type writeReply struct {
	Last  replica.Position `json:"last"`
	Bytes int64            `json:"bytes"`
}

func (s *Service) findReplica(id clustermap.SetID) (*replica.Group, *setDrives, error) {
	set := s.config.Catalogs.GetSet(id)
	if set == nil {
		return nil, nil, fmt.Errorf("%w %d", catalog.ErrNoReplica, id)
	}
	drives, err := s.getDrives(id)
	return set.Group(), drives, err
}

// handleWriteLog writes one block, which ends before request.Index if it is full.
func (s *Service) handleWriteLog(ctx context.Context, _ clustermap.NodeID, request writeRequest) (writeReply, error) {
	group, drives, err := s.findReplica(request.Set)
	if err != nil {
		return writeReply{}, err
	}
	entries, err := group.ReadEntries(ctx, request.Generation, request.After, request.Index, drives.getBlockBytes())
	if err != nil {
		return writeReply{}, err
	}
	last := request.After
	if len(entries) > 0 {
		last = entries[len(entries)-1].Position
	}
	b := block{
		lineage: request.Lineage, generation: request.Generation,
		afterTerm: request.After.Term, afterIndex: request.After.Index, lastTerm: last.Term, lastIndex: last.Index,
	}
	if last.Index >= request.Index {
		b.time = request.Time
	}
	payload := encodeEntries(entries)
	return writeReply{last, int64(len(payload))}, drives.writeBlock(admission.WithClass(ctx, logClass), b, payload)
}

func encodeEntries(entries []replica.Entry) []byte {
	var encoded []byte
	for _, entry := range entries {
		encoded = codec.AppendBytes(codec.AppendUvarint(encoded, entry.Term), entry.Data)
	}
	return s2.Encode(nil, encoded)
}

func decodeEntries(b block, payload []byte) (entries []replica.Entry, err error) {
	if size, err := s2.DecodedLen(payload); err != nil || size > maxBlockBytes {
		return nil, fmt.Errorf("%w: log block of %d bytes: %v", codec.ErrMalformed, size, err)
	}
	encoded, err := s2.Decode(nil, payload)
	if err != nil {
		return nil, err
	}
	reader := codec.NewReader(encoded)
	for index := b.afterIndex; index < b.lastIndex && reader.Err() == nil; index++ {
		entries = append(entries, replica.Entry{Position: replica.Position{Term: reader.Uvarint(), Index: index + 1}, Data: reader.Bytes()})
	}
	return entries, reader.Finish()
}

func (s *Service) handleWriteCheckpoint(ctx context.Context, _ clustermap.NodeID, request writeRequest) (reply writeReply, err error) {
	group, drives, err := s.findReplica(request.Set)
	if err != nil {
		return reply, err
	}
	if err := s.checkpoints.Acquire(ctx, 1); err != nil {
		return reply, err
	}
	defer s.checkpoints.Release(1)
	set := s.config.Catalogs.GetSet(request.Set)
	if set == nil || !set.HasSpaceForSnapshot() {
		return reply, errCatalogFull
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go cancelWhenFull(ctx, set, cancel)
	err = group.ReadSnapshot(ctx, request.Generation, request.Index, func(ctx context.Context, snapshot replica.Snapshot, last replica.Position) error {
		parts := &checkpointWriter{ctx: admission.WithClass(ctx, checkpointClass), drives: drives, next: block{
			lineage: request.Lineage, generation: request.Generation, lastTerm: last.Term, lastIndex: last.Index,
			checkpoint: request.Checkpoint, time: request.Time,
		}}
		compressor := s2.NewWriter(parts, s2.WriterConcurrency(1))
		if _, err := snapshot.WriteTo(compressor); err != nil {
			return err
		}
		if err := compressor.Close(); err != nil {
			return err
		}
		parts.next.partCount = parts.next.part + 1
		err := parts.writePart()
		reply = writeReply{last, parts.writtenBytes}
		return err
	})
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return reply, err
}

// cancelWhenFull ends a checkpoint before its snapshot, which pins the tables that compactions replace, fills the SSD.
func cancelWhenFull(ctx context.Context, set *catalogserver.Set, cancel context.CancelCauseFunc) {
	for wait.Sleep(ctx, spacePollInterval) == nil {
		if !set.HasSpaceForSnapshot() {
			cancel(errCatalogFull)
		}
	}
}

// checkpointWriter cuts a stream into blocks. It holds back the last one, which must say that it is the last.
type checkpointWriter struct {
	ctx          context.Context
	drives       *setDrives
	next         block
	buffer       []byte
	writtenBytes int64
}

func (w *checkpointWriter) Write(data []byte) (int, error) {
	if len(w.buffer) > 0 && len(w.buffer)+len(data) > w.drives.getBlockBytes() {
		if err := w.writePart(); err != nil {
			return 0, err
		}
	}
	w.buffer = append(w.buffer, data...)
	return len(data), w.ctx.Err()
}

func (w *checkpointWriter) writePart() error {
	err := w.drives.writeBlock(w.ctx, w.next, w.buffer)
	w.writtenBytes, w.buffer = w.writtenBytes+int64(len(w.buffer)), w.buffer[:0]
	w.next.part++
	return err
}

// rebuildRequest asks for the pieces of Missing. Piece is the name of any piece of the block.
type rebuildRequest struct {
	Piece          string           `json:"piece"`
	StoringMembers extent.MemberSet `json:"holders"`
	Missing        extent.MemberSet `json:"missing"`
}

// handleRebuild returns the members that have not taken their piece. It fails only if the block cannot be read.
func (s *Service) handleRebuild(ctx context.Context, _ clustermap.NodeID, request rebuildRequest) (extent.MemberSet, error) {
	b, _, nameErr := parsePieceName(request.Piece)
	drives, err := s.getDrives(clustermap.SetID(b.set))
	if err := errors.Join(nameErr, err); err != nil {
		return 0, err
	}
	ctx = admission.WithClass(ctx, admission.ClassUrgentRepair)
	members := b.getMembers() & drives.getAllMembers()
	payload, err := drives.readBlock(ctx, b, request.StoringMembers&members)
	if err != nil {
		return 0, err
	}
	failed, _ := drives.writePieces(ctx, b, payload, request.Missing&members, drives.dataShards)
	return failed, ctx.Err()
}

// handleReleaseLog takes: version(1) set generation index. The voter may truncate its log up to that index.
func (s *Service) handleReleaseLog(_ clustermap.NodeID, message []byte) {
	reader := codec.NewReader(message)
	reader.ExpectVersion("archive message", requestVersion)
	id, mark := clustermap.SetID(reader.Uvarint()), clustermap.CommitMark{Generation: reader.Uvarint(), Index: reader.Uvarint()}
	if set := s.config.Catalogs.GetSet(id); set != nil && reader.Finish() == nil {
		set.SetArchivedMark(mark)
	}
}
