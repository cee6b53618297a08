package chaos

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/internal/bench/volume"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	faultkind "github.com/poolstore/poolstore/internal/fault"
)

const (
	// nearlyFullShare is the free share of a drive at which operators typically add a pool.
	nearlyFullShare = 0.03
	// resourceDurationFactor makes a resource fault outlast the timeouts that detect a hang.
	resourceDurationFactor = 3
	// A slow client transfers slowTransferBytes every slowTransferDelay, so a body takes longer than any fault.
	slowTransferBytes, slowTransferDelay = 2048, 100 * time.Millisecond
	slowConnectionCount, slowRate        = 128, 10
)

// listResourceFaults returns the faults in which something runs out or stops answering. Each registers
// its own end, after which the cluster must recover without a restart, and may accompany another fault.
func listResourceFaults() []fault {
	return []fault{
		{name: "full-devices", scope: toleratedNodes, needsVolumes: true, inject: fillDevices},
		{name: "full-pool", scope: wholePool, needsVolumes: true, inject: fillDevices},
		{name: "nearly-full-pool", scope: wholePool, needsVolumes: true, inject: selectNearlyFullPool},
		{name: "hung-devices", scope: toleratedNodes, needsVolumes: true, inject: freezeDevices},
		{name: "descriptors", scope: toleratedNodes, inject: limitDescriptors},
		{name: "hung-tier", scope: wholeCluster, inject: pauseTier},
		{name: "slow-clients", scope: wholeCluster, inject: startSlowClients},
	}
}

func (r *runner) changeVolumes(directories []string, change, undo func(*volume.Volume) error) error {
	return applyToEachDevice(directories, func(directory string) error {
		r.faultEnds = append(r.faultEnds, func() error { return undo(r.volumes[directory]) })
		return change(r.volumes[directory])
	})
}

func fillDevices(_ context.Context, r *runner, nodes []*devcluster.Node) error {
	fill := func(mounted *volume.Volume) error { return mounted.Fill(0) }
	return r.changeVolumes(r.drawDevices(nodes), fill, (*volume.Volume).Release)
}

func freezeDevices(_ context.Context, r *runner, nodes []*devcluster.Node) error {
	return r.changeVolumes(r.drawDevices(nodes), (*volume.Volume).Freeze, (*volume.Volume).Thaw)
}

// selectNearlyFullPool fills one pool until another is selected, so that later faults and the final move meet it.
func selectNearlyFullPool(_ context.Context, r *runner, nodes []*devcluster.Node) error {
	err := applyToEach(r.nearlyFull, func(node *devcluster.Node) error { return r.volumes[node.Drives[0]].Release() })
	r.nearlyFull = nodes
	return errors.Join(err, r.fillNearlyFullPool())
}

func (r *runner) fillNearlyFullPool() error {
	return applyToEach(r.nearlyFull,
		func(node *devcluster.Node) error { return r.volumes[node.Drives[0]].Fill(nearlyFullShare) })
}

func limitDescriptors(_ context.Context, r *runner, nodes []*devcluster.Node) error {
	return applyToEach(nodes, func(node *devcluster.Node) error {
		restore, err := exhaustDescriptors(node)
		if err == nil {
			r.faultEnds = append(r.faultEnds, restore)
		}
		return err
	})
}

func pauseTier(_ context.Context, r *runner, _ []*devcluster.Node) (err error) {
	if r.Tier == nil {
		return nil
	}
	for _, node := range r.Tier.GetNodes() {
		r.faultEnds = append(r.faultEnds, func() error { return syscall.Kill(node.PID, syscall.SIGCONT) })
		err = errors.Join(err, syscall.Kill(node.PID, syscall.SIGSTOP))
	}
	return err
}

// slowConn limits its rate while isSlow is set.
type slowConn struct {
	net.Conn
	isSlow *atomic.Bool
}

// waitForTransfer returns how many of byteCount bytes may be transferred now.
func (c slowConn) waitForTransfer(byteCount int) int {
	if !c.isSlow.Load() {
		return byteCount
	}
	time.Sleep(slowTransferDelay)
	return min(byteCount, slowTransferBytes)
}

func (c slowConn) Read(buffer []byte) (int, error) {
	return c.Conn.Read(buffer[:c.waitForTransfer(len(buffer))])
}

func (c slowConn) Write(data []byte) (total int, err error) {
	for count := 0; total < len(data) && err == nil; total += count {
		count, err = c.Conn.Write(data[total:][:c.waitForTransfer(len(data)-total)])
	}
	return total, err
}

// openSlowSession stores bodies that exceed the sockets' buffers, on a shard of their own.
func (r *runner) openSlowSession(ctx context.Context) (err error) {
	const storedCount = 8
	config := r.Session
	config.Directory, config.Shard = filepath.Join(config.Directory, "slow"), config.Shard+1
	config.Connections, config.Timeout, config.TierName = slowConnectionCount, recoveryTimeout, ""
	config.Workload = bench.Workload{
		Name:           "slow",
		VersionsPerKey: 1,
		Mix:            bench.Mix{bench.Put: 2, bench.GetVersion: 4, bench.DeleteVersion: 1},
		StoredSizes: bench.Sizes{
			Median: 12 << 20,
		},
		TrafficSizes: bench.Sizes{Median: 256 << 10, Sigma: 1.5, Min: 1, Max: 12 << 20},
	}
	config.Dial = func(network, address string) (net.Conn, error) {
		conn, err := net.Dial(network, address)
		return slowConn{conn, &r.areClientsSlow}, err
	}
	r.slowSession, err = bench.Open(config)
	if err == nil {
		_, err = r.slowSession.Load(ctx, storedCount)
	}
	return err
}

func startSlowClients(ctx context.Context, r *runner, _ []*devcluster.Node) error {
	r.areClientsSlow.Store(true)
	traffic := r.slowSession.StartTraffic(ctx, bench.TrafficOptions{Rate: slowRate})
	r.faultEnds = append(r.faultEnds, func() error {
		r.areClientsSlow.Store(false)
		return nil
	})
	r.slowTraffic = traffic
	return nil
}

// stopSlowClients waits for their requests, which another fault may have failed. The audit judges them.
func (r *runner) stopSlowClients() error {
	if r.slowTraffic == nil {
		return nil
	}
	result := r.slowTraffic.Stop()
	r.slowTraffic = nil
	if result.Failure != nil || result.RefusalCount > 0 {
		return result.Err()
	}
	return nil
}

func (r *runner) endResourceFaults() (err error) {
	for _, end := range slices.Backward(r.faultEnds) {
		err = errors.Join(err, end())
	}
	r.faultEnds = nil
	return err
}

// waitForResources waits until the status shows that the cluster has noticed the end of a resource fault.
// Repairs, the pool that is meant to be nearly full, and a report that lasts a minute by design may remain.
func (r *runner) waitForResources(ctx context.Context) error {
	return target.RetryUntil(ctx, recoveryTimeout, func() error {
		status, err := r.cli.GetStatus(ctx)
		for _, problem := range status.ProblemDetails {
			switch problem.Kind {
			case control.ProblemDriveRecovering, control.ProblemSetUnchecked,
				control.ProblemRunStalled, control.ProblemSetNearlyFull, faultkind.DescriptorsExhausted:
			default:
				if problem.Severity != control.SeverityAdvice {
					err = errors.Join(err, errors.New(problem.String()))
				}
			}
		}
		return err
	})
}
