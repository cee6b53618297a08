package statemachine

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/reserve"
)

// tableAccessTime stands for the CPU time between two reads or writes of a table.
const tableAccessTime = 800 * time.Microsecond

type accessLog struct {
	count     atomic.Int64
	firstTime atomic.Pointer[time.Time]
}

func (l *accessLog) recordAccess() {
	l.firstTime.CompareAndSwap(nil, new(time.Now()))
	time.Sleep(tableAccessTime)
	l.count.Add(1)
}

// timedTableFS advances the clock of a synctest bubble in each access of a table.
type timedTableFS struct {
	vfs.FS
	accesses *accessLog
}

type timedTableFile struct {
	vfs.File
	accesses *accessLog
}

func (timedTableFS) MarkSimulated() {}

func (timedTableFS) Unwrap() vfs.FS { return nil }

func (f timedTableFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return file, err
	}
	return timedTableFile{file, f.accesses}, nil
}

// Create leaves out a compaction's output, which a simulated store writes concurrently with the reads.
func (f timedTableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	if category == reserve.CompactionCategory {
		return file, err
	}
	return f.wrapFile(name, file, err)
}

// Open leaves out the files that iterators share, which Pebble reads under its mutexes.
func (f timedTableFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if len(options) == 0 || options[0] != vfs.SequentialReadsOption {
		return file, err
	}
	return f.wrapFile(name, file, err)
}

func (f timedTableFile) Write(data []byte) (int, error) {
	f.accesses.recordAccess()
	return f.File.Write(data)
}

func (f timedTableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.accesses.recordAccess()
	return f.File.ReadAt(buffer, offset)
}

type pacedStore struct {
	*Store
	t                    *testing.T
	accesses             accessLog
	isIdle, isLowOnSpace atomic.Bool
	keyCount             uint64
}

func runWithPacedStore(t *testing.T, test func(t *testing.T, s *pacedStore)) {
	synctest.Test(t, func(t *testing.T) {
		s, cache := &pacedStore{t: t}, pebble.NewCache(testCacheBytes)
		defer cache.Unref()
		var err error
		s.Store, err = Open(1, timedTableFS{vfs.NewMem(), &s.accesses}, "db", Resources{
			Cache: cache, HasClients: func() bool { return !s.isIdle.Load() },
			GetSpace: func() (space reserve.Space) {
				if s.isLowOnSpace.Load() {
					space.Level = reserve.LevelNormal + 1
				}
				return space
			},
		}, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		t.Cleanup(func() {
			if !s.isAwaited.Load() { // or test has closed it
				require.NoError(t, s.Close())
			}
		})
		test(t, s)
	})
}

func (s *pacedStore) commitChanges(change func(a *applyContext)) {
	a := &s.applier
	a.beginBatch()
	change(a)
	a.appliedIndex++
	a.set([]byte{prefixProgress}, a.encode())
	require.NoError(s.t, a.commit(false))
	require.NoError(s.t, a.batch.close())
}

const unusedKeyPrefix = 0xf0

// writeValues commits byteCount bytes under scattered keys. A flush of a MiB takes about 3 ms.
func (s *pacedStore) writeValues(byteCount int) {
	value := make([]byte, 16<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value[:7<<10])
	s.commitChanges(func(a *applyContext) {
		for range byteCount / len(value) {
			s.keyCount++
			a.set(encodeNumberedKey(unusedKeyPrefix, s.keyCount*0x9e3779b97f4a7c15), value)
		}
	})
}

// measureDutyCycle returns the fraction of the time in which tables were accessed, from the first access to the end of run.
func (s *pacedStore) measureDutyCycle(run func() error) float64 {
	s.accesses.count.Store(0)
	s.accesses.firstTime.Store(nil)
	require.NoError(s.t, run())
	workTime := time.Duration(s.accesses.count.Load()) * tableAccessTime
	require.Greater(s.t, workTime, 20*pacingSlice)
	return float64(workTime) / float64(time.Since(*s.accesses.firstTime.Load()))
}

func (s *pacedStore) flushAll() error {
	_, err := s.flushMemTables()
	return err
}

func (s *pacedStore) readSnapshot() *bytes.Buffer {
	snapshot, err := s.OpenSnapshot()
	require.NoError(s.t, err)
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	require.NoError(s.t, err)
	require.NoError(s.t, snapshot.Close())
	return &stream
}

func (s *pacedStore) compactAll() error {
	return s.db.Compact(s.t.Context(), []byte{0}, []byte{0xff}, false)
}

func TestFlushIsPacedOnlyForClients(t *testing.T) {
	for name, test := range map[string]struct {
		run               func(s *pacedStore) error
		expectedDutyCycle float64
	}{
		"clients":     {(*pacedStore).flushAll, minFlushDutyCycle},
		"no clients":  {func(s *pacedStore) error { s.isIdle.Store(true); return s.flushAll() }, 1},
		"low space":   {func(s *pacedStore) error { s.isLowOnSpace.Store(true); return s.flushAll() }, 1},
		"reclamation": {func(s *pacedStore) error { return s.ReclaimSpace(s.t.Context()) }, 1},
		"close": {func(s *pacedStore) error {
			_, _ = s.forceFlush()
			time.Sleep(tableAccessTime / 2) // Close begins during the first access, before the first check of the pacer.
			return s.Close()
		}, 1},
		"restore": {func(s *pacedStore) error { return s.Restore(s.readSnapshot()) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPacedStore(t, func(t *testing.T, s *pacedStore) {
				s.writeValues(8 << 20)
				require.InEpsilon(t, test.expectedDutyCycle, s.measureDutyCycle(func() error { return test.run(s) }), 0.1)
			})
		})
	}
}

func TestCompactionIsPaced(t *testing.T) {
	for name, change := range map[string]func(s *pacedStore){
		"with output": func(s *pacedStore) { s.writeValues(1 << 20) },
		"without output": func(s *pacedStore) {
			s.scheduler.deferOptionalCompactions()
			s.commitChanges(func(a *applyContext) {
				for index := range s.keyCount {
					a.delete(encodeNumberedKey(unusedKeyPrefix, (index+1)*0x9e3779b97f4a7c15))
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithPacedStore(t, func(t *testing.T, s *pacedStore) {
				s.writeValues(8 << 20)
				require.NoError(t, s.flushAll())
				change(s)
				require.NoError(t, s.flushAll())
				require.InEpsilon(t, minCompactionDutyCycle, s.measureDutyCycle(s.compactAll), 0.1)
			})
		})
	}
}

// The pacer recognizes a compaction's reads by vfs.SequentialReadsOption, the only files whose reads timedTableFS times.
func TestScanIsNotPaced(t *testing.T) {
	runWithPacedStore(t, func(t *testing.T, s *pacedStore) {
		s.writeValues(16 << 20)
		require.NoError(t, s.flushAll())
		startTime := time.Now()
		s.readSnapshot()
		require.Zero(t, time.Since(startTime))
	})
}

func TestPacingStallsNoWrite(t *testing.T) {
	// Unpaced flushes would take about 10% and 60% of the time.
	for _, interval := range []time.Duration{30 * time.Millisecond, 5 * time.Millisecond} {
		t.Run(interval.String(), func(t *testing.T) {
			runWithPacedStore(t, func(t *testing.T, s *pacedStore) {
				for range uint64(s.options.L0CompactionThreshold/2+2) * s.options.MemTableSize >> 20 {
					startTime := time.Now()
					s.writeValues(1 << 20)
					require.Zero(t, time.Since(startTime))
					time.Sleep(interval)
				}
				compactions := s.db.Metrics().Compact
				require.Positive(t, compactions.Count+compactions.NumInProgress)
			})
		})
	}
}

func TestDutyCycleFollowsTheBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newTablePacer(1000, func() bool { return true })
		p.committedBytes.Add(5000)
		p.flushes.beginJob()
		p.compactions.beginJob()
		require.Equal(t, minFlushDutyCycle, p.flushes.getDutyCycle())
		p.committedBytes.Add(500)
		require.Equal(t, 2*minFlushDutyCycle, p.flushes.getDutyCycle())
		p.recordForcedFlush()
		require.Equal(t, 1.0, p.flushes.getDutyCycle())
		require.Less(t, p.compactions.getDutyCycle(), 0.5)

		p.flushes.endJob()
		p.flushes.beginJob()
		require.Equal(t, 1.0, p.flushes.getDutyCycle(), "a job that has waited for the last one inherits its backlog")
		p.flushes.endJob()
		time.Sleep(minFlushIdleTime)
		p.flushes.beginJob()
		require.Equal(t, minFlushDutyCycle, p.flushes.getDutyCycle())
	})
}

func TestLogTruncationWaitsForAPacedFlushInsteadOfForcingAnother(t *testing.T) {
	runWithPacedStore(t, func(t *testing.T, s *pacedStore) {
		s.writeValues(8 << 20)
		_, err := s.forceFlush()
		require.NoError(t, err)
		time.Sleep(pacingSlice)
		s.writeValues(1 << 20)
		index, err := s.Flush()
		require.NoError(t, err)
		require.EqualValues(t, 1, index)
		require.EqualValues(t, 1, s.db.Metrics().Flush.Count)
	})
}
