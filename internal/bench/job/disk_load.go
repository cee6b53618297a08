package job

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/internal/bench/volume"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	archiveMeanSize = 760_000
	// streamSize is above the size from which a body owns its extents.
	streamSize = 256 << 20
	// DiskLoadConnections saturates a local cluster with large bodies, without exhausting its request budgets.
	DiskLoadConnections = 64
	// evictionInterval is so short that under 5% of the cold reads find their object cached.
	evictionInterval = 250 * time.Millisecond
	// diskRebuildTimeout allows for 2 GB at 0.1.0's slowest measured rate, several times over.
	diskRebuildTimeout = 30 * time.Minute
)

// DiskLoad measures the archive's kinds of load on hard disks. Each case stores what it reads
// with the timing off, and starts with an empty page cache.
type DiskLoad struct {
	Cluster *target.Poolstore
	Disks   *Disks
	Session bench.Config // the template of each case's session
	Output  *log.Logger
	// ByteCount is what each case stores first, or uploads.
	ByteCount int64
	// WarmUp is the traffic before the measured Duration, in which staging reaches its steady state.
	WarmUp, Duration time.Duration
	// Rate, if not 0, replaces the requests per second of the open-loop cases.
	Rate float64

	archive      *bench.Session
	sessionCount int
}

type diskCase struct {
	name string
	run  func(d *DiskLoad, ctx context.Context, name string) (string, error)
}

func listDiskCases() []diskCase {
	newUploadCase := func(connections int, upload bench.Upload) func(*DiskLoad, context.Context, string) (string, error) {
		return func(d *DiskLoad, ctx context.Context, name string) (string, error) {
			return d.measureUploads(ctx, name, connections, upload)
		}
	}
	return []diskCase{
		{"bursts", (*DiskLoad).measureBursts},
		{"archive", (*DiskLoad).measureArchive},
		{"rebuild", (*DiskLoad).measureRebuild},
		{"rebuild-loaded", (*DiskLoad).measureLoadedRebuild},
		{"restart", (*DiskLoad).measureRestart},
		{"get", (*DiskLoad).measureColdGets},
		{"stream", newUploadCase(16, bench.Upload{MultipartThreshold: math.MaxInt64})},
		// The aws CLI's defaults.
		{"multipart", newUploadCase(8, bench.Upload{MultipartThreshold: 8 << 20, PartSize: 8 << 20, PartConcurrency: 10})},
	}
}

// ListDiskCaseNames returns the names of DiskLoad's cases, in the order in which they run.
func ListDiskCaseNames() (names []string) {
	for _, current := range listDiskCases() {
		names = append(names, current.name)
	}
	return names
}

// Run runs the named cases. A case that fails does not stop the others.
func (d *DiskLoad) Run(ctx context.Context, names []string) (err error) {
	for _, current := range listDiskCases() {
		if !slices.Contains(names, current.name) || ctx.Err() != nil {
			continue
		}
		text, caseErr := current.run(d, ctx, current.name)
		d.Output.Print(text)
		caseErr = errors.Join(caseErr, d.Disks.setTiming(false))
		if caseErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", current.name, caseErr))
		}
	}
	return errors.Join(err, ctx.Err())
}

// storeVersions returns a session on a new shard that holds versionCount versions of the workload.
func (d *DiskLoad) storeVersions(
	ctx context.Context, workload bench.Workload, versionCount int64, connections int,
) (*bench.Session, error) {
	config := d.Session
	d.sessionCount++
	config.Directory, config.Shard = filepath.Join(config.Directory, fmt.Sprint(d.sessionCount)), d.sessionCount
	config.Workload, config.Connections = workload, connections
	session, err := bench.Open(config)
	if err == nil {
		err = session.CreateBucket(ctx)
	}
	if err == nil {
		_, err = session.Load(ctx, versionCount)
	}
	return session, err
}

// prepareArchive stores the archive's sizes, once for all cases, and begins a measurement.
func (d *DiskLoad) prepareArchive(ctx context.Context) error {
	if d.archive == nil {
		session, err := d.storeVersions(ctx, d.Session.Workload, d.ByteCount/archiveMeanSize, d.Session.Connections)
		if err != nil {
			return err
		}
		d.archive = session
	}
	return d.Disks.beginMeasurement(ctx, d.Cluster)
}

func (d *DiskLoad) measureBursts(ctx context.Context, name string) (string, error) {
	const storedBytesPerVersion = 100_000 // A sixth of ByteCount is stored: small versions load slowly.
	workload := bench.Small()
	workload.StoredSizes = bench.Sizes{Median: 8 << 10, Sigma: 1.2, Min: 256, Max: 1 << 20}
	workload.TrafficSizes = workload.StoredSizes
	session, err := d.storeVersions(ctx, workload, d.ByteCount/storedBytesPerVersion, d.Session.Connections)
	if err == nil {
		err = d.Disks.beginMeasurement(ctx, d.Cluster)
	}
	if err != nil {
		return "", err
	}
	return d.measureTraffic(ctx, name, session, bench.TrafficOptions{Rate: cmp.Or(d.Rate, 5000), IsBursty: true})
}

func (d *DiskLoad) getArchiveTraffic() bench.TrafficOptions {
	return bench.TrafficOptions{Rate: cmp.Or(d.Rate, 300)}
}

func (d *DiskLoad) measureArchive(ctx context.Context, name string) (string, error) {
	if err := d.prepareArchive(ctx); err != nil {
		return "", err
	}
	return d.measureTraffic(ctx, name, d.archive, d.getArchiveTraffic())
}

// measureColdGets keeps evicting the drives' files, because a real archive is far larger than the page cache.
func (d *DiskLoad) measureColdGets(ctx context.Context, name string) (string, error) {
	const connectionsPerDisk = 32 // Random choices leave a disk idle for 1/connectionsPerDisk of the time.
	workload := bench.Workload{
		Name: "uniform", StoredSizes: bench.Sizes{Median: archiveMeanSize}, VersionsPerKey: 1,
		Mix: bench.Mix{bench.GetVersion: 1},
	}
	nodes := d.Cluster.GetNodes()
	session, err := d.storeVersions(ctx, workload, d.ByteCount/archiveMeanSize, connectionsPerDisk*len(nodes))
	if err == nil {
		err = d.Disks.beginMeasurement(ctx, d.Cluster)
	}
	if err != nil {
		return "", err
	}
	stopEviction := startEviction(ctx, nodes, evictionInterval)
	text, err := d.measureTraffic(ctx, name, session, bench.TrafficOptions{Rate: d.Rate})
	return text, errors.Join(err, stopEviction())
}

// measureTraffic describes the requests that were due in the whole seconds after the warm-up.
func (d *DiskLoad) measureTraffic(
	ctx context.Context, name string, session *bench.Session, options bench.TrafficOptions,
) (string, error) {
	traffic := session.StartTraffic(ctx, options)
	first := time.Now().Add(d.WarmUp).Unix() + 1
	end := first + int64(math.Ceil(d.Duration.Seconds()))
	err := wait.Sleep(ctx, time.Until(time.Unix(first, 0)))
	// An overloaded cluster completes other requests in these seconds than those that were due in them.
	var completedCount int64
	used, usageErr := d.Disks.measureUsage(d.Cluster, func() error {
		before := session.GetProgress()
		err := wait.Sleep(ctx, time.Until(time.Unix(end, 0)))
		completedCount = session.GetProgress() - before
		return err
	})
	result := traffic.Stop()
	summary := result.Timeline.Summarize(func(second int64) bool { return first <= second && second < end })
	total, seconds := summary.GetTotal(), float64(end-first)
	requestCount := float64(completedCount)
	byteCount := requestCount * float64(total.Units) / float64(max(total.Count, 1))
	text := report.FormatOperations(summary, seconds) + formatDiskUsage(name, used, requestCount, byteCount)
	text += fmt.Sprintf("%s: %.0f requests/s, %.1f MB/s, %d errors, p99 %.1f ms", name,
		requestCount/seconds, byteCount/seconds/1e6, total.ErrorCount, report.GetMilliseconds(total, 0.99))
	return text, errors.Join(err, usageErr, result.Err())
}

// measureUploads counts the bytes that have reached the disks until their last write, so a short run shows
// the sustained rate.
func (d *DiskLoad) measureUploads(
	ctx context.Context, name string, connections int, upload bench.Upload,
) (string, error) {
	size := min(streamSize, d.ByteCount/int64(connections))
	count := d.ByteCount / size
	workload := bench.Workload{Name: "uniform", StoredSizes: bench.Sizes{Median: size}, VersionsPerKey: 1, Upload: upload}
	session, err := d.storeVersions(ctx, workload, 0, connections)
	if err == nil {
		err = d.Disks.beginMeasurement(ctx, d.Cluster)
	}
	if err != nil {
		return "", err
	}
	var result *bench.Result
	var drainedAt time.Time
	stopSampling := d.startWriteSampling(ctx)
	used, err := d.Disks.measureUsage(d.Cluster, func() (err error) {
		result, err = session.Load(ctx, count)
		if err == nil {
			drainedAt, err = waitUntilIdle(ctx, d.Cluster)
		}
		return err
	})
	sustained := stopSampling()
	if err != nil {
		return "", err
	}
	byteCount, limit := float64(count*size), d.Disks.getWriteLimit(float64(len(used.Disks)))
	writtenBytes := min(byteCount,
		float64(used.Disks.GetTotal().WriteBytes)*float64(d.Disks.SetSize-d.Disks.Parity)/float64(d.Disks.SetSize))
	used.seconds = drainedAt.Sub(result.Start).Seconds()
	return formatDiskUsage(name, used, float64(count), byteCount) + fmt.Sprintf(
		"%s: %.0f MB/s acknowledged, %.0f MB/s until the last write, %.1f%% of the roofline of %.0f MB/s; one disk%s", name,
		byteCount/result.End.Sub(result.Start).Seconds()/1e6, writtenBytes/used.seconds/1e6,
		100*writtenBytes/used.seconds/limit, limit/1e6, strings.TrimPrefix(sustained, ";")), result.Err()
}

func (d *DiskLoad) measureRebuild(ctx context.Context, name string) (string, error) {
	if err := d.prepareArchive(ctx); err != nil {
		return "", err
	}
	return d.rebuildDrive(ctx, name)
}

func (d *DiskLoad) measureLoadedRebuild(ctx context.Context, name string) (string, error) {
	return d.runUnderLoad(ctx, func() (string, error) { return d.rebuildDrive(ctx, name) })
}

// measureRestart kills a node after the warm-up, when the set has open extents with staged bodies.
func (d *DiskLoad) measureRestart(ctx context.Context, name string) (string, error) {
	return d.runUnderLoad(ctx, func() (string, error) {
		nodes := d.Cluster.GetNodes()
		node := nodes[len(nodes)-1].Name
		if err := cmp.Or(wait.Sleep(ctx, d.WarmUp), d.Cluster.KillNode(node)); err != nil {
			return "", err
		}
		startTime := time.Now()
		err := d.Cluster.StartNode(ctx, node)
		if err == nil {
			err = target.RetryUntil(ctx, diskRebuildTimeout, func() error { return checkHealth(ctx, d.Cluster) })
		}
		return fmt.Sprintf("%s: healthy %.1f s after the kill", name, time.Since(startTime).Seconds()), err
	})
}

// runUnderLoad calls a case that restarts the last node.
func (d *DiskLoad) runUnderLoad(ctx context.Context, run func() (string, error)) (string, error) {
	if err := d.prepareArchive(ctx); err != nil {
		return "", err
	}
	// The node that restarts gets no requests, as behind a load balancer.
	endpoints := target.ListEndpoints(d.Cluster, "")
	if err := d.archive.SetEndpoints(endpoints[:len(endpoints)-1]); err != nil {
		return "", err
	}
	traffic := d.archive.StartTraffic(ctx, d.getArchiveTraffic())
	text, err := run()
	result := traffic.Stop()
	operations := report.FormatOperations(result.Timeline.Summarize(nil), result.End.Sub(result.Start).Seconds())
	return operations + text, errors.Join(err, result.Err())
}

// rebuildDrive restarts the last node with an empty drive, and times the cluster until it is healthy.
func (d *DiskLoad) rebuildDrive(ctx context.Context, name string) (string, error) {
	nodes := d.Cluster.GetNodes()
	node := nodes[len(nodes)-1]
	lostBytes, err := measureAllocatedBytes(node.Drives)
	err = errors.Join(err, d.Disks.setTiming(false), d.Cluster.KillNode(node.Name))
	if err == nil {
		err = errors.Join(volume.Empty(node.Drives[0]), d.Disks.setTiming(true))
	}
	if err != nil {
		return "", err
	}
	stopSampling := d.startWriteSampling(ctx)
	used, err := d.Disks.measureUsage(d.Cluster, func() error {
		if err := d.Cluster.StartNode(ctx, node.Name); err != nil {
			return err
		}
		return target.RetryUntil(ctx, diskRebuildTimeout, func() error { return checkHealth(ctx, d.Cluster) })
	})
	sustained := stopSampling()
	rebuiltBytes, spaceErr := measureAllocatedBytes(node.Drives)
	byteCount := float64(min(lostBytes, rebuiltBytes))
	return used.Disks.Format(name, used.seconds, "", 0, byteCount) + fmt.Sprintf(
		"%s: %.0f of %.0f MB in %.1f s from the restart: %.1f MB/s, %.1f%% of the disk's rate%s", name,
		float64(rebuiltBytes)/1e6, float64(lostBytes)/1e6, used.seconds, byteCount/used.seconds/1e6,
		100*byteCount/used.seconds/d.Disks.BytesPerSecond, sustained), errors.Join(err, spaceErr)
}

func formatDiskUsage(name string, used usage, requestCount, byteCount float64) string {
	var text strings.Builder
	text.WriteString(used.Disks.Format(name, used.seconds, "request", requestCount, byteCount))
	// What the processes wrote and the hard disks did not receive went to the SSD.
	ssdBytes := max(used.DiskWriteBytes-float64(used.Disks.GetTotal().WriteBytes), 0)
	fmt.Fprintf(&text, "%s servers: %.1f cores, %.0f us CPU per request, %.0f MB written to the SSD, peak memory %d MiB\n",
		name, used.CPUSeconds/used.seconds, used.CPUSeconds*1e6/requestCount, ssdBytes/1e6, used.PeakMemoryBytes>>20)
	return text.String()
}
