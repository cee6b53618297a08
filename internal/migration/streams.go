package migration

import (
	"math"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// chooseStreamsPerTarget returns how many streams, of all sources together, fill the drives or the links of t.
// Each further one would shorten the runs of its drives' write queues. The leader's node stands for all others.
func (w *walk) chooseStreamsPerTarget(t *target) float64 {
	clusterMap := w.plannedMap
	memberCount := float64(len(clusterMap.GetSet(t.id).Members))
	streamRate, setRate, minCount := float64(maxStreamRate), math.Inf(1), float64(minStreamsPerTarget)
	factor := spareStreamFactor / streamCopyShare
	if _, isHardDisk := w.sourceQueue.countWaitingRuns(); isHardDisk {
		setRate, minCount, factor = memberCount*hardDiskWriteRate, minStreamsPerHardDiskTarget, 1/streamCopyShare
		if clusterMap.GetSetPool(w.set.ID()).State == clustermap.PoolDraining {
			minCount = minDrainingStreamsPerTarget
		}
	}
	if w.hasClients() {
		budget := w.config.Transport.GetLink().GetBudget()
		streamRate = min(streamRate, budget)
		setRate = min(setRate, budget*countNodesPerSet(clusterMap, clusterMap.GetSetPool(t.id).ID))
	} else if math.IsInf(setRate, 1) {
		return minCount
	}
	return min(max(math.Ceil(setRate/streamRate*factor), minCount), maxStreamsPerTarget)
}

// countStreamsPerNode returns how many streams copy at a time on a node with driveCount drives.
func countStreamsPerNode(driveCount int) int {
	return maxCopiesPerNode/copySlotsPerStream + driveCount/drivesPerFurtherStream
}

// countNodesPerSet returns how many links of pool each of its sets can fill.
func countNodesPerSet(clusterMap *clustermap.Map, pool clustermap.PoolID) (count float64) {
	for _, node := range clusterMap.ListMemberNodes() {
		if node.Pool == pool {
			count++
		}
	}
	return count / float64(len(clusterMap.ListPoolSets(pool)))
}
