package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// leader extends one set's archive for one term.
type leader struct {
	*Service
	set    *catalogserver.Set
	drives *setDrives
	logger *slog.Logger

	hasHardDisks atomic.Bool
	writerNode   atomic.Uint32 // the last voter that has served a request
	lastError    atomic.Pointer[error]
	// isDamaged means that the drives can no longer read the archive up to its end, so it needs a checkpoint.
	isDamaged atomic.Bool
	// needsRepair means that a drive lacks pieces although its revision may be unchanged.
	needsRepair atomic.Bool
	// checkpointLock is held while a checkpoint is written.
	checkpointLock chan struct{}

	mutex sync.Mutex
	tail  tail
}

// tail describes the end of the archive. Its lineage is zero until that is known.
type tail struct {
	lineage, generation uint64
	last                replica.Position
	blockTime           time.Time // of the last log block that this leader has written since the checkpoint
	checkpointBytes     int64
	logBytes            int64 // since the checkpoint
	logBlockCount       int
}

func (l *leader) getTail() tail {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.tail
}

func (l *leader) updateTail(update func(*tail)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	update(&l.tail)
}

// RunSet archives a set until ctx ends. The local replica must lead the set.
func (s *Service) RunSet(ctx context.Context, set *catalogserver.Set) {
	drives, err := s.getDrives(set.ID())
	for ; err != nil; drives, err = s.getDrives(set.ID()) {
		if wait.Sleep(ctx, time.Second) != nil {
			return
		}
	}
	newLeader := func() *leader {
		return &leader{Service: s, set: set, drives: drives, logger: s.config.Logger.With("set", set.ID()), checkpointLock: make(chan struct{}, 1)}
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() { newLeader().checkBodies(ctx) })
	for resumeDelay := time.Duration(0); ; resumeDelay = wait.DoubleDelay(resumeDelay, drivePollInterval, maxCheckpointRetryDelay) {
		l := newLeader()
		if l.waitUntilEnabled(ctx, resumeDelay) != nil {
			return
		}
		l.runUntilSuspended(ctx)
	}
}

func (l *leader) runUntilSuspended(ctx context.Context) {
	l.leaders.Store(l.set.ID(), l)
	defer l.leaders.CompareAndDelete(l.set.ID(), l)
	defer l.set.PublishArchive(catalogserver.ArchivePoint{})
	var loops sync.WaitGroup
	defer loops.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, loop := range []func(context.Context){l.runCheckpoints, l.runRepairs, l.reportLag} {
		loops.Go(func() { loop(ctx) })
	}
	l.runLogBlocks(ctx)
}

func (l *leader) runLogBlocks(ctx context.Context) {
	var fullTime time.Time
	var pace logPace
	for backoff := (wait.Backoff{Min: fastLogInterval, Max: maxRetryDelay}); ctx.Err() == nil && l.set.HasArchive(); {
		startTime, startBytes := time.Now(), l.getTail().logBytes
		if err := l.extendArchive(ctx); err != nil {
			if l.lastError.Swap(&err) == nil && ctx.Err() == nil {
				l.logger.Warn("cannot archive the catalog, and will retry", "error", err)
			}
			if errors.Is(err, errNoSpace) || errors.Is(err, errCatalogFull) {
				if fullTime = cmp.Or(fullTime, startTime); time.Since(fullTime) >= suspensionDelay && l.suspendArchive(ctx, err) == nil {
					return
				}
			}
			_ = backoff.Sleep(ctx) // The loop checks ctx.
			continue
		}
		fullTime = time.Time{}
		l.lastError.Store(nil)
		backoff.Reset()
		minInterval := fastLogInterval
		if l.hasHardDisks.Load() {
			minInterval = pace.recordWrite(startTime, l.getTail().logBytes-startBytes)
		}
		if wait.Sleep(ctx, fastLogInterval-time.Since(startTime)) != nil {
			return
		} else if l.set.WaitForExpeditedDemand(ctx, minInterval-time.Since(startTime)) {
			pace.dueTime = time.Now() // Expedited blocks do not delay the later ones.
		} else {
			l.set.WaitForArchiveDemand(ctx, logInterval-time.Since(startTime))
		}
	}
}

// logPace spaces the log blocks on hard disks. It is a token bucket of burstBlockCount intervals.
type logPace struct {
	writeTime, dueTime time.Time
}

// recordWrite returns the minimum time from startTime, when a write of byteCount has begun, to the next write.
func (p *logPace) recordWrite(startTime time.Time, byteCount int64) time.Duration {
	interval := hardDiskLogInterval
	if byteCount > 0 {
		fillSeconds := startTime.Sub(p.writeTime).Seconds() * largeLogBytes / float64(byteCount)
		interval = max(time.Duration(min(fillSeconds, interval.Seconds())*float64(time.Second)), minHardDiskLogInterval)
	}
	if earliest := startTime.Add(-(burstBlockCount - 1) * hardDiskLogInterval); p.dueTime.Before(earliest) {
		p.dueTime = earliest
	}
	p.writeTime, p.dueTime = startTime, p.dueTime.Add(interval)
	return max(p.dueTime.Sub(startTime), minHardDiskLogInterval)
}

// beginWrite returns the request that archives everything that was committed before this call, and its effect.
func (l *leader) beginWrite(ctx context.Context) (writeRequest, catalogserver.ArchivePoint, error) {
	now := l.config.Now()
	point, mark, err := l.set.ReadArchiveTarget(ctx)
	point.Summary.RecoveryPoint = now.UTC()
	return writeRequest{Set: l.set.ID(), Generation: mark.Generation, Index: mark.Index, Time: uint64(now.UnixMilli())}, point, err
}

// extendArchive archives the present state, and releases those who wait for it.
func (l *leader) extendArchive(ctx context.Context) error {
	request, point, err := l.beginWrite(ctx)
	if err != nil {
		return err
	}
	if l.getTail().generation != request.Generation {
		if err := l.loadTail(ctx, request.Generation); err != nil {
			return err
		}
	}
	if err = l.writeLog(ctx, request); errors.Is(err, replica.ErrEntriesUnavailable) {
		if l.lastError.Load() == nil {
			l.logger.Warn("the archive starts anew, because no voter has the log entries that follow it", "cause", err)
		}
		if err = l.startLineage(ctx, l.getTail().lineage); err == nil {
			err = l.writeLog(ctx, request)
		}
	}
	if err != nil {
		return err
	}
	current := l.getTail()
	point.Summary.Bytes = current.checkpointBytes + current.logBytes
	l.set.PublishArchive(point)
	message := codec.AppendUvarint([]byte{requestVersion}, request.Set)
	message = codec.AppendUvarint(codec.AppendUvarint(message, current.generation), current.last.Index)
	status := l.set.Group().GetStatus()
	for _, node := range slices.Concat(status.Voters, status.Learners) {
		l.config.Transport.Send(node, rpc.ClassInteractive, methodReleaseLog, message)
	}
	return nil
}

// loadTail continues the chain on the drives if the log of generation does, and otherwise starts a lineage.
func (l *leader) loadTail(ctx context.Context, generation uint64) error {
	stored, err := l.drives.listPieces(ctx)
	if err != nil {
		return err
	}
	highestLineage, err := l.set.GetArchiveLineage()
	if err != nil {
		return err
	}
	highestLineage = max(highestLineage, stored.getHighestLineage())
	found, exists := stored.findChain()
	// An archive that is ahead of the log is from before a rollback.
	// A checkpoint that no log block has followed may be one that its leader has given up, and is deleting.
	// The first checkpoint of a higher lineage may still be completed, and would then hide the chain from a restore.
	if !exists || found.isTruncated || found.parts[0].lineage < highestLineage || countLogBlocks(stored, found.parts[0]) == 0 ||
		found.parts[0].generation != generation || found.last.Index > l.set.Group().GetStatus().CommitIndex {
		return l.startLineage(ctx, highestLineage)
	}
	l.set.PublishArchive(catalogserver.ArchivePoint{
		Summary: clustermap.ArchiveSummary{RecoveryPoint: found.getRecoveryPoint(l.config.Now()), Bytes: sumBlockBytes(found.listBlocks())},
	})
	for _, b := range slices.Concat(found.parts[len(found.parts)-1:], found.logs[max(len(found.logs)-1, 0):]) {
		if _, err := l.rebuildBlock(ctx, stored, b); err != nil {
			return err
		}
	}
	l.updateTail(func(t *tail) {
		*t = tail{
			lineage: found.parts[0].lineage, generation: generation, last: found.last, checkpointBytes: sumBlockBytes(found.parts),
			logBytes: sumBlockBytes(found.logs), logBlockCount: countLogBlocks(stored, found.parts[0]),
		}
	})
	return nil
}

// countLogBlocks includes empty and abandoned blocks, which only a checkpoint deletes.
func countLogBlocks(stored listing, checkpoint block) (count int) {
	for b := range stored.storingMembers {
		if b.isLog() && b.lineage == checkpoint.lineage {
			count++
		}
	}
	return count
}

// startLineage writes a checkpoint that supersedes every lineage up to previous. The clock orders it after those of absent drives.
func (l *leader) startLineage(ctx context.Context, previous uint64) error {
	l.updateTail(func(t *tail) { *t = tail{} })
	lineage := max(previous+1, uint64(l.config.Now().UnixMilli()))
	if err := l.set.BeginArchiveLineage(ctx, lineage); err != nil {
		return err
	}
	request, reply, err := l.writeCheckpoint(ctx, lineage)
	if err == nil {
		l.updateTail(func(t *tail) {
			*t = tail{lineage: lineage, generation: request.Generation, last: reply.Last, checkpointBytes: reply.Bytes}
		})
	}
	return err
}

// writeLog writes blocks until the archive reaches request.Index.
func (l *leader) writeLog(ctx context.Context, request writeRequest) error {
	for current := l.getTail(); current.last.Index < request.Index || time.Since(current.blockTime) >= idleLogInterval; current = l.getTail() {
		if current.generation != request.Generation {
			return fmt.Errorf("generation %d has ended", request.Generation)
		}
		request.Lineage, request.After = current.lineage, current.last
		reply, err := callWriter[writeReply](ctx, l, methodWriteLog, logTimeout, request)
		if err != nil {
			return err
		}
		l.updateTail(func(t *tail) {
			t.last, t.blockTime = reply.Last, time.Now()
			t.logBytes, t.logBlockCount = t.logBytes+reply.Bytes, t.logBlockCount+1
		})
	}
	return nil
}

// computeMaxLogBytes returns the size of the log at which the checkpoint before it is replaced.
func computeMaxLogBytes(checkpointBytes int64) int64 {
	return max(minCheckpointLogBytes, min(checkpointBytes, largeCheckpointBytes), checkpointBytes/largeCheckpointDivisor)
}

// runCheckpoints replaces the log by a checkpoint when it is due. Log blocks go on meanwhile.
func (l *leader) runCheckpoints(ctx context.Context) {
	for backoff := (wait.Backoff{Min: maxRetryDelay, Max: maxCheckpointRetryDelay}); wait.Sleep(ctx, time.Second) == nil; {
		before := l.getTail()
		isDue := before.logBytes >= computeMaxLogBytes(before.checkpointBytes) || before.logBlockCount >= maxLogBlocks
		if before.lineage == 0 || !isDue && !l.isDamaged.Load() {
			continue
		}
		_, reply, err := l.writeCheckpoint(ctx, before.lineage)
		if err != nil {
			if ctx.Err() == nil {
				l.logger.Warn("cannot write a checkpoint of the catalog, and will retry", "error", err)
			}
			_ = backoff.Sleep(ctx) // The loop checks ctx.
			continue
		}
		backoff.Reset()
		l.isDamaged.Store(false)
		l.updateTail(func(t *tail) {
			if t.lineage == before.lineage {
				t.checkpointBytes, t.logBytes, t.logBlockCount = reply.Bytes, t.logBytes-before.logBytes, t.logBlockCount-before.logBlockCount
				t.blockTime = time.Time{}
			}
		})
	}
}

// writeCheckpoint deletes unfinished checkpoints before, and afterwards all that the new one supersedes.
func (l *leader) writeCheckpoint(ctx context.Context, lineage uint64) (request writeRequest, reply writeReply, err error) {
	select { // A checkpoint of the previous lineage may still run, and each would take the other for unfinished.
	case l.checkpointLock <- struct{}{}:
		defer func() { <-l.checkpointLock }()
	case <-ctx.Done():
		return request, reply, ctx.Err()
	}
	defer l.set.Group().KeepLeadership()()
	if err := l.deleteUnfinishedCheckpoints(ctx); err != nil {
		return request, reply, err
	}
	if request, _, err = l.beginWrite(ctx); err != nil {
		return request, reply, err
	}
	if current := l.getTail(); current.lineage == lineage && current.generation != request.Generation {
		return request, reply, fmt.Errorf("generation %d has ended", current.generation)
	}
	startTime := time.Now()
	request.Lineage = lineage
	err = l.tryWriters(ctx, func(node clustermap.NodeID) (err error) {
		request.Checkpoint = rand.Uint64() | 1 // Two replicas encode one state differently.
		reply, err = callNode[writeReply](ctx, l, node, methodWriteCheckpoint, checkpointTimeout, request)
		if err != nil {
			_ = l.deleteUnfinishedCheckpoints(ctx) // Their space may be what the next attempt needs.
		}
		return err
	})
	if err != nil {
		return request, reply, err
	}
	l.logger.Info("archived a checkpoint of the catalog", "index", reply.Last.Index, "bytes", reply.Bytes, "duration", time.Since(startTime))
	if err := l.deleteSuperseded(ctx, request.Checkpoint); err != nil && ctx.Err() == nil {
		l.logger.Info("keeping the superseded archive until the next checkpoint", "cause", err)
	}
	return request, reply, nil
}

// listAsLeader returns a listing that has no block of a later leader.
func (l *leader) listAsLeader(ctx context.Context) (listing, error) {
	stored, err := l.drives.listPieces(ctx)
	if err != nil {
		return stored, err
	}
	return stored, l.set.Group().ReadBarrier(ctx)
}

// deleteUnfinishedCheckpoints deletes those of which no drive has a last part.
func (l *leader) deleteUnfinishedCheckpoints(ctx context.Context) error {
	stored, err := l.listAsLeader(ctx)
	if err != nil {
		return err
	}
	isFinished := map[uint64]bool{}
	for b := range stored.storingMembers {
		isFinished[b.checkpoint] = isFinished[b.checkpoint] || b.partCount > 0
	}
	l.drives.deleteBlocks(ctx, stored, func(b block) bool { return !b.isLog() && !isFinished[b.checkpoint] })
	return nil
}

// deleteSuperseded keeps the earlier lineages of a set that has lost entries, as it keeps their extents.
func (l *leader) deleteSuperseded(ctx context.Context, checkpointID uint64) error {
	stored, err := l.listAsLeader(ctx)
	if err != nil {
		return err
	}
	found, exists := stored.findChain()
	if !exists || found.parts[0].checkpoint != checkpointID {
		return errors.New("the drives do not list the new checkpoint as the newest")
	}
	checkpoint, keepsLineages := found.parts[0], len(l.set.GetRetainedExtents().Unknown) > 0
	l.drives.deleteBlocks(ctx, stored, func(b block) bool {
		if b.lineage != checkpoint.lineage {
			return b.lineage < checkpoint.lineage && !keepsLineages
		}
		return b.checkpoint != checkpointID && b.lastIndex <= checkpoint.lastIndex
	})
	return nil
}

// listWriters returns the voters in the order in which they are asked: the last one that has served, and the leader last.
func (l *leader) listWriters() []clustermap.NodeID {
	self, previous := l.config.Transport.GetNodeID(), clustermap.NodeID(l.writerNode.Load())
	voters := l.set.Group().GetStatus().Voters
	nodes := slices.DeleteFunc(catalog.GetVoters(l.config.View.GetMap(), l.set.ID()), func(node clustermap.NodeID) bool {
		return node == self || !slices.Contains(voters, node)
	})
	slices.Reverse(nodes) // The first ones are the likeliest to lead.
	if index := slices.Index(nodes, previous); index > 0 {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	return append(nodes, self)
}

// tryWriters returns nil once attempt has succeeded for one voter, and otherwise the error of the leader's own replica.
func (l *leader) tryWriters(ctx context.Context, attempt func(clustermap.NodeID) error) (err error) {
	for _, node := range l.listWriters() {
		if err = attempt(node); err == nil {
			l.writerNode.Store(uint32(node))
			return nil
		}
		if ctx.Err() != nil {
			break
		}
		l.logger.Debug("a voter has failed to serve the archive", "node", node, "error", err)
	}
	return cmp.Or(ctx.Err(), err)
}

func callWriter[Reply any](ctx context.Context, l *leader, method rpc.Method, timeout time.Duration, request any) (reply Reply, err error) {
	err = l.tryWriters(ctx, func(node clustermap.NodeID) (err error) {
		reply, err = callNode[Reply](ctx, l, node, method, timeout, request)
		return err
	})
	return reply, err
}

// callNode ends a long call early if node stops answering.
func callNode[Reply any](
	ctx context.Context, l *leader, node clustermap.NodeID, method rpc.Method, timeout time.Duration, request any,
) (Reply, error) {
	var pings sync.WaitGroup
	defer pings.Wait()
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	pings.Go(func() {
		pingTimeout := probeTimeout
		if method == methodWriteCheckpoint { // Minutes of work outweigh a short pause.
			pingTimeout = listTimeout
		}
		for wait.Sleep(ctx, time.Second) == nil {
			pingContext, cancelPing := context.WithTimeout(ctx, pingTimeout)
			if l.config.Transport.Ping(pingContext, node) != nil {
				cancel()
			}
			cancelPing()
		}
	})
	return rpc.CallJSON[Reply](ctx, l.config.Transport, node, rpc.ClassInteractive, method, request)
}

// reportLag names the cause in `status` while the recovery point is older than maxLag.
func (l *leader) reportLag(ctx context.Context) {
	subject, startTime := fmt.Sprint("set ", l.set.ID()), l.config.Now()
	defer l.config.Faults.ClearReport(fault.ArchiveBehind, subject)
	for wait.Sleep(ctx, drivePollInterval) == nil {
		recoveryPoint := cmp.Or(l.set.GetArchivePoint().Summary.RecoveryPoint, startTime)
		if l.config.Now().Sub(recoveryPoint) < maxLag && !l.isDamaged.Load() {
			l.config.Faults.ClearReport(fault.ArchiveBehind, subject)
			continue
		}
		cause := "a checkpoint is still being written"
		if err := l.lastError.Load(); err != nil {
			cause = (*err).Error()
		}
		l.config.Faults.SetReport(fault.Report{
			Kind: fault.ArchiveBehind, Subject: subject, Set: uint32(l.set.ID()),
			Cause: fmt.Sprintf("the catalog's archive on the hard disks is incomplete, or has not advanced since %s: %s",
				recoveryPoint.UTC().Format(time.RFC3339), cause),
			Remedy: "remove that cause. Until then the set frees no space, moves to and from it wait, " +
				"and a loss of all its SSDs would lose more than the last minutes",
		})
	}
}
