package report

import (
	"fmt"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/bench/hdd"
)

// Disk is the work that one drive's disk did.
type Disk struct {
	Pool string `json:"pool"`
	// IsTarget means that the disk's pool received the data of a move.
	IsTarget bool `json:"is_target,omitempty"`
	hdd.Stats
}

// Disks holds every drive of a cluster, ordered by pool. Only emulated disks count seeks.
type Disks []Disk

// GetTotal sums the disks.
func (d Disks) GetTotal() (total hdd.Stats) {
	for _, disk := range d {
		total = total.AddScaled(disk.Stats, 1)
	}
	return total
}

// selectDisks returns the disks of a move's targets, or of its sources.
func (d Disks) selectDisks(isTarget bool) Disks {
	return slices.DeleteFunc(slices.Clone(d), func(disk Disk) bool { return disk.IsTarget != isTarget })
}

func (d Disks) getBytesPerSeek() float64 {
	total := d.GetTotal()
	return float64(total.ReadBytes+total.WriteBytes) / float64(max(total.Seeks, 1))
}

// getBusyShare returns the mean share of seconds for which a disk worked.
func (d Disks) getBusyShare(seconds float64) float64 {
	return d.GetTotal().BusySeconds / seconds / float64(len(d))
}

// Format describes the work of so many seconds, in which the cluster served or moved
// unitCount requests or versions with byteCount bytes of bodies. Each line starts with name.
func (d Disks) Format(name string, seconds float64, unitName string, unitCount, byteCount float64) string {
	var text strings.Builder
	total := d.GetTotal()
	formatCounts := func(unit string, divisor float64) {
		if divisor > 0 {
			fmt.Fprintf(&text, "%s disks per %s: %.3f reads, %.3f writes, %.3f syncs, %.3f seeks\n", name, unit,
				float64(total.Reads)/divisor, float64(total.Writes)/divisor,
				float64(total.Flushes)/divisor, float64(total.Seeks)/divisor)
		}
	}
	formatCounts(unitName, unitCount)
	formatCounts("MiB", byteCount/(1<<20))
	fmt.Fprintf(&text, "%s disks in all: %.0f MB read, %.0f MB written, %d seeks, %.2f MiB per seek, %.0f%% busy",
		name, float64(total.ReadBytes)/1e6, float64(total.WriteBytes)/1e6, total.Seeks,
		d.getBytesPerSeek()/(1<<20), 100*d.getBusyShare(seconds))
	for index, disk := range d {
		if index == 0 || disk.Pool != d[index-1].Pool {
			fmt.Fprintf(&text, "\n%s %s busy %%:", name, disk.Pool)
		}
		fmt.Fprintf(&text, " %.0f", 100*disk.BusySeconds/seconds)
	}
	return text.String() + "\n"
}

func formatRooflineShare(phase *Phase) string {
	if phase.Cost == nil || phase.Cost.RooflineBytesPerSecond == 0 {
		return ""
	}
	rate, roofline := float64(phase.GetMoved().Bytes)/phase.GetSeconds(), phase.Cost.RooflineBytesPerSecond
	return fmt.Sprintf(", %.1f%% of the roofline of %.0f MB/s", 100*rate/roofline, roofline/1e6)
}
