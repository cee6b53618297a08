package admission

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// usagePeriod to twice that is the time which a Usage covers. It spans several batches of a move.
const usagePeriod = 5 * time.Second

// The names of the resources that a node reports.
const (
	ResourceHardDisk     = "hard disk"
	ResourceDrive        = "drive"
	ResourceDriveReads   = "drive (reads)"
	ResourceDriveWrites  = "drive (writes)"
	ResourceOutgoingLink = "outgoing link"
	ResourceIncomingLink = "incoming link"
	ResourceCPU          = "CPU"
	ResourceScans        = "CPU time for scans"
	ResourceLog          = "catalog log"
	// The Share of ResourceBacklog is that of the time in which the node's walks have yielded to an overload.
	ResourceBacklog = "clients' backlog"
)

// Usage says how full one of a node's resources has recently been.
type Usage struct {
	Resource string `json:"Resource"`
	// Set is zero for a resource of the whole node.
	Set uint32 `json:"Set,omitempty"`
	// Share is that of the time of a hard disk or the CPUs, and that of the rate which a Gate would admit.
	Share float64 `json:"Share"`
}

// usageMeter turns a growing busy time into a share.
type usageMeter struct {
	readBusyTime func() time.Duration
	older, newer usageSample
}

type usageSample struct {
	time     time.Time
	busyTime time.Duration
}

// usageMeters has a node's meters, by a Usage without a Share.
type usageMeters struct {
	mutex  sync.Mutex
	meters map[Usage]*usageMeter
}

// AddUsageMeter adds a resource to ListUsage, or replaces it. readBusyTime must not block.
func (u *usageMeters) AddUsageMeter(resource string, set uint32, readBusyTime func() time.Duration) {
	first := usageSample{time.Now(), readBusyTime()}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.meters == nil {
		u.meters = map[Usage]*usageMeter{}
	}
	u.meters[Usage{Resource: resource, Set: set}] = &usageMeter{readBusyTime, first, first}
}

// ListUsage returns the resources that are at least 1% used. It must be called every few seconds.
func (u *usageMeters) ListUsage() (usages []Usage) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for usage, meter := range u.meters {
		current := usageSample{time.Now(), meter.readBusyTime()}
		if current.time.Sub(meter.newer.time) >= usagePeriod {
			meter.older, meter.newer = meter.newer, current
		}
		percent := min(100*(current.busyTime-meter.older.busyTime)/max(current.time.Sub(meter.older.time), usagePeriod), 100)
		if usage.Share = float64(percent) / 100; percent > 0 {
			usages = append(usages, usage)
		}
	}
	slices.SortFunc(usages, func(a, b Usage) int { return cmp.Or(cmp.Compare(a.Resource, b.Resource), cmp.Compare(a.Set, b.Set)) })
	return usages
}

// ReportUsage adds the Gate to its node's ListUsage, and returns it.
func (g *Gate) ReportUsage(set uint32) *Gate {
	g.AddUsageMeter(g.resource.Name, set, func() time.Duration { return time.Duration(g.busyTime.Load()) })
	return g
}

// RecordUngatedTime counts towards the Gate's Usage the time of work that did not have to wait for it.
func (g *Gate) RecordUngatedTime(duration time.Duration) { g.busyTime.Add(int64(duration)) }
