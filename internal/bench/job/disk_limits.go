package job

import (
	"github.com/poolstore/poolstore/internal/bench/target"
)

// isMoveTarget reports whether a pool receives data. The target of a rebalance is the newest pool.
func isMoveTarget(cluster target.Cluster, move target.Move, pool string) bool {
	if nodes := cluster.GetNodes(); move.Pool == "" {
		return pool == nodes[len(nodes)-1].Pool
	}
	return pool != move.Pool
}

// moveShape is the disks of a move.
type moveShape struct {
	sourceCount, targetCount float64
	isRebalance              bool
}

func getMoveShape(cluster target.Cluster, move target.Move) moveShape {
	shape := moveShape{isRebalance: move.Pool == ""}
	for _, node := range cluster.GetNodes() {
		if isMoveTarget(cluster, move, node.Pool) {
			shape.targetCount += float64(len(node.Drives))
		} else {
			shape.sourceCount += float64(len(node.Drives))
		}
	}
	return shape
}

// getSourceReadShare returns the share of the clients' reads that the sources serve, on average over the move.
// Reads follow the data, so the pool that fills or empties serves half of the share that it has at rest.
func (s moveShape) getSourceReadShare() float64 {
	if s.isRebalance {
		return 1 - s.targetCount/(s.sourceCount+s.targetCount)/2
	}
	return s.sourceCount / (s.sourceCount + s.targetCount) / 2
}

// getSourceWriteShare returns the same for writes, which go to the new owners from the move's start.
func (s moveShape) getSourceWriteShare() float64 {
	if s.isRebalance {
		return s.sourceCount / (s.sourceCount + s.targetCount)
	}
	return 0
}

// clientDemand is the number of disks that the clients' reads and writes keep busy with no move.
type clientDemand struct{ reads, writes float64 }

func getClientDemand(baseline usage) clientDemand {
	total := baseline.Disks.GetTotal()
	return clientDemand{
		reads: (total.BusySeconds - total.WriteSeconds) / baseline.seconds, writes: total.WriteSeconds / baseline.seconds,
	}
}

// getWriteLimit returns the rate of bodies that diskCount disks can store with parity.
func (d *Disks) getWriteLimit(diskCount float64) float64 {
	return diskCount * d.BytesPerSecond * float64(d.SetSize-d.Parity) / float64(d.SetSize)
}

// getMoveLimit returns the roofline of a move in the disk time that the clients leave. The targets write
// each byte with parity and read it back, and the sources read it once.
func (d *Disks) getMoveLimit(shape moveShape, demand clientDemand) float64 {
	sourceDemand := demand.reads*shape.getSourceReadShare() + demand.writes*shape.getSourceWriteShare()
	targetDemand := demand.reads + demand.writes - sourceDemand
	return max(0, min(d.getWriteLimit(shape.targetCount-targetDemand)/2, (shape.sourceCount-sourceDemand)*d.BytesPerSecond))
}
