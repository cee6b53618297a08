package policy

import (
	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// The constants are fitted to runs on 80 machines, under traffic and with the default throttle:
	// 16 capped hard disks received 680 MB/s, and drained at 620.
	modelTargetDriveRate = 108 << 20
	modelSourceDriveRate = 37 << 20
	// modelRampSeconds is what those runs lost to their slow start and end. A shorter run loses up to half of its time.
	modelRampSeconds = 8
	// The small versions that the log of one set admits for import, or for removal, in a second.
	modelTargetVersionRate = 23_000
	modelSourceVersionRate = 23_000
)

// ComputeModelSeconds returns the time that the narrow side of a plan needs. A source
// drive reads each byte once; the target drives write it with parity and read that back.
func ComputeModelSeconds(m *clustermap.Map, plan clustermap.Plan) float64 {
	var targetBytes, setSize float64
	for _, flow := range plan.Flows {
		pool := m.GetPool(flow.To)
		setSize = float64(pool.DataShards + pool.ParityShards)
		targetBytes += 2 * float64(flow.Bytes) * setSize / float64(pool.DataShards)
	}
	total := plan.SumFlows()
	sourceDrives, targetDrives := float64(max(plan.SourceDriveCount, 1)), float64(max(plan.TargetDriveCount, 1))
	driveSeconds := max(float64(total.Bytes)/sourceDrives/modelSourceDriveRate,
		targetBytes/targetDrives/modelTargetDriveRate)
	catalogSeconds := float64(total.Versions) * setSize /
		min(sourceDrives*modelSourceVersionRate, targetDrives*modelTargetVersionRate)
	steadySeconds := max(driveSeconds, catalogSeconds)
	return steadySeconds + min(steadySeconds, modelRampSeconds)
}
