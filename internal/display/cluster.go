package display

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/fault"
)

// DescribeCluster returns the facts that accompany a cluster's health.
func DescribeCluster(status control.ClusterStatus) string {
	description := fmt.Sprintf("Map epoch: %d. Format version: %d. Control leader: %s. Buckets: %d. Throttle: %s.",
		status.Epoch, status.FormatVersion, status.ControlLeader, status.BucketCount, status.Throttle)
	if status.Window != "" && status.Window != (clustermap.Window{}).String() {
		description += fmt.Sprintf(" Migration window: %s.", status.Window)
	}
	if status.Paused {
		description += " Migration is paused."
	}
	return description
}

// DescribeWaitingServers returns "" unless servers wait to join.
func DescribeWaitingServers(status control.ClusterStatus) string {
	if len(status.WaitingServers) == 0 {
		return ""
	}
	return fmt.Sprintf("Servers waiting to join: %d. `poolstore node list` names them, and `poolstore pool add` "+
		"makes them a pool.", len(status.WaitingServers))
}

// TabulatePools has one row for each pool. It has a column of notes only if a pool is retired.
func TabulatePools(status control.ClusterStatus) Table {
	table := newTable(Column{"Pool", ColumnName}, Column{"State", ColumnState}, Column{"Nodes up", ColumnNumber},
		Column{"Sets", ColumnNumber}, Column{"Code", ColumnNumber}, Column{"Versions", ColumnNumber},
		Column{"Used", ColumnNumber}, Column{"Capacity", ColumnNumber}, Column{"Fill", ColumnFill},
		Column{"New writes", ColumnNumber})
	notes := map[int]string{}
	for index, pool := range status.Pools {
		nodesUp := fmt.Sprintf("%d/%d", pool.NodesUp, pool.NodeCount)
		if pool.State == clustermap.PoolRetired {
			nodesUp, notes[index] = "", describeRetirement(pool.Name, status.Nodes)
		}
		if pool.IsAbandoned {
			notes[index] = "abandoned with its data"
		}
		table.addRow(pool.Name, string(pool.State), nodesUp, fmt.Sprint(pool.SetCount),
			fmt.Sprintf("%d+%d", pool.DataShards, pool.ParityShards),
			FormatStatistic(humanize.Comma(pool.VersionCount), pool.Age), FormatStatistic(FormatBytes(pool.UsedBytes), pool.Age),
			FormatBytes(pool.CapacityBytes), FormatStatistic(FormatPercent(pool.UsedBytes, pool.CapacityBytes), pool.Age),
			FormatPercent(int64(pool.SlotCount), clustermap.SlotCount))
	}
	if len(notes) > 0 {
		table.Columns = append(table.Columns, Column{"Note", ColumnNote})
		for index := range table.Rows {
			table.Rows[index] = append(table.Rows[index], notes[index])
		}
	}
	return table
}

// describeRetirement relies on a pool being retired only by a decommission that completed and proved it empty.
func describeRetirement(pool string, nodes []control.NodeStatus) string {
	var names []string
	for _, node := range nodes {
		if fault.IsPoolRead(node.Faults, pool) {
			return "Keep it running: a GET through " + node.Name + " still reads from it"
		}
		if node.Pool == pool && (node.ControlVoter || node.IsControlVoteMoving) {
			return "Keep it running: " + node.Name + " still holds a control vote"
		}
		isSuccessor := func(other control.NodeStatus) bool {
			return other.ID > node.ID && (strings.EqualFold(other.Name, node.Name) || other.Address == node.Address)
		}
		if node.Pool == pool && node.State != control.HealthEvicted && !slices.ContainsFunc(nodes, isSuccessor) {
			names = append(names, node.Name)
		}
	}
	if len(names) == 0 {
		return "Its machines have joined another pool"
	}
	return "Safe to power off: " + strings.Join(names, ", ")
}

// TabulateDrives has one row for each of drives, in their order.
func TabulateDrives(drives []control.DriveStatus) Table {
	table := newTable(Column{"ID", ColumnName}, Column{"Node", ColumnName}, Column{"Path", ColumnText},
		Column{"Pool", ColumnName}, Column{"Set", ColumnNumber}, Column{"State", ColumnState},
		Column{"Size", ColumnNumber}, Column{"Free", ColumnNumber})
	for _, drive := range drives {
		id, set := fmt.Sprint(drive.ID), fmt.Sprint(drive.Set)
		if drive.State == control.HealthSpare {
			id, set = "", ""
		}
		table.addRow(id, drive.Node, drive.Path, drive.Pool, set, string(drive.State), FormatBytes(drive.TotalBytes),
			FormatStatistic(FormatBytes(drive.AvailableBytes), drive.Age))
	}
	return table
}

func sumTiers(tiers []admin.TierUsage) admin.TierUsage {
	total := admin.TierUsage{Tier: "(all)"}
	for _, tier := range tiers {
		total.Versions += tier.Versions
		total.Markers += tier.Markers
		total.Bytes += tier.Bytes
	}
	return total
}

// TabulateUsage has one row for each bucket and storage class, and the totals of several classes and buckets.
// note is empty if the figures are exact.
func TabulateUsage(usage admin.Usage) (table Table, note string) {
	table = newTable(Column{"Bucket", ColumnName}, Column{"Tier", ColumnName}, Column{"Versions", ColumnNumber},
		Column{"Markers", ColumnNumber}, Column{"Bytes", ColumnNumber}, Column{"Open uploads", ColumnNumber})
	hasQuotas := slices.ContainsFunc(usage.Buckets, func(bucket admin.BucketUsage) bool { return bucket.QuotaBytes > 0 })
	if hasQuotas {
		table.Columns = append(table.Columns, Column{"Quota", ColumnNumber})
	}
	addRows := func(bucket string, tiers []admin.TierUsage, uploads, quota string) {
		if len(tiers) == 0 {
			tiers = []admin.TierUsage{{}}
		} else if len(tiers) > 1 {
			tiers = append([]admin.TierUsage{sumTiers(tiers)}, tiers...)
		}
		for _, tier := range tiers {
			cells := []string{bucket, tier.Tier, humanize.Comma(tier.Versions), humanize.Comma(tier.Markers), FormatBytes(tier.Bytes), uploads, quota}
			table.addRow(cells[:len(table.Columns)]...)
			uploads, quota = "", ""
		}
	}
	for _, bucket := range usage.Buckets {
		var quota string
		if bucket.QuotaBytes > 0 {
			quota = fmt.Sprintf("%.0f%% of %s", 100*float64(bucket.Bytes+bucket.UploadBytes)/float64(bucket.QuotaBytes), FormatBytes(bucket.QuotaBytes))
		}
		addRows(bucket.Bucket, bucket.Tiers, FormatBytes(bucket.UploadBytes), quota)
	}
	if len(usage.Buckets) > 1 {
		addRows("(all)", usage.Tiers, "", "")
	}
	if !usage.IsExact {
		note = "Some keys are between two sets, so these figures can include a version twice, or after its deletion."
	}
	return table, note
}
