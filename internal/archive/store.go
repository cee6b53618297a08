package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/reserve"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// Directory holds the pieces on each drive.
const Directory = "archive/v1"

// A piece has temporarySuffix until it is synced, so that no listing counts a torn file.
const temporarySuffix = ".tmp"

var (
	errNoDrive = rpc.NewError("archive.no_drive", "node has no working drive of the set")
	errNoSpace = rpc.NewError("archive.no_space", "drive is full")
	errNoPiece = rpc.NewError("archive.no_piece", "piece is missing or corrupt")
)

// DriveConfig describes a drive to AttachDrive.
type DriveConfig struct {
	Set       clustermap.SetID
	FS        drive.FS
	Scheduler *drive.Scheduler
	IsHung    func() bool
	Catalog   CatalogSite
}

// pieceStore serves the pieces on one drive.
type pieceStore struct {
	DriveConfig
	ctx      context.Context // ends when the drive is detached
	requests *wait.Gate
	// revision changes whenever the drive may have lost a piece.
	revision atomic.Uint64
	job      atomic.Pointer[restoreJob] // nil unless a restore is running or has failed

	openLock     chan struct{} // held by open
	isOpen       bool
	writtenNames sync.Map // the pieces that are being written
}

// AttachDrive serves the drive's pieces until detach is called. It performs no I/O, and replaces an earlier drive of the set.
func (s *Service) AttachDrive(config DriveConfig) (detach func()) {
	ctx, cancel := context.WithCancel(context.Background())
	store := &pieceStore{DriveConfig: config, ctx: ctx, requests: wait.NewGate(), openLock: make(chan struct{}, 1)}
	store.revision.Store(rand.Uint64() | 1)
	s.stores.Store(config.Set, store)
	return func() {
		s.stores.CompareAndDelete(config.Set, store)
		cancel()
		store.requests.CloseAndWait()
	}
}

// findStore returns nil if the node has no drive of set.
func (s *Service) findStore(set clustermap.SetID) *pieceStore {
	found, _ := s.stores.Load(set)
	store, _ := found.(*pieceStore)
	return store
}

// handleOnDrive serves a request of the form: version(1) class(1) set payload.
func (s *Service) handleOnDrive(method rpc.Method, serve func(*pieceStore, context.Context, *codec.Reader) ([]byte, error)) {
	s.config.Transport.Handle(method, func(ctx context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) {
		reader := codec.NewReader(request)
		reader.ExpectVersion("archive request", requestVersion)
		class, set := codec.ReadEnum(reader, "class", admission.ClassCount-1), clustermap.SetID(reader.Uvarint())
		if err := reader.Err(); err != nil {
			return nil, err
		}
		store := s.findStore(set)
		if store == nil || store.IsHung() || !store.requests.Enter() {
			return nil, fmt.Errorf("%w %d", errNoDrive, set)
		}
		defer store.requests.Leave()
		ctx, cancel := context.WithCancel(admission.WithClass(ctx, class))
		defer cancel()
		defer context.AfterFunc(store.ctx, cancel)()
		if err := store.open(ctx); err != nil {
			return nil, err
		}
		return serve(store, ctx, reader)
	})
}

// open completes the renames that a crash has undone. A piece is acknowledged before its rename is durable.
func (p *pieceStore) open(ctx context.Context) error {
	select {
	case p.openLock <- struct{}{}:
		defer func() { <-p.openLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if p.isOpen {
		return nil
	}
	fileNames, err := p.listFiles()
	if err != nil {
		return err
	}
	for _, fileName := range fileNames {
		name, isTemporary := strings.CutSuffix(fileName, temporarySuffix)
		if !isTemporary {
			continue
		}
		_, err := p.readPiece(ctx, name, fileName)
		if err == nil {
			err = p.commitPiece(name)
		}
		if err != nil && !errors.Is(err, errNoPiece) {
			return err
		}
	}
	p.isOpen = true
	return nil
}

// commitPiece syncs the file again, because a process that was killed may have left it in the device's cache.
func (p *pieceStore) commitPiece(name string) error {
	file, err := p.FS.Open(path.Join(Directory, name+temporarySuffix), 0)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		return err
	}
	return p.renamePiece(name)
}

func (p *pieceStore) renamePiece(name string) error {
	if err := p.FS.SyncDirectory(Directory); err != nil {
		return err
	}
	return p.FS.Rename(path.Join(Directory, name+temporarySuffix), path.Join(Directory, name))
}

func (p *pieceStore) listFiles() ([]string, error) {
	names, err := p.FS.List(Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// readPieceName also keeps a request from naming a file outside Directory.
func readPieceName(reader *codec.Reader) (string, block) {
	name := reader.String()
	b, _, err := parsePieceName(name)
	if err != nil {
		reader.Failf("%v", err)
	}
	return name, b
}

func (p *pieceStore) handleGetState(context.Context, *codec.Reader) ([]byte, error) {
	roomBytes, err := p.measureRoom()
	return codec.AppendUvarint(codec.AppendBool(codec.AppendUint64(nil, p.revision.Load()), p.Scheduler.IsHardDisk()), roomBytes), err
}

func (p *pieceStore) handleList(context.Context, *codec.Reader) (reply []byte, err error) {
	names, err := p.listFiles()
	for _, name := range names {
		reply = codec.AppendString(reply, name)
	}
	return reply, err
}

func (p *pieceStore) handleWrite(ctx context.Context, reader *codec.Reader) ([]byte, error) {
	name, b := readPieceName(reader)
	piece := reader.Rest()
	if err := reader.Err(); err != nil {
		return nil, err
	} else if len(piece) != b.getPieceBytes() || !isPieceIntact(name, piece) {
		return nil, fmt.Errorf("%w: piece %s does not match its size or checksum", codec.ErrMalformed, name)
	}
	if err := p.checkSpace(b); err != nil {
		return nil, err
	}
	if _, isWritten := p.writtenNames.LoadOrStore(name, nil); isWritten {
		return nil, fmt.Errorf("piece %s is being written already", name)
	}
	defer p.writtenNames.Delete(name)
	run, err := p.Scheduler.StartRun(ctx)
	if err != nil {
		return nil, err
	}
	defer run.End()
	if err := p.writePiece(run, name, piece); err != nil {
		_ = p.FS.Remove(path.Join(Directory, name+temporarySuffix)) // Otherwise the next open does.
		if reserve.IsNoSpace(err) {
			err = errors.Join(errNoSpace, err)
		}
		return nil, err
	}
	return nil, nil
}

// measureRoom returns the space for checkpoints. The last quarter of the drive's reserve is for log blocks, without which no space is freed.
func (p *pieceStore) measureRoom() (int64, error) {
	usage, err := p.FS.GetUsage()
	return max(usage.AvailableBytes-format.GetReservedBytes(usage.TotalBytes)/4, 0), err
}

func (p *pieceStore) checkSpace(b block) error {
	if b.isLog() {
		return nil
	}
	roomBytes, err := p.measureRoom()
	if err == nil && roomBytes < int64(b.getPieceBytes()) {
		return fmt.Errorf("%w: %d bytes are left for a checkpoint", errNoSpace, roomBytes)
	}
	return err
}

func (p *pieceStore) writePiece(run *drive.Run, name string, piece []byte) error {
	temporaryPath := path.Join(Directory, name+temporarySuffix)
	file, err := p.FS.Open(temporaryPath, drive.Create|drive.Direct)
	if errors.Is(err, fs.ErrNotExist) {
		if err = p.FS.MkdirAll(Directory); err == nil {
			file, err = p.FS.Open(temporaryPath, drive.Create|drive.Direct)
		}
	}
	if err != nil {
		return err
	}
	aligned := drive.GetBuffer(len(piece))
	defer drive.ReleaseBuffer(aligned)
	copy(aligned, piece)
	if _, err = run.WriteAt(file, aligned, 0); err == nil {
		err = run.Sync(file)
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	return p.renamePiece(name)
}

func (p *pieceStore) handleRead(ctx context.Context, reader *codec.Reader) ([]byte, error) {
	name, _ := readPieceName(reader)
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	return p.readPiece(ctx, name, name)
}

func (p *pieceStore) handleVerify(ctx context.Context, reader *codec.Reader) ([]byte, error) {
	_, err := p.handleRead(ctx, reader)
	return nil, err
}

// readPiece reads past the page cache. It removes a file whose bytes are wrong, so that listings show the piece as missing.
func (p *pieceStore) readPiece(ctx context.Context, name, fileName string) ([]byte, error) {
	b, _, err := parsePieceName(name)
	if err != nil {
		return nil, errors.Join(errNoPiece, err)
	}
	run, err := p.Scheduler.StartRun(ctx)
	if err != nil {
		return nil, err
	}
	defer run.End()
	piece := drive.AllocateAligned(b.getPieceBytes())
	file, err := p.FS.Open(path.Join(Directory, fileName), drive.Direct)
	if err == nil {
		_, err = run.ReadAt(file, piece, 0)
		_ = file.Close() // It was only read.
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	// The device may return, so its file stays. A rebuild replaces it.
	case drive.IsDeviceError(err):
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case isPieceIntact(name, piece):
		return piece, nil
	default:
		err = p.FS.Remove(path.Join(Directory, fileName))
		p.revision.Add(2)
	}
	return nil, errors.Join(fmt.Errorf("%w: %s", errNoPiece, name), err)
}

// handleDelete does not sync: the next checkpoint deletes a file that comes back.
func (p *pieceStore) handleDelete(ctx context.Context, reader *codec.Reader) ([]byte, error) {
	for reader.Len() > 0 {
		name, _ := readPieceName(reader)
		if err := reader.Err(); err != nil {
			return nil, err
		}
		run, err := p.Scheduler.StartRun(ctx)
		if err != nil {
			return nil, err
		}
		err = p.FS.Remove(path.Join(Directory, name))
		if run.End(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return nil, nil
}
