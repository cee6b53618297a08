package statemachine

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/record"
)

// maxRecycledBatchBytes covers the imports that a follower without clients applies at once. Pebble's default is 1 MiB.
const maxRecycledBatchBytes = 16 << 20

// writeBatch holds the writes of one Apply.
//
// Later commands must see them, which takes an index. A command that writes hundreds of neighbouring records would spend
// a fifth of its time on that index, and hardly anything reads them before the commit. So such bulk writes
// stay unindexed until a read or an indexed write touches their span. They follow the indexed writes in the order of the batch.
type writeBatch struct {
	db      *pebble.DB
	indexed *pebble.Batch
	// unindexed is nil while there are no bulk writes. spans has their bounds, at the positions after indexedPosition.
	unindexed       *pebble.Batch
	indexedPosition uint64
	spans           *spanLog
}

func (b *writeBatch) newUnindexedBatch() *pebble.Batch {
	return b.db.NewBatch(pebble.WithMaxRetainedSizeBytes(maxRecycledBatchBytes))
}

// getBulkBatch returns the batch for a bulk write of the record with key, by the command at position.
func (b *writeBatch) getBulkBatch(key []byte, position uint64) *pebble.Batch {
	if b.unindexed == nil {
		b.unindexed, b.indexedPosition = b.newUnindexedBatch(), position-1
	}
	b.spans.addSpan(position, key, key)
	return b.unindexed
}

// indexSpan must precede each use of b.indexed for the keys from first to last. A nil last is no bound.
func (b *writeBatch) indexSpan(first, last []byte) error {
	if b.unindexed == nil || len(first) > 0 && first[0] >= record.PartitionCount || !b.spans.mayHaveWritten(b.indexedPosition, first, last) {
		return nil
	}
	unindexed := b.unindexed
	b.unindexed = nil
	return errors.Join(b.indexed.Apply(unindexed, nil), unindexed.Close())
}

// commit adds all writes to the database atomically.
func (b *writeBatch) commit() error {
	if b.unindexed == nil {
		return b.indexed.Commit(pebble.NoSync)
	}
	joined := b.newUnindexedBatch()
	err := errors.Join(joined.Apply(b.indexed, nil), joined.Apply(b.unindexed, nil))
	if err == nil {
		err = joined.Commit(pebble.NoSync)
	}
	return errors.Join(err, joined.Close())
}

func (b *writeBatch) close() error {
	if b.unindexed == nil {
		return b.indexed.Close()
	}
	return errors.Join(b.indexed.Close(), b.unindexed.Close())
}
