package packer

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/record"
)

func (p *Packer) GetAppendMemory() *semaphore.Weighted { return p.appendMemory }

func (p *Packer) GetCacheMemory() *semaphore.Weighted { return p.cacheMemory }

func (p *Packer) GetBackgroundFlushMemory() *semaphore.Weighted { return p.backgroundFlushMemory }

func (p *Packer) CountSetPackers() int { return len(p.setPackers) }

func (p *Packer) SetRegistry(registry base.Registry) { p.client.Config.Registry = registry }

// GetUnstagedIdleTime returns after how long an extent without staging is closed.
func GetUnstagedIdleTime() time.Duration { return choosePackingPolicy(false, true).maxIdleTime }

func (p *Packer) requireSet(t *testing.T, id clustermap.SetID) *setState {
	set, err := p.findSet(id)
	require.NoError(t, err)
	return set
}

// SelectDelegate returns the member that would write the first stripes of an extent.
func (p *Packer) SelectDelegate(t *testing.T, set clustermap.SetID, id record.ExtentID) (delegate uint8, isFound bool) {
	return selectDelegate(p.requireSet(t, set).FindCachedExtent(id), stripeWrite{stagedEnd: 1})
}

// AddBacklog makes the packer of large bodies count byteCount more as unwritten.
func (p *Packer) AddBacklog(set clustermap.SetID, byteCount int64) {
	busy := p.setPackers[packerKey{set: set}]
	busy.events <- func() {
		busy.taskCount++
		busy.unwrittenBytes += byteCount
	}
}

// FillWindow takes all room of an idle appendWindow.
func (p *Packer) FillWindow(t *testing.T, set clustermap.SetID) (release func()) {
	release, err := p.requireSet(t, set).appendWindow.acquire(t.Context(), minWindowBytes, time.Now())
	require.NoError(t, err)
	return release
}

// GetWindowUsage returns the state of an appendWindow.
func (p *Packer) GetWindowUsage(t *testing.T, set clustermap.SetID) (usedBytes int64, waiterCount int) {
	window := &p.requireSet(t, set).appendWindow
	window.mutex.Lock()
	defer window.mutex.Unlock()
	return window.usedBytes, len(window.waiters)
}

// ReserveRoom returns when member has granted room for byteCount.
func (p *Packer) ReserveRoom(t *testing.T, set clustermap.SetID, member uint8, byteCount int) context.CancelFunc {
	results := make(chan reservationResult, 2)
	cancel := p.startReservation(t.Context(), p.requireSet(t, set), member, byteCount, time.Now(), results)
	require.NoError(t, (<-results).err)
	return cancel
}

const (
	CommitGracePeriod    = commitGracePeriod
	LateAppendTime       = lateAppendTime
	MaxAdmissionWait     = maxAdmissionWait
	MaxBackgroundFlushes = maxBackgroundFlushes
	MaxBacklogBytes      = maxBacklogBytes
	MaxCacheAge          = maxCacheAge
	MaxCachedBodyBytes   = maxCachedBodyBytes
	MaxCellAge           = maxCellAge
	MaxFailedHolds       = maxFailedHolds
	MaxPendingBytes      = maxPendingBytes
	MaxReservationTime   = maxReservationTime
	MaxReservedMembers   = maxReservedMembers
	MaxSetPendingBytes   = maxSetPendingBytes
	MaxSmallBodyBytes    = maxSmallBodyBytes
	MaxUnreservedBytes   = maxUnreservedBytes
	MaxUnresponsiveTime  = maxUnresponsiveTime
	MaxStagingBytes      = maxStagingBytes
	MemberWatchInterval  = memberWatchInterval
	PackerPenalty        = packerPenalty
)

// AddReceivedBytes makes the Packer count byteCount more of bodies.
func (p *Packer) AddReceivedBytes(t *testing.T, set clustermap.SetID, byteCount int64) {
	p.requireSet(t, set).receivedBytes.Add(byteCount)
}
