package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// No command stores a record that fails its digest, and Pebble checks its blocks, so such
// a record was damaged in memory. A replica that holds one refuses commands that the others
// apply. Whenever it reads one, it therefore compares it with the other voters' copies:
//
//   - If any voter's copy is not corrupt, this replica stops, and its node copies a new one.
//   - If every copy is corrupt, a command replaces them with a record.NewPlaceholder.

const (
	// maxCorruptReports bounds the queue. A dropped report recurs when its record is next read.
	maxCorruptReports    = 16
	copyComparisonPeriod = time.Second
)

// corruptReport is a stored value that fails its digest.
type corruptReport struct {
	copyQuery
	value record.Value
}

// copyQuery asks a replica that has applied Position commands for its value of Key.
type copyQuery struct {
	Key      record.Key
	Position uint64
}

type placeholderCommand struct {
	Key   record.Key
	Value []byte // the proposer's copy, so that all replicas derive the same placeholder
	Slot  clustermap.Slot
	Now   int64
}

// isCorruptRecord keeps a replica from using, and reporting as its own, a corrupt value that the leader has prefetched.
func isCorruptRecord(key, data []byte) bool {
	if key[0] >= record.PartitionCount || data == nil {
		return false
	}
	value, err := record.ParseValue(data)
	return err != nil || !value.IsIntact()
}

func (s *store) reportCorruptRecord(key record.Key, value record.Value) {
	select {
	case s.corruptReports <- corruptReport{copyQuery{bytes.Clone(key), s.position.Load()}, value.Clone()}:
	default:
	}
}

// repairCorruptRecords handles the store's reports until the set is closed.
func (s *Set) repairCorruptRecords() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case report := <-s.store.corruptReports:
			logger := s.logger.With("bucket", report.Key.Bucket(), "key", report.Key.ObjectKey(), "version", report.Key.Sequence().FormatID())
			logger.Error("record does not match its digest", "value", fmt.Sprintf("%x", report.value.Bytes()))
			for err := s.repairCorruptRecord(report); err != nil; err = s.repairCorruptRecord(report) {
				logger.Debug("cannot repair the record yet", "error", err)
				if wait.Sleep(s.ctx, copyComparisonPeriod) != nil {
					return
				}
			}
		}
	}
}

func (s *Set) repairCorruptRecord(report corruptReport) (err error) {
	config := &s.server.config
	voters := getVoters(config.View.GetMap(), s.ID())
	if len(voters) == 0 {
		return fmt.Errorf("the cluster map has no set %d", s.ID())
	}
	for _, voter := range voters {
		other, readErr := s.readCopy(voter, report.copyQuery)
		isReplaced := other.IsPlaceholder() && !report.value.IsPlaceholder()
		if readErr == nil && other.IsIntact() && !isReplaced {
			s.store.fail(fmt.Errorf("%w: catalog of set %d, key %q: %w", drive.ErrCorrupt, s.ID(), report.Key.ObjectKey(), record.ErrCorrupt))
			return nil
		}
		err = errors.Join(err, readErr)
	}
	if err != nil {
		return err
	}
	slot, _ := config.Client.GetOwner(report.Key.Bucket(), report.Key.ObjectKey())
	command := placeholderCommand{report.Key, report.value.Bytes(), slot, config.Now().UnixNano()}
	_, err = callSetJSON[struct{}](s.ctx, config.Client, s.ID(), opStorePlaceholder, command)
	return err
}

// readCopy returns what a voter stores under the query's key, or the zero Value.
func (s *Set) readCopy(voter clustermap.NodeID, query copyQuery) (record.Value, error) {
	ctx, cancel := context.WithTimeout(s.ctx, probeTimeout)
	defer cancel()
	data, err := exchangeJSON[[]byte](query, func(payload []byte) ([]byte, error) {
		return s.server.config.Transport.Call(ctx, voter, rpc.ClassInteractive, methodSetOperation, appendRequestHeader(nil, opReadCopy, s.ID()), payload)
	})
	if err != nil || len(data) == 0 {
		return record.Value{}, err
	}
	return record.ParseValue(data)
}

func serveReadCopy(_ context.Context, s *Set, query copyQuery) (data []byte, err error) {
	if s.store.position.Load() < query.Position {
		return nil, errReplicaBehind
	}
	err = s.store.readView(func(view *reader) error {
		data = view.get(query.Key)
		return nil
	})
	return data, err
}

func applyStorePlaceholder(a *applyContext, command placeholderCommand) (struct{}, error) {
	proposed, err := record.ParseValue(command.Value)
	if err != nil {
		return struct{}{}, err
	}
	// getStored would report the record again. An absent record does not parse.
	if stored, err := record.ParseValue(a.get(command.Key)); err == nil && !stored.IsIntact() {
		key := command.Key
		placeholder := record.NewPlaceholder(proposed.WithLocation(stored.Location()), record.PlaceholderFields{
			Slot: command.Slot, Now: command.Now,
			Null:          key.Kind() == record.KindVersion && a.getNullSequence(key.Prefix()) == key.Sequence(),
			HasObjectLock: a.state.settings.Buckets[key.Bucket()].ObjectLock.Enabled,
		})
		// The counters and indexes hold the record as it was written, not its corrupt fields.
		a.set(key, placeholder.Bytes())
	}
	return struct{}{}, nil
}
