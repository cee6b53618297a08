package lifecycle

import (
	"bytes"
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

type storedRecord struct {
	key      record.Key
	value    record.Value
	isAtRest bool
}

// recordScanner reads the records of the local replica at the pace of background work.
type recordScanner struct {
	set *catalogserver.Set
	// duration is the time spent on reading records, without that spent in visitors.
	duration    time.Duration
	recordCount int
}

// scanPrefix visits the live records whose database keys start with prefix, after the key after (nil for all).
func (s *recordScanner) scanPrefix(
	ctx context.Context, prefix []byte, after record.Key, visit func(storedRecord) error,
) error {
	for chunk := []storedRecord(nil); ; after, chunk = chunk[len(chunk)-1].key, chunk[:0] {
		startTime := time.Now()
		err := s.set.ScanPrefix(prefix, after, func(key record.Key, value record.Value, isAtRest bool) bool {
			chunk = append(chunk, storedRecord{bytes.Clone(key), value.WithoutLocation().Clone(), isAtRest})
			return len(chunk) < chunkRecords
		})
		readDuration := time.Since(startTime)
		s.duration += (1 + idleRatio) * readDuration
		s.recordCount += len(chunk)
		for index := 0; index < len(chunk) && err == nil; index++ {
			if chunk[index].value.IsLive() {
				err = visit(chunk[index])
			}
		}
		if err != nil || len(chunk) < chunkRecords {
			return err
		}
		if err := wait.Sleep(ctx, idleRatio*readDuration); err != nil {
			return err
		}
	}
}
