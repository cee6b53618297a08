package repair

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
)

// ReleaseKeptExtents lets any set delete the files that it has kept since it lost log entries.
func (s *Service) ReleaseKeptExtents(ctx context.Context, set clustermap.SetID) error {
	if s.config.View.GetMap().GetFormatVersion() < clustermap.FormatVersion3 {
		return fmt.Errorf("no set keeps extents before format version %d", clustermap.FormatVersion3)
	}
	_, err := s.callLeader(ctx, set, methodReleaseKeptExtents)
	return err
}

func (w *setWorker) getFaultSubject() string { return fmt.Sprint("set ", w.set.ID()) }

func (w *setWorker) reportKeptExtents() {
	faults := w.service.config.Faults
	if len(w.set.GetKeptExtents().Unknown) == 0 {
		faults.ClearReport(fault.ExtentsKept, w.getFaultSubject())
		return
	}
	faults.SetReport(fault.Report{
		Kind: fault.ExtentsKept, Subject: w.getFaultSubject(), Set: uint32(w.set.ID()), IsAdvice: true,
		Cause: "the catalog may have lost its last writes in an override or a rollback, so the drives keep their bodies",
		Remedy: fmt.Sprintf("Check the writes from before that recovery. Once you no longer need a newer copy of the catalog, "+
			"`poolstore cluster release-extents %d` frees the space.", w.set.ID()),
	})
}
