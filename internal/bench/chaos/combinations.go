package chaos

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/volume"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	steadyStagingName = "steady-staging"
	// smallSSDBytes gives each journal a capacity of an eighth of that, which an upload reaches in seconds.
	smallSSDBytes = 512 << 20
	// An upload sends 20 MiB a second.
	uploadBodyBytes, uploadRate = 256 << 10, 80
	// frozenDuration lets the other voters commit many entries.
	frozenDuration = 3 * time.Second
	// reopenDuration lets a replica that has no space try to open several times.
	reopenDuration = 8 * time.Second
)

// listCombinedFaults returns the faults of several steps. Their nodes are a pool's unreliable ones, and then its others.
func listCombinedFaults() []fault {
	return []fault{
		{name: steadyStagingName, scope: unreliableNodesFirst, needsVolumes: true, inject: killDuringSteadyStaging},
		{name: "slow-full-lost", scope: unreliableNodesFirst, needsVolumes: true, inject: combineSSDFaults},
	}
}

// killDuringSteadyStaging fills the journals to their steady state, kills as many
// nodes as the parity, and requires that as much again can be uploaded.
func killDuringSteadyStaging(ctx context.Context, r *runner, pool []*devcluster.Node) (err error) {
	killed := pool[:r.Cluster.Parity]
	if r.uploadSession == nil {
		config := r.Session
		config.Directory, config.Shard, config.TierName = filepath.Join(config.Directory, "upload"), config.Shard+2, ""
		sizes := bench.Sizes{Median: uploadBodyBytes}
		config.Workload = bench.Workload{
			Name: "upload", VersionsPerKey: 1, Mix: bench.Mix{bench.Put: 1}, StoredSizes: sizes, TrafficSizes: sizes,
		}
		if r.uploadSession, err = bench.Open(config); err != nil {
			return err
		}
	}
	return runSteps(
		func() error { return r.uploadSession.SetEndpoints(devcluster.ListURLs(r.listOtherNodes(killed))) },
		func() error { return r.uploadBodies(ctx) },
		func() error { return r.waitUntilStoppable(ctx, killed) },
		func() error { return devcluster.KillNodes(killed...) },
		func() error { return r.uploadBodies(ctx) },
	)
}

// uploadBodies sends as much as the journals of two pools hold.
func (r *runner) uploadBodies(ctx context.Context) error {
	bodyCount := 2 * (r.Cluster.Nodes - r.Cluster.Parity) * smallSSDBytes / 8 / uploadBodyBytes
	traffic := r.uploadSession.StartTraffic(ctx, bench.TrafficOptions{Rate: uploadRate})
	err := wait.Sleep(ctx, time.Duration(bodyCount)*time.Second/uploadRate)
	if err := errors.Join(err, traffic.Stop().Err()); err != nil {
		return fmt.Errorf("upload %d bodies: %w", bodyCount, err)
	}
	return nil
}

// combineSSDFaults lets a pool acknowledge writes while m SSDs are frozen. Another one then fills, all nodes
// crash, and m others are lost. Only those have lost data, so freeing space must suffice to recover.
func combineSSDFaults(ctx context.Context, r *runner, pool []*devcluster.Node) error {
	parity := r.Cluster.Parity
	lost, frozen, full := pool[:parity], pool[parity:2*parity], pool[2*parity]
	if full.CatalogDirectory == "" {
		r.Log.Print("  skipped: the nodes have no SSD")
		return nil
	}
	listSSDs := func(nodes ...*devcluster.Node) (directories []string) {
		for _, node := range nodes {
			directories = append(directories, node.CatalogDirectory)
		}
		return directories
	}
	restartWithFullSSD := func() error {
		return errors.Join(full.Kill(), r.changeVolumes(listSSDs(full), (*volume.Volume).FillCatalogReserves, (*volume.Volume).Release),
			r.cluster.LaunchNodes(ctx, pool), wait.Sleep(ctx, reopenDuration))
	}
	return runSteps(
		func() error { return r.waitUntilStoppable(ctx, lost) },
		func() error {
			return r.changeVolumes(listSSDs(frozen...), (*volume.Volume).Freeze, (*volume.Volume).Thaw)
		},
		func() error { return wait.Sleep(ctx, frozenDuration) },
		restartWithFullSSD,
		// The signal precedes the thaw, so that a frozen node stores only the write in which it is blocked.
		func() error {
			return applyToEach(pool, func(node *devcluster.Node) error { return node.SendSignal(syscall.SIGKILL) })
		},
		r.volumes.Thaw,
		func() error { return devcluster.KillNodes(pool...) },
		func() error { return applyToEachDevice(listSSDs(lost...), volume.Empty) },
		restartWithFullSSD,
		r.endResourceFaults,
		func() error { return r.waitForResources(ctx) },
	)
}

// runSteps stops at the first error.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
