// Package audit writes one JSON line for each change, admin command and refused credential.
//
// A request never waits for the log's disk: it appends its line to a bounded buffer, which one goroutine writes.
// A line that does not fit or cannot be written is counted, named in the cluster's status, and
// accounted for by a line in the log itself. See journal/audit-log.md.
package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// flushInterval is what a killed process can lose. It makes the cost of the file's system calls negligible.
	flushInterval = 20 * time.Millisecond
	// maxPendingBytes holds about 30,000 lines, so a disk may stall for 3 s at a node's peak rate.
	maxPendingBytes = 8 << 20
	// maxFieldBytes fits the longest object key, and bounds what an unauthenticated client can write.
	maxFieldBytes = 1200
	// maxUserAgentBytes holds the product and its version. SDKs append hundreds of bytes about their platform.
	maxUserAgentBytes = 64
	// faultLifetime keeps a loss in the status for several polls and scrapes.
	faultLifetime = time.Minute
	// closeTimeout keeps a hung disk from delaying a stop.
	closeTimeout = 5 * time.Second
	timeLayout   = "2006-01-02T15:04:05.000000Z"
)

// ResultOK is the Result of an operation that succeeded.
const ResultOK = "OK"

// Entry is one line of the log. No field may hold a secret. docs/reference/audit-log.md describes the fields.
type Entry struct {
	Time         string `json:"time"` // set by WriteEntry
	AccessKey    string `json:"access_key"`
	Role         string `json:"role,omitempty"`
	Session      string `json:"session,omitempty"`
	Person       string `json:"person,omitempty"`
	Subject      string `json:"subject,omitempty"`
	Client       string `json:"client"`
	ForwardedFor string `json:"forwarded_for,omitempty"`
	Operation    string `json:"operation"`
	Bucket       string `json:"bucket,omitempty"`
	Object       string `json:"object,omitempty"`
	VersionID    string `json:"version_id,omitempty"`
	DeleteMarker bool   `json:"delete_marker,omitempty"`
	Detail       string `json:"detail,omitempty"`
	Result       string `json:"result"`
	RequestID    string `json:"request_id,omitempty"`

	ReceivedBytes int64  `json:"received_bytes,omitempty"`
	SentBytes     int64  `json:"sent_bytes,omitempty"`
	Range         string `json:"range,omitempty"`
	UserAgent     string `json:"user_agent,omitempty"`
}

// NewRequestEntry returns an Entry with the addresses of request's client.
func NewRequestEntry(request *http.Request, operation string) Entry {
	return Entry{
		Client: request.RemoteAddr, Operation: operation,
		ForwardedFor: strings.Join(request.Header["X-Forwarded-For"], ", "),
	}
}

// Config configures a Log.
type Config struct {
	Path          string
	MaxBytes      int64 // of all its files together; at least MinBytes
	IncludesReads bool
	Faults        *fault.Registry       // may be nil
	Registerer    prometheus.Registerer // may be nil
}

// Log is an audit log. It is safe for concurrent use. A nil Log discards entries.
type Log struct {
	config       Config
	writtenCount prometheus.Counter
	droppedCount prometheus.Counter
	stop         context.CancelFunc
	stopped      chan struct{}
	// wasInterrupted lasts until a line states that the previous process may have lost entries. Only the writer uses it.
	wasInterrupted bool

	mutex   sync.Mutex
	pending bytes.Buffer
	encoder *json.Encoder // appends to pending
	// lostCount counts the dropped entries that no written line accounts for.
	lostCount    int
	lastLossTime time.Time
}

// Open returns a Log, which the caller must close. It returns nil if config.Path is empty.
func Open(config Config) (*Log, error) {
	factory := promauto.With(config.Registerer)
	l := &Log{config: config, stopped: make(chan struct{})}
	l.writtenCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "poolstore_audit_entries_total", Help: "Entries written to the audit log.",
	})
	l.droppedCount = factory.NewCounter(prometheus.CounterOpts{
		Name: "poolstore_audit_dropped_entries_total", Help: "Entries that the audit log could not write.",
	})
	if config.Path == "" {
		return nil, nil
	}
	files := &rotatingFile{path: config.Path, maxFileBytes: config.MaxBytes / fileCount}
	if err := files.prepareFile(); err != nil {
		return nil, fmt.Errorf("audit-log: %w", err)
	}
	losses := openLossCounter(config.Path)
	l.lostCount = losses.storedCount
	l.encoder = json.NewEncoder(&l.pending)
	l.encoder.SetEscapeHTML(false) // so that grep finds a key with "&"
	l.wasInterrupted = createMarker(config.Path)
	ctx, cancel := context.WithCancel(context.Background())
	l.stop = cancel
	go l.runWriter(ctx, files, losses)
	return l, nil
}

// IncludesReads reports whether requests that change nothing are logged too.
func (l *Log) IncludesReads() bool { return l != nil && l.config.IncludesReads }

// WriteEntry queues entry. It does not block.
func (l *Log) WriteEntry(entry Entry) {
	if l == nil {
		return
	}
	for _, field := range []*string{
		&entry.AccessKey, &entry.Operation, &entry.Bucket, &entry.Object, &entry.VersionID, &entry.Detail,
		&entry.RequestID,
	} {
		*field = (*field)[:min(len(*field), maxFieldBytes)]
	}
	entry.UserAgent = entry.UserAgent[:min(len(entry.UserAgent), maxUserAgentBytes)]
	// The last addresses are those that proxies added.
	entry.ForwardedFor = entry.ForwardedFor[max(len(entry.ForwardedFor)-maxFieldBytes, 0):]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pending.Len() >= maxPendingBytes {
		l.recordLossLocked(1, "its disk is too slow")
		return
	}
	l.encodeEntryLocked(&entry)
}

func (l *Log) encodeEntryLocked(entry *Entry) {
	entry.Time = time.Now().UTC().Format(timeLayout)
	_ = l.encoder.Encode(entry) // neither strings nor a bytes.Buffer can fail
}

func (l *Log) recordLossLocked(entryCount int, cause string) {
	l.droppedCount.Add(float64(entryCount))
	l.lostCount, l.lastLossTime = l.lostCount+entryCount, time.Now()
	l.config.Faults.SetReport(fault.Report{
		Kind: fault.AuditLogFailing, Subject: l.config.Path, Cause: "the audit log drops entries: " + cause,
		Remedy: "free or repair the filesystem of " + l.config.Path + "; the log then resumes by itself",
	})
}

func (l *Log) runWriter(ctx context.Context, files *rotatingFile, losses *lossCounter) {
	defer close(l.stopped)
	var batch bytes.Buffer
	for isLast := false; !isLast; {
		isLast = wait.Sleep(ctx, flushInterval) != nil
		l.writeBatch(files, &batch)
		if lostCount := l.getLostCount(); lostCount != losses.storedCount {
			losses.storeCount(lostCount)
		}
		files.syncIfDue(isLast)
	}
	if !l.wasInterrupted {
		_ = os.Remove(getMarkerPath(l.config.Path)) // A remaining marker only causes a needless line.
	}
}

func (l *Log) getLostCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.lostCount
}

// writeBatch exchanges batch with the pending lines, and writes those.
func (l *Log) writeBatch(files *rotatingFile, batch *bytes.Buffer) {
	l.mutex.Lock()
	entryCount, reportedCount := bytes.Count(l.pending.Bytes(), newline), l.lostCount
	if reportedCount > 0 {
		l.encodeEntryLocked(&Entry{Operation: "AuditLogGap", Detail: fmt.Sprint("dropped=", reportedCount),
			Result: "Dropped"})
	}
	if l.wasInterrupted {
		l.encodeEntryLocked(&Entry{Operation: "AuditLogGap", Detail: "dropped=unknown", Result: "Dropped"})
	}
	batch.Reset()
	*batch, l.pending = l.pending, *batch
	l.mutex.Unlock()

	byteCount, err := files.appendLines(batch.Bytes())
	writtenCount := min(bytes.Count(batch.Bytes()[:byteCount], newline), entryCount)
	l.writtenCount.Add(float64(writtenCount))

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.recordLossLocked(entryCount-writtenCount, err.Error())
		return
	}
	l.lostCount, l.wasInterrupted = l.lostCount-reportedCount, false
	if !l.lastLossTime.IsZero() && time.Since(l.lastLossTime) > faultLifetime {
		l.lastLossTime = time.Time{}
		l.config.Faults.ClearReport(fault.AuditLogFailing, l.config.Path)
	}
}

// Close writes the queued entries.
func (l *Log) Close() error {
	if l == nil {
		return nil
	}
	l.stop()
	select {
	case <-l.stopped:
		return nil
	case <-time.After(closeTimeout):
		return fmt.Errorf("the audit log %s has not accepted its last entries within %s", l.config.Path, closeTimeout)
	}
}
