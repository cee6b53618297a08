package repair

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// stagingSampleInterval is shorter than the pauses between the refusals of journals that do drain.
	stagingSampleInterval = 500 * time.Millisecond
	// blockedStagingDelay is how long a body waits for room before its client gets SlowDown.
	blockedStagingDelay = 5 * time.Second
)

// watchStaging reports, for `status` and the readiness check, that too few journals take new bodies.
func (w *setWorker) watchStaging(ctx context.Context) {
	faults, subject := w.service.config.Faults, w.getFaultSubject()
	defer faults.ClearReport(fault.StagingBlocked, subject)
	defer w.set.SetStagingBlocked(false)
	defer w.set.SetStagingFull(false)
	for acceptingTime, probeTime := time.Now(), time.Now(); wait.Sleep(ctx, stagingSampleInterval) == nil; {
		if time.Since(probeTime) >= blockedStagingDelay {
			probeTime = time.Now()
			w.drives.ProbeMembers()
		}
		canStage := w.drives.CanStage()
		if w.set.SetStagingFull(!canStage); canStage {
			acceptingTime = time.Now()
		}
		isBlocked := time.Since(acceptingTime) >= blockedStagingDelay
		if isBlocked {
			faults.SetReport(fault.Report{
				Kind: fault.StagingBlocked, Subject: subject, Set: uint32(w.set.ID()),
				Cause: "too few journals of the set that this node leads take new bodies, so uploads are refused",
				Remedy: "Bring back the set's nodes and drives that are down, and follow the advice for full or failed SSDs. " +
					"If there are none, look for a slow drive in the nodes' logs, or upload more slowly.",
			})
		} else {
			faults.ClearReport(fault.StagingBlocked, subject)
		}
		w.set.SetStagingBlocked(isBlocked)
	}
}
