package node

import (
	"time"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/reserve"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	controlReserveDirectory = "control/reserve"
	// controlReserveBytes holds the control group's log with its spare segments, and two
	// copies each of its state and of the map, for 1,000 nodes.
	controlReserveBytes = 8 << 20
	// controlRefillInterval can be long, because the control files seldom grow.
	controlRefillInterval = 10 * time.Second
)

// controlReserve keeps a drive's copy of the map and its control voter writable while the drive is full.
type controlReserve struct {
	*reserve.Reserve
	opened *drive.Drive
}

// setOpenedDrive makes opened the path's drive.
func (d *localDrive) setOpenedDrive(opened *drive.Drive) {
	if held, err := reserve.Open(opened, controlReserveDirectory); err == nil {
		d.controlReserve.Store(&controlReserve{held, opened})
	} else {
		d.logger.Warn("cannot open the reserve of the control files", "error", err)
	}
	d.opened.Store(opened)
}

// getControlFS returns the filesystem for the control files on opened.
func (d *localDrive) getControlFS(opened *drive.Drive) drive.FS {
	if held := d.controlReserve.Load(); held != nil && held.opened == opened {
		return held.GetFS()
	}
	return opened
}

// refillControlReserve runs until the node closes.
func (d *localDrive) refillControlReserve() {
	for {
		if held := d.controlReserve.Load(); held != nil && held.opened.Err() == nil && !held.opened.IsReplaced() {
			if err := held.Refill(reserve.Demand{BaseBytes: controlReserveBytes}); err != nil {
				d.logger.Warn("cannot refill the reserve of the control files", "error", err)
			}
		}
		if wait.Sleep(d.node.ctx, controlRefillInterval) != nil {
			return
		}
	}
}
