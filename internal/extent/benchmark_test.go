package extent

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/drivestore"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// The benchmarks run one set in one process, over TLS on loopback, on the disk of TMPDIR.

const largeBodyBytes = 64 << 20

// benchmarkFS can turn direct I/O into buffered I/O, or delay I/O as a hard disk does.
type benchmarkFS struct {
	drive.FS
	mode     string // "direct", "buffered" or "hard-disk"
	mutex    sync.Mutex
	idleTime time.Time
	busyTime time.Duration
}

type benchmarkFile struct {
	drive.File
	fs *benchmarkFS
	// isCached is set for a sync table, which stays in the page cache. Only its syncs reach the disk.
	isCached bool
}

func (f *benchmarkFS) Open(name string, flags drive.OpenFlags) (drive.File, error) {
	if f.mode == "buffered" {
		flags &^= drive.Direct
	}
	file, err := f.FS.Open(name, flags)
	return benchmarkFile{file, f, strings.HasPrefix(name, format.SyncedDirectory)}, err
}

// delayOperation limits a hard disk to 150 operations and 150 MiB a second. A sync counts as three operations.
func (f *benchmarkFS) delayOperation(operationCount, size int) {
	if f.mode != "hard-disk" {
		return
	}
	f.mutex.Lock()
	cost := time.Duration(max(operationCount<<20, size)) * time.Second / (150 << 20)
	delay := max(time.Until(f.idleTime), 0) + cost
	f.idleTime, f.busyTime = time.Now().Add(delay), f.busyTime+cost
	f.mutex.Unlock()
	time.Sleep(delay)
}

func (f *benchmarkFS) SyncDirectory(name string) error {
	f.delayOperation(3, 0)
	return f.FS.SyncDirectory(name)
}

func (f benchmarkFile) Sync() error {
	f.fs.delayOperation(3, 0)
	return f.File.Sync()
}

func (f benchmarkFile) ReadAt(dst []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(dst, offset)
	if !f.isCached {
		f.fs.delayOperation(min(length, 1), length)
	}
	return length, err
}

func (f benchmarkFile) WriteAt(data []byte, offset int64) (int, error) {
	if !f.isCached {
		f.fs.delayOperation(1, len(data))
	}
	return f.File.WriteAt(data, offset)
}

type benchmarkSet struct {
	registry *extenttest.Registry
	servers  []*drivestore.Server
	client   *Client
}

func startBenchmarkSet(b *testing.B, dataShards, parityShards int, mode string) *benchmarkSet {
	network, err := rpc.NewSecureNetwork("secret of the extent benchmarks")
	require.NoError(b, err)
	view, set := extenttest.NewView(dataShards, parityShards), &benchmarkSet{registry: extenttest.NewRegistry()}
	clusterMap := view.GetMap()
	clusterMap.Nodes = append(clusterMap.Nodes, clustermap.Node{ID: extenttest.GetNodeID(len(clusterMap.Nodes))})
	var transport *rpc.Transport
	for index := range clusterMap.Nodes {
		created, err := rpc.NewTransport(rpc.Config{Network: network, ListenAddress: "127.0.0.1:0"})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, created.Close()) })
		created.SetIdentity("benchmark", extenttest.GetNodeID(index), view)
		transport, clusterMap.Nodes[index].Address = created, created.GetAddress()
		set.servers = append(set.servers, drivestore.NewServer(drivestore.ServerConfig{Transport: created}))
		set.attachEmptyDrive(b, index, mode)
	}
	set.client = NewClient(members.ClientConfig{Transport: transport, View: view, Registry: set.registry})
	b.Cleanup(set.client.Close)
	return set
}

func (s *benchmarkSet) attachEmptyDrive(b *testing.B, member int, mode string) *benchmarkFS {
	disk, err := drive.NewOSFS(b.TempDir())
	require.NoError(b, err)
	attached := &benchmarkFS{FS: disk, mode: mode}
	require.NoError(b, s.servers[member].AttachDrive(extenttest.SetID, attached))
	b.Cleanup(s.servers[member].Close)
	return attached
}

func (s *benchmarkSet) writeLargeBodies(b *testing.B, concurrency int) []record.Location {
	data := make([]byte, 256<<10)
	locations, errs := make([]record.Location, b.N), make([]error, b.N)
	base.RunConcurrently(b.N, concurrency, func(index int) {
		writer := s.client.NewWriter(b.Context(), extenttest.SetID, extenttest.AllSlots, largeBodyBytes)
		defer writer.Close()
		for range largeBodyBytes / len(data) {
			_, _ = writer.Write(data) // Finish repeats the error.
		}
		locations[index], errs[index] = writer.Finish()
	})
	require.NoError(b, base.GetFirstError(errs))
	return locations
}

// measure times run, and reports the CPU time of the whole set.
func measure(b *testing.B, bytesPerOperation int64, run func()) {
	getCPUTime := func() int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	b.SetBytes(bytesPerOperation)
	startCPUTime := getCPUTime()
	b.ResetTimer()
	run()
	b.StopTimer()
	b.ReportMetric(float64(getCPUTime()-startCPUTime)/float64(int64(b.N)*bytesPerOperation), "CPU-ms/MB")
}

func runVariants(b *testing.B, run func(b *testing.B, set *benchmarkSet, mode string)) {
	for _, shape := range [][2]int{{4, 2}, {12, 4}} {
		for _, mode := range []string{"direct", "buffered", "hard-disk"} {
			b.Run(fmt.Sprintf("%d_%d/%s", shape[0], shape[1], mode), func(b *testing.B) {
				run(b, startBenchmarkSet(b, shape[0], shape[1], mode), mode)
			})
		}
	}
}

func BenchmarkWriteOneStream(b *testing.B) {
	runVariants(b, func(b *testing.B, set *benchmarkSet, _ string) {
		measure(b, largeBodyBytes, func() { set.writeLargeBodies(b, 1) })
	})
}

func BenchmarkWriteLarge(b *testing.B) {
	runVariants(b, func(b *testing.B, set *benchmarkSet, _ string) {
		measure(b, largeBodyBytes, func() { set.writeLargeBodies(b, 8) })
	})
}

// BenchmarkReadLarge reads from the page cache in its buffered variant, otherwise from the disk.
func BenchmarkReadLarge(b *testing.B) {
	runVariants(b, func(b *testing.B, set *benchmarkSet, _ string) {
		locations, errs := set.writeLargeBodies(b, 8), make([]error, b.N)
		measure(b, largeBodyBytes, func() {
			base.RunConcurrently(b.N, 8, func(index int) {
				reader := set.client.NewReader(b.Context(), extenttest.SetID, locations[index])
				_, errs[index] = reader.WriteTo(io.Discard)
				_ = reader.Close() // It never fails.
			})
		})
		require.NoError(b, base.GetFirstError(errs))
	})
}

// BenchmarkCopy copies and verifies as the streams of a move do.
func BenchmarkCopy(b *testing.B) {
	const streamBytes, streamCount = 3 * largeBodyBytes, 4
	set, ctx := startBenchmarkSet(b, 12, 4, "direct"), admission.WithClass(b.Context(), admission.ClassMove)
	source := set.client.NewWriter(ctx, extenttest.SetID, extenttest.AllSlots, streamBytes)
	defer source.Close()
	_, _ = source.Write(make([]byte, streamBytes)) // Finish repeats the error.
	location, err := source.Finish()
	require.NoError(b, err)
	errs := make([]error, b.N)
	measure(b, streamBytes, func() {
		base.RunConcurrently(b.N, streamCount, func(index int) {
			writer := set.client.NewWriter(ctx, extenttest.SetID, extenttest.AllSlots, streamBytes)
			defer writer.Close()
			writer.UseLargeIO()
			stream := Copy{Source: extenttest.SetID, Ranges: location, BufferBytes: 24 * ShardReadBytes, BufferCount: 3, MayReadParity: true}
			if errs[index] = stream.Store(ctx, writer); errs[index] == nil {
				errs[index] = writer.Verify()
			}
		})
	})
	require.NoError(b, base.GetFirstError(errs))
}

// BenchmarkRebuild counts the bytes written to the empty drive.
func BenchmarkRebuild(b *testing.B) {
	runVariants(b, func(b *testing.B, set *benchmarkSet, mode string) {
		set.writeLargeBodies(b, 8)
		empty := set.attachEmptyDrive(b, 0, mode)
		maintainer, err := set.client.NewMaintainer(b.Context(), extenttest.SetID)
		require.NoError(b, err)
		extents := set.registry.ListExtents()
		require.Len(b, extents, b.N)
		errs := make([]error, b.N)
		var shardBytes int64
		for _, descriptor := range extents {
			shardBytes += descriptor.Layout.GetShardBytes(slices.Index(descriptor.Layout.Members, 0), largeBodyBytes)
		}
		measure(b, shardBytes/int64(b.N), func() {
			base.RunConcurrently(b.N, rebuild.MaxConcurrentRepairs, func(index int) {
				extents[index].Closed, extents[index].Length = true, largeBodyBytes
				_, errs[index] = maintainer.RepairExtent(b.Context(), extents[index], rebuild.RepairEnds, extenttest.SkipRepairPause)
			})
		})
		empty.mutex.Lock()
		defer empty.mutex.Unlock()
		b.ReportMetric(100*empty.busyTime.Seconds()/b.Elapsed().Seconds(), "%-busy")
		require.NoError(b, base.GetFirstError(errs))
	})
}

// BenchmarkPack appends 1 KiB bodies to random slots at a fixed rate.
func BenchmarkPack(b *testing.B) {
	for _, rate := range []time.Duration{300, 30_000} {
		b.Run(fmt.Sprintf("%d_per_second", rate), func(b *testing.B) {
			runVariants(b, func(b *testing.B, set *benchmarkSet, _ string) {
				appender, body := NewPacker(set.client), make([]byte, 1024)
				defer appender.Close()
				latencies, errs := make([]time.Duration, b.N), make([]error, b.N)
				measure(b, int64(len(body)), func() {
					var pending sync.WaitGroup
					pending.Add(b.N)
					startTime := time.Now()
					for index := range b.N {
						time.Sleep(time.Duration(index)*time.Second/rate - time.Since(startTime))
						sendTime := time.Now()
						appender.AppendAsync(
							extenttest.SetID,
							packer.Body{Slot: clustermap.Slot(rand.IntN(20 * base.MaxSlotGroupWidth)), Data: body},
							func(_ record.Location, err error) {
								latencies[index], errs[index] = time.Since(sendTime), err
								pending.Done()
							},
						)
					}
					pending.Wait()
				})
				require.NoError(b, base.GetFirstError(errs))
				slices.Sort(latencies)
				b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
			})
		})
	}
}
