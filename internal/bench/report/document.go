// Package report merges, prints and plots the results of benchmark runs.
package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
)

const documentFormat = 1

// Document is everything that one process measured. Any part may be absent.
type Document struct {
	Format  int           `json:"format"`
	Load    *bench.Result `json:"load,omitempty"`
	Traffic *bench.Result `json:"traffic,omitempty"`
	Audit   *bench.Report `json:"audit,omitempty"`
	Phases  []Phase       `json:"phases,omitempty"`
	Faults  []Interval    `json:"faults,omitempty"`
	Nodes   []NodeSample  `json:"nodes,omitempty"`
}

// Interval is a named span of time.
type Interval struct {
	Name  string    `json:"name"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
}

// GetSeconds returns the interval's duration.
func (i Interval) GetSeconds() float64 { return i.End.Sub(i.Start).Seconds() }

// Progress is what a rebalance or decommission had moved at one time.
type Progress struct {
	Time     time.Time `json:"time"`
	Versions int64     `json:"versions"`
	Bytes    int64     `json:"bytes"`
	Forecast *Forecast `json:"forecast,omitempty"` // nil if the store gives none
	Flows    []Flow    `json:"flows,omitempty"`    // in at most one sample a second
	// Limit is the kind of resource that the store's status named as the move's limit, and the pool that has it.
	Limit string `json:"limit,omitempty"`
}

// Set is an erasure set, with the names that the samples of its nodes have.
type Set struct {
	ID    int      `json:"id"`
	Pool  string   `json:"pool"`
	Nodes []string `json:"nodes"`
}

// Flow is the work that one set had left to move to another.
type Flow struct {
	Source   int   `json:"source"`
	Target   int   `json:"target"`
	Versions int64 `json:"versions"`
	Bytes    int64 `json:"bytes"`
}

// Forecast is what the store's status said about the rest of a move.
type Forecast struct {
	RemainingSeconds  *float64 `json:"remaining_seconds"` // nil while the store has no measurable rate
	Fraction          float64  `json:"fraction"`          // of the work that is done
	TotalVersions     int64    `json:"total_versions"`
	TotalBytes        int64    `json:"total_bytes"`
	VersionsPerSecond float64  `json:"versions_per_second"`
	BytesPerSecond    float64  `json:"bytes_per_second"`
}

// Phase is one rebalance or decommission, from the start command to completion.
type Phase struct {
	Interval
	// StartLatency is how long the start command took to be acknowledged.
	StartLatency time.Duration `json:"start_latency"`
	// PredictedSeconds is the estimate of a dry run just before the start; zero if there was none.
	PredictedSeconds float64    `json:"predicted_seconds,omitempty"`
	Samples          []Progress `json:"samples"`
	Sets             []Set      `json:"sets,omitempty"` // at the start
	Cost             *Cost      `json:"cost,omitempty"`
	Pauses           []Interval `json:"pauses,omitempty"`
	HasFailed        bool       `json:"has_failed,omitempty"`
	// IsUnfinished means that the measurement ended before the move did.
	IsUnfinished bool `json:"is_unfinished,omitempty"`
}

// getRunningSeconds returns the phase's duration without its pauses.
func (p *Phase) getRunningSeconds() float64 {
	seconds := p.GetSeconds()
	for _, pause := range p.Pauses {
		seconds -= pause.GetSeconds()
	}
	return seconds
}

// GetMoved returns the last sample.
func (p *Phase) GetMoved() Progress {
	if len(p.Samples) == 0 {
		return Progress{}
	}
	return p.Samples[len(p.Samples)-1]
}

// Cost is what the server processes used during a phase, for the move and the
// traffic together. Only an idle cluster gives the cost of the move alone: a
// move changes the batching, and so the cost, of the traffic.
type Cost struct {
	CPUSeconds     float64 `json:"cpu_seconds"`
	DiskReadBytes  float64 `json:"disk_read_bytes"`
	DiskWriteBytes float64 `json:"disk_write_bytes"`
	NetworkBytes   float64 `json:"network_bytes"`
	// DiskBusySeconds is the time in which the disk had a request, and DiskQueueSeconds the summed time of all requests.
	DiskBusySeconds  float64 `json:"disk_busy_seconds"`
	DiskQueueSeconds float64 `json:"disk_queue_seconds"`
	// RewrittenBytes counts the bodies that were copied within their set to free space.
	RewrittenBytes float64 `json:"rewritten_bytes"`
	// TrafficCores is the number of cores that the same traffic used with no move.
	TrafficCores float64 `json:"traffic_cores"`
	// BaselineCores is that number too, or without traffic the cores that the idle cluster used.
	BaselineCores float64 `json:"baseline_cores,omitempty"`
	// FollowUpCPUSeconds is what the servers used in the FollowUpSeconds after the phase, in which its compactions run.
	FollowUpSeconds    float64 `json:"follow_up_seconds,omitempty"`
	FollowUpCPUSeconds float64 `json:"follow_up_cpu_seconds,omitempty"`
	// SourceReadBytes is what the sources read from shard files for the move, page cache hits included.
	SourceReadBytes float64 `json:"source_read_bytes,omitempty"`
	// PeakMemoryBytes is the largest resident set of any one process during the phase.
	PeakMemoryBytes uint64 `json:"peak_memory_bytes"`
	// FreedBytes is the decrease of disk usage, summed over the pools that shrank.
	FreedBytes int64 `json:"freed_bytes"`
	// Disks is empty unless each drive has a disk of its own.
	Disks Disks `json:"disks,omitempty"`
	// RooflineBytesPerSecond is the highest rate that those disks allow for the phase.
	RooflineBytesPerSecond float64 `json:"roofline_bytes_per_second,omitempty"`
	// RemainingBytesPerSecond is the same in the disk time that the traffic leaves; zero without traffic.
	RemainingBytesPerSecond float64 `json:"remaining_bytes_per_second,omitempty"`
}

// Merge adds what another process measured.
func (d *Document) Merge(other *Document) {
	mergePart(&d.Load, other.Load, (*bench.Result).Merge)
	mergePart(&d.Traffic, other.Traffic, (*bench.Result).Merge)
	mergePart(&d.Audit, other.Audit, (*bench.Report).Merge)
	d.Phases, d.Faults = append(d.Phases, other.Phases...), append(d.Faults, other.Faults...)
	d.Nodes = append(d.Nodes, other.Nodes...)
	slices.SortFunc(d.Phases, func(a, b Phase) int { return a.Start.Compare(b.Start) })
	slices.SortFunc(d.Faults, func(a, b Interval) int { return a.Start.Compare(b.Start) })
}

func mergePart[T any](total **T, part *T, merge func(*T, *T)) {
	if part == nil {
		return
	}
	if *total == nil {
		*total = new(T)
	}
	merge(*total, part)
}

// Save writes the document as JSON, compressed if path ends in ".gz".
func (d *Document) Save(path string) error {
	d.Format = documentFormat
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if !strings.HasSuffix(path, ".gz") {
		return errors.Join(json.NewEncoder(file).Encode(d), file.Close())
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(d), compressor.Close(), file.Close())
}

// Load reads a file that Save wrote.
func Load(path string) (*Document, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var source io.Reader = bytes.NewReader(data)
	if strings.HasSuffix(path, ".gz") {
		source, err = gzip.NewReader(source)
	}
	var document Document
	if err == nil {
		err = json.NewDecoder(source).Decode(&document)
	}
	if err == nil && document.Format != documentFormat {
		err = fmt.Errorf("format %d, expected %d", document.Format, documentFormat)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a poolbench result: %w", path, err)
	}
	return &document, nil
}
