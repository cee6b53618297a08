package policy

import (
	"cmp"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// The shares are those of a resource's limit that measured runs have reached. See journal/budgets.md.
const (
	// hardDiskRate is assumed for every drive without a declared limit.
	hardDiskRate                             = 150 << 20
	sourceHardDiskShare, targetHardDiskShare = 0.65, 0.88
	// interruptedShare is what remains of those when clients interrupt the sequential runs.
	interruptedShare = 0.88
	// maxClientShare leaves a move its guaranteed share of a hard disk.
	maxClientShare = 0.85
	// A volume moves this much for each request of its declared limit, after the clients' reserve, short requests and syncs.
	sourceRequestBytes, targetRequestBytes = 450e3, 550e3
	linkShare                              = 0.75
	// workerLinkFactor counts the workers' transfers too, which the two sides share.
	workerLinkFactor = 1.5
	// modelRampSeconds is what a run loses to its slow start and end. A shorter run loses up to half of its time.
	modelRampSeconds = 2
	// The small versions that the log of one set admits for import, or for removal, in a second.
	modelTargetVersionRate = 23_000
	modelSourceVersionRate = 23_000
)

// RunModel is the time that the narrowest resource of a plan needs.
type RunModel struct {
	Seconds  float64
	Resource string // completes "the speed of"
}

// runSide describes the nodes of the pools that a plan reads, or those that it writes.
type runSide struct {
	nodeCount float64
	// slowest has the lowest of each speed, and the mean HardDiskShare.
	slowest clustermap.NodeSpeeds
}

func describeSide(m *clustermap.Map, pools []clustermap.PoolID, speeds map[clustermap.NodeID]clustermap.NodeSpeeds) (side runSide) {
	getLowest := func(a, b float64) float64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
	for _, node := range m.ListMemberNodes() {
		if slices.Contains(pools, node.Pool) {
			own, slowest := speeds[node.ID], side.slowest
			side.nodeCount++
			side.slowest = clustermap.NodeSpeeds{
				HasClients:           slowest.HasClients || own.HasClients,
				LinkBytesPerSecond:   getLowest(slowest.LinkBytesPerSecond, own.LinkBytesPerSecond),
				DriveReadsPerSecond:  getLowest(slowest.DriveReadsPerSecond, own.DriveReadsPerSecond),
				DriveWritesPerSecond: getLowest(slowest.DriveWritesPerSecond, own.DriveWritesPerSecond),
				IsDriveLimitShared:   slowest.IsDriveLimitShared || own.IsDriveLimitShared,
				HardDiskShare:        slowest.HardDiskShare + (own.HardDiskShare-slowest.HardDiskShare)/side.nodeCount,
			}
		}
	}
	return side
}

func (s runSide) getHardDiskRate() float64 {
	if !s.slowest.HasClients {
		return hardDiskRate
	}
	return hardDiskRate * interruptedShare * (1 - min(s.slowest.HardDiskShare, maxClientShare))
}

// modelReads returns the time in which one drive reads byteCount.
func (s runSide) modelReads(byteCount float64) RunModel {
	if limit := s.slowest.DriveReadsPerSecond; limit > 0 {
		return RunModel{byteCount / limit / sourceRequestBytes, "the sources' volumes"}
	}
	return RunModel{byteCount / s.getHardDiskRate() / sourceHardDiskShare, "hard disks in the sources"}
}

// modelWrites returns the time in which one drive writes byteCount and reads it back.
func (s runSide) modelWrites(byteCount float64) RunModel {
	limit := min(s.slowest.DriveReadsPerSecond, s.slowest.DriveWritesPerSecond)
	if s.slowest.IsDriveLimitShared {
		limit /= 2
	}
	if limit > 0 {
		return RunModel{byteCount / limit / targetRequestBytes, "the targets' volumes"}
	}
	return RunModel{2 * byteCount / s.getHardDiskRate() / targetHardDiskShare, "hard disks in the targets"}
}

// ModelRun returns how long plan takes. speeds may lack any node.
func ModelRun(m *clustermap.Map, plan clustermap.Plan, speeds map[clustermap.NodeID]clustermap.NodeSpeeds) RunModel {
	var codedBytes, setSize float64
	var sourcePools, targetPools []clustermap.PoolID
	for _, flow := range plan.Flows {
		pool := m.GetPool(flow.To)
		setSize = float64(pool.DataShards + pool.ParityShards)
		codedBytes += float64(flow.Bytes) * setSize / float64(pool.DataShards)
		sourcePools, targetPools = append(sourcePools, flow.From), append(targetPools, flow.To)
	}
	total, sources, targets := plan.SumFlows(), describeSide(m, sourcePools, speeds), describeSide(m, targetPools, speeds)
	hasClients := sources.slowest.HasClients || targets.slowest.HasClients // A new pool has none until the run starts.
	sources.slowest.HasClients, targets.slowest.HasClients = hasClients, hasClients
	sourceDrives, targetDrives := float64(max(plan.SourceDriveCount, 1)), float64(max(plan.TargetDriveCount, 1))
	models := []RunModel{
		sources.modelReads(float64(total.Bytes) / sourceDrives),
		targets.modelWrites(codedBytes / targetDrives),
		{float64(total.Versions) * setSize / min(sourceDrives*modelSourceVersionRate, targetDrives*modelTargetVersionRate), "the catalogs"},
	}
	sourceLinks, targetLinks := sources.nodeCount*sources.slowest.LinkBytesPerSecond, targets.nodeCount*targets.slowest.LinkBytesPerSecond
	if hasClients && min(sourceLinks, targetLinks) > 0 {
		seconds := max(float64(total.Bytes)/sourceLinks, codedBytes/targetLinks,
			workerLinkFactor*(float64(total.Bytes)+codedBytes)/(sourceLinks+targetLinks))
		models = append(models, RunModel{seconds / linkShare, "the links"})
	}
	slowest := slices.MaxFunc(models, func(a, b RunModel) int { return cmp.Compare(a.Seconds, b.Seconds) })
	slowest.Seconds += min(slowest.Seconds, modelRampSeconds)
	return slowest
}
