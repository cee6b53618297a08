package replica

import (
	"fmt"
	"runtime"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/replica/raftlog"
	"github.com/poolstore/poolstore/internal/reserve"
)

// maxQueuedResponses bounds the acknowledgements that wait for a stuck disk.
const maxQueuedResponses = 4096

// logWrite collects what the Raft loop produces while the previous write is in flight.
type logWrite struct {
	hasFrame  bool
	frame     raftlog.Frame
	responses []*raftpb.Message // delivered after the write
	callbacks []func()          // run on the Raft loop after the write

	released   []uint64 // segments that are no longer needed
	spareLimit int

	receipt raftlog.Receipt // set by the appender
}

// appender performs one log write at a time on a goroutine of its own.
type appender struct {
	group    *Group
	writer   *raftlog.Writer
	closeErr error
	requests chan *logWrite
	results  chan *logWrite

	// The Raft loop owns these fields.
	pending      *logWrite
	busy         bool
	durableState raftlog.State // of the last frame that was written
}

func newAppender(g *Group, storage *raftlog.Log) *appender {
	return &appender{
		group:        g,
		writer:       storage.NewWriter(),
		requests:     make(chan *logWrite, 1),
		results:      make(chan *logWrite, 1),
		pending:      &logWrite{},
		durableState: storage.State,
	}
}

func (a *appender) run() {
	defer func() { a.closeErr = a.writer.Close() }()
	for {
		select {
		case write := <-a.requests:
			if err := a.performWrite(write); err != nil {
				a.group.Fail(fmt.Errorf("write the Raft log: %w", err))
				return
			}
			a.results <- write
		case <-a.group.ctx.Done():
			return
		}
	}
}

func (a *appender) performWrite(write *logWrite) (err error) {
	if write.hasFrame {
		start := time.Now()
		limits := raftlog.Limits{
			SegmentBytes:    a.group.getSegmentBytes(),
			IsSpaceCritical: a.group.getLocalSpace().Level >= reserve.LevelCritical,
		}
		if write.receipt, err = a.writer.WriteFrame(&write.frame, limits); err != nil {
			return err
		}
		a.group.host.metrics.writeSeconds.Observe(time.Since(start).Seconds())
		logSyncWaits.ObserveSince(start)
		a.group.logIfSlow("log write", start)
	}
	if len(write.released) > 0 {
		return a.writer.ReleaseSegments(write.released, write.spareLimit)
	}
	return nil
}

// appendToLog replaces the entries after previous, in storage and in the pending write.
func (l *raftLoop) appendToLog(previous position, entries []*raftpb.Entry) {
	write := l.appender.pending
	f := &write.frame
	if write.hasFrame && previous.Index >= f.Previous.Index && l.storage.Contains(previous) {
		f.Entries = f.Entries[:previous.Index-f.Previous.Index]
	} else {
		write.hasFrame, f.Previous, f.Entries = true, previous, nil
	}
	f.Entries = append(f.Entries, entries...)
	l.storage.Append(previous, entries)
}

// saveState includes the durable state in the pending write.
func (l *raftLoop) saveState() { l.appendToLog(l.storage.GetLast(), nil) }

// runWhenDurable calls callback once everything queued so far is written.
func (l *raftLoop) runWhenDurable(callback func()) {
	if a := l.appender; a.busy || a.pending.hasFrame {
		a.pending.callbacks = append(a.pending.callbacks, callback)
	} else {
		callback()
	}
}

// restartRaft applies a change to storage that Raft cannot follow, and creates a
// new Raft instance from the result. It blocks the loop for a log write or two.
func (l *raftLoop) restartRaft(change func()) {
	l.processReady()
	l.waitForWrites()
	change()
	l.saveState()
	l.waitForWrites()
	l.createRawNode()
}

// waitForWrites ends the Raft loop if the replica stops first, because each caller relies on a durable log.
func (l *raftLoop) waitForWrites() {
	for l.startWrite(); l.appender.busy; l.startWrite() {
		select {
		case write := <-l.appender.results:
			l.finishWrite(write)
		case <-l.group.ctx.Done():
			runtime.Goexit()
		}
	}
}
