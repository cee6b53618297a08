package main

import (
	"cmp"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// Kinds of operation.
const (
	kindPut           = "put"
	kindMultipart     = "multipart" // the CompleteMultipartUpload request
	kindCopy          = "copy"
	kindCopySource    = "copy-source" // the same request, as a read of its source version
	kindDelete        = "delete"
	kindDeleteVersion = "delete-version"
	kindPutTag        = "put-tag"
	kindPutHold       = "put-hold"
	kindPutRetention  = "put-retention"
	kindRestore       = "restore"
	kindGetTag        = "get-tag"
	kindGet           = "get"
	kindHead          = "head"
	kindListVersions  = "list-versions"
	kindListLatest    = "list-latest"
	kindUploadStep    = "upload-step" // CreateMultipartUpload or UploadPart
	kindAllowed       = "allowed"     // a request that the present key and policy allow
	kindDenied        = "denied"      // one that they deny
)

const (
	versioningOff       = ""
	versioningEnabled   = "Enabled"
	versioningSuspended = "Suspended"
	nullID              = "null"
	faultDestroy        = "destroy" // the machine and its disks are gone for good
	faultStop           = "stop"    // SIGTERM, after `node check` has allowed it
	faultCorruption     = "corruption"
)

// version is an object version or a delete marker, as written or as observed.
type version struct {
	ID       string `json:",omitempty"`
	IsMarker bool   `json:",omitempty"`
	ETag     string `json:",omitempty"`
	Size     int64  `json:",omitempty"`
	WriteID  uint64 `json:",omitempty"` // unique; determines the body and the stored headers
	Tag      string `json:",omitempty"`
	// Object Lock. Every retention is in compliance mode and ends at retentionEnd.
	HasHold      bool `json:",omitempty"`
	HasRetention bool `json:",omitempty"`
}

func (v version) isLocked() bool { return v.HasHold || v.HasRetention }

// entry is one element of a listing.
type entry struct {
	version
	Key          string
	ModifiedTime int64 // Unix milliseconds
	IsLatest     bool  `json:",omitempty"`
	EndsPage     bool  `json:",omitempty"`
}

// operation is one S3 request, or all pages of one listing. Times are Unix microseconds.
type operation struct {
	Kind        string
	Endpoint    string
	Key         string // BUCKET/KEY, or BUCKET/PREFIX for a listing
	Start, End  int64
	IsAudit     bool    `json:",omitempty"`
	IsReplica   bool    `json:",omitempty"` // sent to the second site
	IsBatched   bool    `json:",omitempty"` // one key of a DeleteObjects request
	Versioning  string  `json:",omitempty"`
	VersionID   string  `json:",omitempty"`
	IfMatch     string  `json:",omitempty"`
	IfNoneMatch bool    `json:",omitempty"`
	Offset      int64   `json:",omitempty"` // start of the requested range
	Sent        version `json:",omitzero"`

	// SendDuration is the time from the signature of the last request until its last byte was written.
	SendDuration int64 `json:",omitempty"`
	// RefusedDuration is that of the first attempt, if this one repeats a write that was refused as overtaken.
	RefusedDuration int64 `json:",omitempty"`

	Status       int     // 0 without a reply
	Error        string  `json:",omitempty"` // S3 error code or transport error
	Message      string  `json:",omitempty"` // of a 5xx reply
	IsUnsent     bool    `json:",omitempty"` // no connection was established
	Received     version `json:",omitzero"`
	HasTag       bool    `json:",omitempty"`
	IsRestored   bool    `json:",omitempty"`
	Headers      string  `json:",omitempty"`
	ModifiedTime int64   `json:",omitempty"` // Unix seconds
	BodyLength   int64   `json:",omitempty"`
	BodyCRC      uint32  `json:",omitempty"`
	Entries      []entry `json:",omitempty"`

	isBaseline bool // part of the audit after a disaster; set by excuseOperations
}

func (o *operation) isSuccess() bool { return o.Status/100 == 2 }
func (o *operation) isUnknown() bool {
	return o.Status == 0 || o.Status >= http.StatusInternalServerError || o.Error == "RequestTimeout"
}
func (o *operation) isUpload() bool {
	return o.Kind == kindPut || o.Kind == kindMultipart || o.Kind == kindCopy
}
func (o *operation) isProbe() bool   { return o.Kind == kindAllowed || o.Kind == kindDenied }
func (o *operation) isListing() bool { return o.Kind == kindListVersions || o.Kind == kindListLatest }
func (o *operation) isWrite() bool {
	return o.isUpload() || o.Kind == kindDelete || o.Kind == kindDeleteVersion || o.isUpdate()
}

// isUpdate reports whether o changes an attribute of an existing version.
func (o *operation) isUpdate() bool {
	return o.Kind == kindPutTag || o.Kind == kindPutHold || o.Kind == kindPutRetention
}

// isFailure reports whether o got no answer or an incomplete one.
func (o *operation) isFailure() bool { return o.isUnknown() || o.isSuccess() && o.Error != "" }

const overtakenMessage = "its client may have sent a later write since"

// isRefusedAsOvertaken reports whether o is a write that the cluster has taken for an abandoned one. It must have had no effect,
// unless it is in a batch: one refused entry fails the whole request, whose other entries are applied.
func (o *operation) isRefusedAsOvertaken() bool {
	return o.isWrite() && o.isUnknown() && strings.Contains(o.Message, overtakenMessage)
}

// mayHaveApplied reports whether o is a write that was acknowledged or has an unknown outcome.
func (o *operation) mayHaveApplied() bool {
	return o.isWrite() && !o.IsUnsent && (!o.isRefusedAsOvertaken() || o.IsBatched) && (o.isSuccess() || o.isUnknown())
}

// getDeadline returns the latest time at which o can have taken effect.
func (o *operation) getDeadline() int64 {
	if o.isUnknown() {
		return math.MaxInt64
	}
	return o.End
}

// getCreatedVersion returns the version that o adds. Its ID is empty if the reply was lost.
func (o *operation) getCreatedVersion() (version, bool) {
	created := o.Sent
	created.IsMarker = o.Kind == kindDelete
	if o.Versioning != versioningEnabled {
		created.ID = nullID
	} else if o.isSuccess() {
		created.ID = o.Received.ID
	}
	return created, o.isUpload() || o.Kind == kindDelete && o.Versioning != versioningOff
}

// command is one invocation of the operator CLI.
type command struct {
	Line         string
	Start, End   int64
	ExitCode     int
	Output       string
	DrainingPool string `json:",omitempty"` // for `object inspect`: the key was written while this pool drained
}

// outageMark is written by node.sh after a node has become unreachable, and before it becomes reachable.
type outageMark struct {
	Node  string
	Fault string // empty at the end of an outage
	Time  int64
	// IsReachable marks a fault during which the node may answer, such as a slow disk.
	IsReachable bool
}

// stall is a period in which a recorder did not run, and so the servers on its machine may not have run either.
type stall struct{ Start, End int64 }

func (s stall) overlaps(o *operation) bool { return s.Start < o.End && o.Start < s.End }

// event is one line of a history file. Exactly one field is set.
type event struct {
	Operation *operation  `json:",omitempty"`
	Command   *command    `json:",omitempty"`
	Outage    *outageMark `json:",omitempty"`
	Stall     *stall      `json:",omitempty"`

	Disaster     *disaster     `json:",omitempty"`
	Notification *notification `json:",omitempty"`
	WatchTime    int64         `json:",omitempty"` // from then on, watchedBuckets send events
}

// history holds all events, each kind in order of its start time.
type history struct {
	operations []*operation
	commands   []*command
	marks      []*outageMark
	stalls     []stall

	disasters     []*disaster
	notifications []*notification
	watchTime     int64
	// requiresAvailableSets means that `node check` has allowed every fault, so no set may have stopped serving.
	requiresAvailableSets bool
}

func getTime() int64 { return time.Now().UnixMicro() }

func compareStartTimes(a, b *operation) int { return cmp.Compare(a.Start, b.Start) }

// recorder appends events to a compressed file. Any goroutine may use it.
type recorder struct {
	mutex      sync.Mutex
	file       *os.File
	compressor *gzip.Writer
	err        error

	stopWatcher context.CancelFunc
	watcher     sync.WaitGroup
}

func newRecorder(directory string) (*recorder, error) {
	file, err := os.CreateTemp(directory, "history-*.jsonl.gz")
	if err != nil {
		return nil, err
	}
	compressor, err := gzip.NewWriterLevel(file, gzip.BestSpeed)
	ctx, cancel := context.WithCancel(context.Background())
	r := &recorder{file: file, compressor: compressor, stopWatcher: cancel}
	r.watcher.Go(func() { r.recordStalls(ctx) })
	return r, err
}

// recordStalls appends each stall of this process until ctx ends.
func (r *recorder) recordStalls(ctx context.Context) {
	// A server takes 1.25 s without a tick for a pause. A stall of the machine need not be equally long for each process.
	const tickInterval, minStallDuration = 50 * time.Millisecond, 600 * time.Millisecond
	for previous := time.Now(); ctx.Err() == nil; {
		time.Sleep(tickInterval)
		now := time.Now()
		if now.Sub(previous) > minStallDuration {
			r.appendEvent(event{Stall: &stall{previous.UnixMicro(), now.UnixMicro()}})
		}
		previous = now
	}
}

// appendEvent does nothing if r is nil.
func (r *recorder) appendEvent(e event) {
	if r == nil {
		return
	}
	line, err := json.Marshal(e)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	_, writeErr := r.compressor.Write(append(line, '\n'))
	r.err = cmp.Or(r.err, err, writeErr)
}

func (r *recorder) close() error {
	r.stopWatcher()
	r.watcher.Wait()
	return errors.Join(r.err, r.compressor.Close(), r.file.Close())
}

// loadHistory reads every *.jsonl and *.jsonl.gz file below directory.
func loadHistory(directory string) (*history, error) {
	h := &history{}
	err := filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(strings.TrimSuffix(path, ".gz"), ".jsonl") {
			return err
		}
		if err := h.readFile(path); err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		return nil
	})
	slices.SortFunc(h.operations, compareStartTimes)
	slices.SortFunc(h.commands, func(a, b *command) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(h.marks, func(a, b *outageMark) int { return cmp.Compare(a.Time, b.Time) })
	return h, err
}

func (h *history) readFile(path string) (err error) {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var reader io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if reader, err = gzip.NewReader(file); err != nil {
			return err
		}
	}
	for decoder := json.NewDecoder(reader); ; {
		var e event
		switch err := decoder.Decode(&e); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case e.Operation != nil:
			h.operations = append(h.operations, e.Operation)
		case e.Command != nil:
			h.commands = append(h.commands, e.Command)
		case e.Outage != nil:
			h.marks = append(h.marks, e.Outage)
		case e.Stall != nil:
			h.stalls = append(h.stalls, *e.Stall)
		case e.Disaster != nil:
			h.disasters = append(h.disasters, e.Disaster)
		case e.Notification != nil:
			h.notifications = append(h.notifications, e.Notification)
		case e.WatchTime != 0:
			h.watchTime = e.WatchTime
		}
	}
}
