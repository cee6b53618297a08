package drivestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// The inventory file holds two sorted lists, each a count followed by differences:
//
//	| verified pages (varints) | damaged extents (varints) |
const (
	inventoryPath    = format.RootDirectory + "/" + format.VersionName + "/inventory"
	inventoryVersion = 1
	// inventoryWriteInterval limits the file's three seeks to 2% of a hard disk's time.
	inventoryWriteInterval = time.Second
)

// inventoryState is what a drive remembers of earlier inventories and reads, so that a restart or a new
// leader needs to compare only the pages that have changed. It lives beside the shards, so an emptied
// or rolled-back drive loses its claims together with the files that they describe.
//
// Invariants:
//
//   - The drive holds, synced, its shard of every extent of a verified page.
//   - A page is durably unverified before the synced prefix of one of its shards is cleared.
//   - A damaged extent stays listed until a fence has durably cleared its prefix, or it is deleted.
type inventoryState struct {
	changed chan struct{} // has a value while the file is out of date

	// writeLock guards the file and storedPages, which has at least the pages that the file may list.
	writeLock   chan struct{}
	storedPages map[format.Page]bool

	// The store's mutex guards the rest.
	verified map[format.Page]bool
	// tokens has the last listing of each page that nothing has outdated.
	tokens          map[format.Page]int64
	damaged         map[record.ExtentID]bool
	firstNewID      record.ExtentID // 0 until the first query
	fullListingTime time.Time
}

// loadInventory takes a missing or damaged file for an empty one.
func loadInventory(filesystem drive.FS) (*inventoryState, error) {
	content, err := drive.ReadFile(filesystem, inventoryPath, inventoryVersion)
	if errors.Is(err, drive.ErrCorrupt) || err != nil && filterInconclusive(err) == nil {
		content, err = []byte{0, 0}, nil
	}
	if err != nil {
		return nil, err
	}
	state := &inventoryState{
		changed:   make(chan struct{}, 1),
		writeLock: make(chan struct{}, 1),
		tokens:    map[format.Page]int64{},
	}
	reader := codec.NewReader(content)
	state.verified, state.damaged = protocol.ReadNumberSet[format.Page](
		reader,
	), protocol.ReadNumberSet[record.ExtentID](
		reader,
	)
	state.storedPages = maps.Clone(state.verified)
	return state, reader.Finish()
}

func (i *inventoryState) markChanged() {
	select {
	case i.changed <- struct{}{}:
	default:
	}
}

// unverifyPage changes only memory. The caller holds the store's mutex.
func (i *inventoryState) unverifyPage(page format.Page) {
	delete(i.tokens, page)
	if i.verified[page] {
		delete(i.verified, page)
		i.markChanged()
	}
}

// forgetDamage takes an extent that was fenced or deleted. The caller holds the store's mutex.
func (i *inventoryState) forgetDamage(id record.ExtentID) {
	if i.damaged[id] {
		delete(i.damaged, id)
		i.markChanged()
	}
}

// reportDamage queues a shard for repair.
func (s *store) reportDamage(id record.ExtentID) {
	s.server.metrics.corruptReads.Inc()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.inventory.damaged[id] {
		s.inventory.damaged[id] = true
		s.inventory.unverifyPage(format.GetPage(id))
		s.inventory.markChanged()
		s.server.config.Logger.Warn("shard is corrupt or unreadable", "set", s.set, "extent", id)
	}
}

// runInventoryWrites keeps the file up to date, also when the store closes.
func (s *store) runInventoryWrites() {
	for s.ctx.Err() == nil {
		select {
		case <-s.inventory.changed:
			s.flushInventory()
			_ = wait.Sleep(s.ctx, inventoryWriteInterval)
		case <-s.ctx.Done():
		}
	}
	if len(s.inventory.changed) > 0 {
		s.flushInventory()
	}
}

func (s *store) flushInventory() {
	s.inventory.writeLock <- struct{}{}
	defer func() { <-s.inventory.writeLock }()
	if s.failure.Load() == nil && s.runWrite(s.writeInventory) != nil { // runWrite reports a drive failure.
		s.inventory.markChanged()
	}
}

// writeInventory needs writeLock.
func (s *store) writeInventory() error {
	s.mutex.Lock()
	pages := maps.Clone(s.inventory.verified)
	content := protocol.AppendNumberSet(protocol.AppendNumberSet(nil, pages), s.inventory.damaged)
	s.mutex.Unlock()
	maps.Copy(s.inventory.storedPages, pages)
	err := drive.WriteFile(s.fs, inventoryPath, inventoryVersion, content)
	if err == nil {
		s.inventory.storedPages = pages
	}
	return err
}

// clearPrefixAbove is syncTable.clearPrefixAbove, after the extent's page is durably unverified.
func (s *store) clearPrefixAbove(id record.ExtentID, fileOffset int64) error {
	if err := s.unverifyDurably(format.GetPage(id)); err != nil {
		return err
	}
	return s.synced.clearPrefixAbove(id, fileOffset)
}

func (s *store) unverifyDurably(page format.Page) error {
	s.inventory.writeLock <- struct{}{}
	defer func() { <-s.inventory.writeLock }()
	s.mutex.Lock()
	s.inventory.unverifyPage(page)
	s.mutex.Unlock()
	if !s.inventory.storedPages[page] || s.writeInventory() == nil {
		return nil
	}
	// A full drive must still be repaired. The file is written again when there is room.
	// Without it the drive claims less, and its shards are compared again.
	if err := s.fs.Remove(inventoryPath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := s.fs.SyncDirectory(format.RootDirectory + "/" + format.VersionName)
	if err == nil {
		clear(s.inventory.storedPages)
	}
	return err
}

func (s *store) handleGetInventory(_ context.Context, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	query := protocol.InventoryQuery{
		Incarnation:   reader.Uint64(),
		NextID:        protocol.ReadExtentID(reader),
		IsFullyListed: reader.Bool(),
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if query.Incarnation != s.incarnation {
		return nil, fmt.Errorf("%w: the drive has restarted during an inventory", protocol.ErrFenced)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state, age := s.inventory, protocol.NeverListed
	if state.firstNewID == 0 {
		state.firstNewID = query.NextID
	}
	if query.IsFullyListed {
		state.fullListingTime = time.Now()
	}
	if !state.fullListingTime.IsZero() {
		age = time.Since(state.fullListingTime)
	}
	return protocol.AppendNumberSet(
		codec.AppendUint64(codec.AppendUvarint(nil, state.firstNewID), uint64(age)),
		state.verified,
	), nil
}

func (s *store) handleMarkPage(_ context.Context, request []byte) ([]byte, error) {
	reader := codec.NewReader(request)
	page, token, isVerified := format.Page(reader.Uvarint()), int64(reader.Uvarint()), reader.Bool()
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch state := s.inventory; {
	case !isVerified:
		state.unverifyPage(page)
	case token != 0 && state.tokens[page] == token:
		delete(state.tokens, page)
		state.verified[page] = true
		state.markChanged()
	}
	return nil, nil
}
