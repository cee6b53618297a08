package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/control"
)

// recoveryProbeTimeout covers the control leader's poll of a node that does not answer.
const recoveryProbeTimeout = 7 * time.Second

// checkRecovered returns nil once each working drive of this node has caught up with its set, so that a rollout
// may stop the next node. The first success is final: a later failure elsewhere must not fail a startup probe,
// and unsigned requests must not keep the control leader polling.
func (n *Node) checkRecovered(ctx context.Context) error {
	if n.hasRecovered.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryProbeTimeout)
	defer cancel()
	status, err := n.agent.GetCurrentStatus(ctx)
	if err != nil {
		return errors.New("the control group does not answer") // err names addresses, and the caller has no credential
	}
	if err := checkDrivesRecovered(status.Drives, n.config.Name); err != nil {
		return err
	}
	n.hasRecovered.Store(true)
	return nil
}

// checkDrivesRecovered does not wait for a failed drive, unless an empty one at its path is about to replace it.
func checkDrivesRecovered(drives []control.DriveStatus, nodeName string) error {
	drives = slices.DeleteFunc(slices.Clone(drives), func(drive control.DriveStatus) bool { return !strings.EqualFold(drive.Node, nodeName) })
	for _, drive := range drives {
		isPending := drive.IsUnconfirmed ||
			slices.Contains([]control.Health{control.HealthDown, control.HealthRecovering, control.HealthUnknown}, drive.State)
		if drive.State == control.HealthFailed {
			isPending = slices.ContainsFunc(drives, func(spare control.DriveStatus) bool {
				return spare.State == control.HealthSpare && spare.Path == drive.Path
			})
		}
		if isPending {
			return fmt.Errorf("drive %d has not caught up with its set", drive.ID)
		}
	}
	return nil
}
