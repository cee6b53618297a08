package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// sourceMarkerName, in CatalogSite.RestoreDirectory, names the end of the archive from which the database is being built.
	sourceMarkerName    = "restore-source"
	sourceMarkerVersion = 1
	// replayBatchBytes is the size of the batches in which a follower applies a backlog.
	replayBatchBytes = 1 << 20
	// blockRetryDuration covers the restart of a node.
	blockRetryDuration = time.Minute
)

// CatalogSite is where a drive's catalog replica lives.
type CatalogSite struct {
	FS drive.FS
	// RestoreDirectory is where a restore builds the replica's successor.
	RestoreDirectory string
	// InstallRestored stops the replica, and starts it again from RestoreDirectory.
	InstallRestored func(context.Context) error
}

// restoreJob rebuilds a catalog on one voter. Its database is the record of its progress: the checkpoint is
// ingested atomically, and each batch of the log stores its index. Nothing else changes before the last step.
type restoreJob struct {
	*Service
	set  clustermap.SetID
	site CatalogSite

	mutex  sync.Mutex
	status RestoreStatus
}

func (j *restoreJob) updateStatus(update func(*RestoreStatus)) RestoreStatus {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	update(&j.status)
	return j.status
}

func (j *restoreJob) getStatus() RestoreStatus { return j.updateStatus(func(*RestoreStatus) {}) }

func (s *Service) handleGetRestoreJob(_ context.Context, _ clustermap.NodeID, set clustermap.SetID) (RestoreStatus, error) {
	if store := s.findStore(set); store != nil && store.job.Load() != nil {
		return store.job.Load().getStatus(), nil
	}
	return RestoreStatus{}, nil
}

func (s *Service) handleStartRestore(_ context.Context, _ clustermap.NodeID, set clustermap.SetID) (struct{}, error) {
	store := s.findStore(set)
	if store == nil || !store.requests.Enter() {
		return struct{}{}, fmt.Errorf("%w %d", errNoDrive, set)
	}
	job := &restoreJob{Service: s, set: set, site: store.Catalog}
	job.status = RestoreStatus{State: RestoreReading, Node: s.getNodeName(s.config.Transport.GetNodeID()), Report: Report{Set: set}}
	if previous := store.job.Load(); previous != nil && previous.getStatus().State == RestoreReading || !store.job.CompareAndSwap(previous, job) {
		store.requests.Leave()
		return struct{}{}, nil
	}
	go func() {
		defer store.requests.Leave()
		err := job.run(store.ctx)
		if err == nil || store.ctx.Err() != nil {
			store.job.Store(nil)
			return
		}
		s.config.Logger.Error("cannot restore the catalog", "set", set, "error", err)
		job.updateStatus(func(status *RestoreStatus) { status.State, status.Error = RestoreFailed, err.Error() })
	}()
	return struct{}{}, nil
}

func (j *restoreJob) run(ctx context.Context) error {
	startTime := time.Now()
	plan, err := j.planWithRetries(ctx)
	if err != nil {
		return err
	}
	j.updateStatus(func(status *RestoreStatus) {
		status.TotalBytes, status.RecoveryPoint, status.IsTruncated = sumBlockBytes(plan.chain.listBlocks()), plan.recoveryPoint, plan.chain.isTruncated
	})
	if err := j.prepareDirectory(plan.chain); err != nil {
		return err
	}
	store, err := j.config.Catalogs.OpenDetachedStore(j.set, j.site.FS, j.site.RestoreDirectory)
	if err != nil {
		return errors.Join(err, j.site.FS.RemoveAll(j.site.RestoreDirectory))
	}
	seed, err := j.buildDatabase(ctx, store, plan)
	if store.Err() != nil { // Another attempt must not continue from a damaged database.
		return errors.Join(err, store.Err(), store.Close(), j.site.FS.RemoveAll(j.site.RestoreDirectory))
	} else if err := errors.Join(err, store.Close()); err != nil {
		return err
	}
	if err := seed.WriteLog(j.site.FS, j.site.RestoreDirectory); err != nil {
		return err
	}
	// The generation was chosen before this check. So if another restore passes its own later, that one has the higher generation.
	if current, err := j.planWithRetries(ctx); err != nil {
		return fmt.Errorf("the set has changed during the restore: %w", err)
	} else if current.chain.parts[0].lineage != plan.chain.parts[0].lineage || plan.chain.last.Index < current.chain.last.Index {
		return errors.New("a drive with a newer part of the archive has returned; repeat the command")
	}
	j.config.Logger.Warn("restored the catalog from its archive", "set", j.set, "index", seed.Last.Index,
		"generation", seed.Generation, "recovery_point", plan.recoveryPoint, "duration", time.Since(startTime))
	return j.site.InstallRestored(ctx)
}

// planWithRetries waits for enough drives, because this node may not have reconnected to one that has answered the command.
func (j *restoreJob) planWithRetries(ctx context.Context) (restorePlan, error) {
	for deadline := time.Now().Add(blockRetryDuration); ; {
		plan, err := j.planRestore(ctx, j.set)
		if plan.isListed || plan.survey.Leader != 0 || time.Now().After(deadline) || wait.Sleep(ctx, time.Second) != nil {
			return plan, err
		}
	}
}

// prepareDirectory keeps the database of an earlier attempt only if that had the same goal.
func (j *restoreJob) prepareDirectory(source chain) error {
	name := path.Join(j.site.RestoreDirectory, sourceMarkerName)
	marker := fmt.Appendf(nil, "%d %d %d", source.parts[0].lineage, source.parts[0].checkpoint, source.last.Index)
	if stored, err := drive.ReadFile(j.site.FS, name, sourceMarkerVersion); err == nil && bytes.Equal(stored, marker) {
		return nil
	}
	if err := j.site.FS.RemoveAll(j.site.RestoreDirectory); err != nil {
		return err
	}
	return drive.WriteFile(j.site.FS, name, sourceMarkerVersion, marker)
}

func (j *restoreJob) buildDatabase(ctx context.Context, store *statemachine.Store, plan restorePlan) (seed replica.Seed, err error) {
	if store.GetAppliedIndex() == 0 {
		err = j.loadCheckpoint(ctx, store, plan)
	} else {
		j.config.Logger.Info("continuing an interrupted restore", "set", j.set, "index", store.GetAppliedIndex())
	}
	if err != nil {
		return seed, err
	}
	remaining := slices.DeleteFunc(slices.Clone(plan.chain.logs), func(b block) bool { return b.lastIndex <= store.GetAppliedIndex() })
	j.updateStatus(func(status *RestoreStatus) { status.DoneBytes = status.TotalBytes - sumBlockBytes(remaining) })
	if err := j.readBlocks(ctx, plan.stored, remaining, func(b block, payload []byte) error { return replayBlock(store, b, payload) }); err != nil {
		return seed, err
	}
	if store.GetAppliedIndex() < plan.chain.last.Index {
		return seed, fmt.Errorf("the archive ends at index %d, but its replay at index %d", plan.chain.last.Index, store.GetAppliedIndex())
	}

	witnessed, err := j.config.Agent.GetWitnessedMark(ctx, j.set)
	if err != nil {
		return seed, err
	}
	highest := max(plan.survey.HighestGeneration, plan.chain.parts[0].generation, witnessed.Mark.Generation)
	seed = replica.Seed{
		Node: j.config.Transport.GetNodeID(), Generation: replica.GetGenerationAfter(highest, time.Now()), Term: plan.survey.HighestTerm,
	}
	if err := j.logRestore(ctx, store, plan, seed.Generation); err != nil {
		return seed, err
	}
	seed.Last = replica.Position{Term: plan.chain.last.Term, Index: store.GetAppliedIndex()}
	for durableIndex := uint64(0); durableIndex < seed.Last.Index && err == nil; {
		durableIndex, err = store.Flush()
	}
	return seed, err
}

// readBlocks passes blocks to consume in order, and reads the next ones meanwhile.
func (j *restoreJob) readBlocks(ctx context.Context, stored listing, blocks []block, consume func(block, []byte) error) error {
	drives, err := j.getDrives(j.set)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	payloads := make(chan []byte, 1)
	group.Go(func() error {
		defer close(payloads)
		for _, b := range blocks {
			payload, err := drives.readBlock(ctx, b, stored.storingMembers[b])
			for deadline := time.Now().Add(blockRetryDuration); err != nil; payload, err = drives.readBlock(ctx, b, b.getMembers()) {
				if time.Now().After(deadline) || wait.Sleep(ctx, time.Second) != nil {
					return err
				}
			}
			select {
			case payloads <- payload:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	group.Go(func() error {
		for _, b := range blocks {
			payload, isRead := <-payloads
			if !isRead {
				return nil // The reader has the error.
			} else if err := errors.Join(consume(b, payload), ctx.Err()); err != nil {
				return err
			}
			j.updateStatus(func(status *RestoreStatus) { status.DoneBytes += int64(b.size) })
		}
		return nil
	})
	return group.Wait()
}

func (j *restoreJob) loadCheckpoint(ctx context.Context, store *statemachine.Store, plan restorePlan) error {
	reader, writer := io.Pipe()
	var reads sync.WaitGroup
	reads.Go(func() {
		writer.CloseWithError(j.readBlocks(ctx, plan.stored, plan.chain.parts, func(_ block, payload []byte) error {
			_, err := writer.Write(payload)
			return err
		}))
	})
	defer reads.Wait()
	defer reader.CloseWithError(nil)
	if err := store.Restore(s2.NewReader(reader)); err != nil {
		return err
	} else if expected := plan.chain.parts[0].lastIndex; store.GetAppliedIndex() != expected {
		return fmt.Errorf("the checkpoint has index %d; expected %d", store.GetAppliedIndex(), expected)
	}
	return nil
}

// replayBlock applies those entries of a log block that follow the store's state.
func replayBlock(store *statemachine.Store, b block, payload []byte) error {
	entries, err := decodeEntries(b, payload)
	if err != nil {
		return err
	} else if store.GetAppliedIndex() < b.afterIndex {
		return fmt.Errorf("the log block after index %d does not continue index %d", b.afterIndex, store.GetAppliedIndex())
	}
	var commands []replica.Command
	batchBytes := 0
	for _, entry := range entries[min(store.GetAppliedIndex(), b.lastIndex)-b.afterIndex:] {
		if commands, err = entry.AppendCommands(commands); err != nil {
			return fmt.Errorf("decode the entry at index %d: %w", entry.Index, err)
		}
		if batchBytes += len(entry.Data); batchBytes >= replayBatchBytes || entry.Index == b.lastIndex {
			if err := store.Apply(commands, entry.Index); err != nil {
				return err
			}
			commands, batchBytes = commands[:0], 0
		}
	}
	return nil
}

// logRestore applies what must precede the restored set's first request. Each step may be repeated.
// The control leader repeats the lost handoffs, as after an override, and until then the set refuses those slots.
func (j *restoreJob) logRestore(ctx context.Context, store *statemachine.Store, plan restorePlan, generation uint64) error {
	if err := j.config.Agent.Sync(ctx); err != nil {
		return err
	}
	if err := j.config.Agent.HoldDeletionsForRestore(ctx, j.set, j.listAffectedSlots(store)); err != nil {
		return err
	}
	if err := j.recoverKeys(ctx, store); err != nil {
		return err
	}
	writer := entryWriter{store: store}
	// The skip comes first. An entry before it would take the position of a lost state, whose receipts would then count.
	writer.applyJSON(catalog.OpSkipPositions, catalog.SkipPositionsCommand{Count: catalogserver.ChooseRestoreSkip()})
	if current, held := j.config.View.GetSettings(), store.GetSettingsVersion(); held.Revision < current.Revision {
		format := j.config.View.GetMap().GetFormatVersion()
		err := catalog.LogSettings(current, held, format, func(op catalog.Opcode, payload []byte) error {
			if op == catalog.OpApplySettingsPage && store.GetFormatVersion() < format {
				writer.applyCommand(catalog.OpRaiseFormat, []byte{byte(format)})
			}
			writer.applyCommand(op, payload)
			return writer.err
		})
		if err != nil {
			return err
		}
	}
	writer.applyJSON(catalog.OpKeepExtents, catalog.KeepExtentsCommand{IsOverride: true})
	// A writer that has survived must not append behind bytes that were lost with the journals.
	open, openErr := store.ListOpenExtents()
	for _, id := range open {
		writer.applyJSON(catalog.OpCloseExtent, catalog.CloseExtentCommand{ID: id, Length: extent.CloseAtReferencedLength})
	}
	totals, totalsErr := store.GetLocalReader().GetExtentTotals()
	m := j.config.View.GetMap()
	report, encodingErr := storedReport{Report: Report{
		Set: j.set, Generation: generation, RestoreTime: j.config.Now().UTC(), RecoveryPoint: plan.recoveryPoint, IsTruncated: plan.chain.isTruncated,
		HasLostHandoffs: m.GetFormatVersion() >= clustermap.FormatVersion6 && hasHandoffsAfter(m, store.SummarizeState().Epoch),
	}, ID: fmt.Sprintf("%d-%d", plan.chain.parts[0].lineage, plan.chain.last.Index), FirstNewExtent: totals.NextID}.encode()
	writer.applyJSON(catalog.OpSetProperty, catalog.Property{Name: catalog.UncheckedExtentsProperty, Value: fmt.Append(nil, uint64(totals.NextID))})
	writer.applyJSON(catalog.OpSetProperty, report)
	return errors.Join(writer.err, openErr, totalsErr, encodingErr)
}

// listAffectedSlots returns those whose keys the lost entries may have changed.
func (j *restoreJob) listAffectedSlots(store *statemachine.Store) (slots []clustermap.SlotRange) {
	if store.SummarizeState().Epoch < j.config.View.GetMap().Epoch { // They may have acquired any slot, and handed it on.
		return []clustermap.SlotRange{catalog.GetAllSlots()}
	}
	for _, state := range store.GetLocalReader().GetSlotStates() {
		if state.Status == catalog.SlotOwned {
			slots = append(slots, state.Slots)
		}
	}
	for _, assignment := range j.config.View.GetMap().Assignments {
		if assignment.Owner == j.set {
			slots = append(slots, assignment.Slots)
		}
	}
	return clustermap.MergeSlotRanges(slots)
}

// entryWriter applies commands to a store that has no replica, each as an entry of its own. It stops at the first error.
type entryWriter struct {
	store *statemachine.Store
	err   error
}

func (w *entryWriter) applyJSON(op catalog.Opcode, request any) {
	payload, err := json.Marshal(request)
	w.err = errors.Join(w.err, err)
	w.applyCommand(op, payload)
}

func (w *entryWriter) applyCommand(op catalog.Opcode, payload []byte) {
	if w.err != nil {
		return
	}
	commands := []replica.Command{{Index: w.store.GetAppliedIndex() + 1, Local: true}}
	if commands[0].Data, w.err = w.store.EncodeCommand(op, payload); w.err == nil {
		err := w.store.Apply(commands, commands[0].Index)
		_, w.err = statemachine.UnpackResult(commands[0].Result, err)
	}
}

// recoverKeys gives the control group the encryption keys and revocations that only store has, without which that refuses its settings.
func (j *restoreJob) recoverKeys(ctx context.Context, store *statemachine.Store) error {
	for keys := store.ListEncryptionKeys().Keys; ; keys = nil {
		held := store.FindLostAccess(j.config.View.GetSettings())
		if held.Keys = keys; len(held.Keys)+len(held.RevokedKeyIDs)+len(held.AccessChanges) == 0 {
			return nil
		}
		if err := j.config.Agent.RecoverEncryptionKeys(ctx, held); err != nil {
			return err
		}
	}
}
