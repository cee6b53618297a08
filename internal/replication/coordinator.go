package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// A bucket's coordinator is the leader of the set that owns the bucket's empty key. At a primary, it probes the other site, attaches it
// after a forced promotion, and runs the scans. At either site, it finishes a logged pairing, and a promotion that is committed or cancelled.
// Two coordinators at once, as after a failover, only repeat each other's work.

// roleState is the part of a bucket's state on which a change of role depends.
type roleState struct {
	role            clustermap.ReplicationRole
	link, stopToken uint64
	isPairing       bool
}

// coordination is the state of a bucket for which a coordinator runs. Any change starts a new one.
type coordination struct {
	roleState
	bucket                  clustermap.BucketID
	scanID                  uint64
	isDetached, isCancelled bool
}

func newCoordination(bucket *clustermap.Bucket) coordination {
	state := cmp.Or(bucket.Replication, &clustermap.Replication{})
	return coordination{
		roleState{state.Role, state.Link, state.StopToken, state.Pairing != nil},
		bucket.ID, state.ScanID, state.IsDetached, bucket.ReplicationHistory.HasEnded(state.StopToken),
	}
}

// RunSet coordinates the buckets of a set, and removes its expired fences, until ctx ends.
func (s *Service) RunSet(ctx context.Context, set *catalogserver.Set) {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { s.sweepFences(ctx, set) })
	running := map[coordination]context.CancelFunc{}
	for ctx.Err() == nil {
		changed, due := s.config.Agent.Changed(), s.listCoordinated(set.ID())
		for id, cancel := range running {
			if due[id] == nil {
				cancel()
				delete(running, id)
			}
		}
		for id, bucket := range due {
			if running[id] == nil {
				bucketContext, cancel := context.WithCancel(ctx)
				running[id] = cancel
				workers.Go(func() {
					s.coordinateBucket(bucketContext, set.ID(), bucket, probeInterval*time.Duration(1+len(due)/probedBuckets))
				})
			}
		}
		select {
		case <-changed:
			_ = wait.Sleep(ctx, 100*time.Millisecond) // A burst of changes causes one pass over the buckets. The loop checks ctx.
		case <-ctx.Done():
		}
	}
}

func (s *Service) getCoordinatingSet(bucket clustermap.BucketID) clustermap.SetID {
	_, owner := s.config.Catalog.GetOwner(bucket, "")
	return owner
}

func (s *Service) listCoordinated(set clustermap.SetID) map[coordination]*clustermap.Bucket {
	due := map[coordination]*clustermap.Bucket{}
	for _, bucket := range s.config.Agent.GetSettings().ListBuckets() {
		if state := bucket.Replication; state != nil && (state.Role != clustermap.RoleReplica || state.StopToken != 0 || state.Pairing != nil) &&
			s.getCoordinatingSet(bucket.ID) == set {
			due[newCoordination(bucket)] = bucket
		}
	}
	return due
}

func (s *Service) coordinateBucket(ctx context.Context, set clustermap.SetID, bucket *clustermap.Bucket, interval time.Duration) {
	var scans sync.WaitGroup
	defer scans.Wait()
	if state := bucket.Replication; state.ScanID != 0 && !state.IsDetached && state.Role.IsSending() {
		scans.Go(func() {
			running := &scan{Service: s, set: set, bucket: bucket}
			s.repeatUntilDone(ctx, "the scan of bucket "+bucket.Name, bucket, probeInterval, func() (bool, error) {
				err := running.continueScan(ctx)
				return err == nil, err
			})
		})
	}
	step := s.probePeer
	switch state := bucket.Replication; {
	case isCheckingEmptiness(bucket):
		step = func(ctx context.Context, bucket *clustermap.Bucket) error {
			_, err := s.finishEmptinessCheck(ctx, s.nameBucket(bucket))
			return err
		}
	case state.Pairing != nil:
		step = s.finishPairing
	case state.Role == clustermap.RoleReplica:
		step = s.watchPromotion
	}
	if isOfRequest := bucket.Replication.Pairing != nil || bucket.Replication.Role == clustermap.RoleReplica; isOfRequest && wait.Sleep(ctx, probeInterval) != nil {
		return // the request has finished its work
	}
	s.repeatUntilDone(ctx, "bucket "+bucket.Name, bucket, interval, func() (bool, error) { return false, step(ctx, bucket) })
}

// repeatUntilDone calls step after each interval, and reports its error once it has failed for reportDelay.
func (s *Service) repeatUntilDone(ctx context.Context, subject string, bucket *clustermap.Bucket, interval time.Duration, step func() (isDone bool, _ error)) {
	defer s.config.Faults.ClearReport(fault.ReplicationInterrupted, subject)
	for successTime := time.Now(); ; {
		isDone, err := step()
		if isDone || ctx.Err() != nil {
			return
		}
		isReadOnly := bucket.Replication.Role != clustermap.RolePrimary
		if err == nil {
			successTime = time.Now()
			s.config.Faults.ClearReport(fault.ReplicationInterrupted, subject)
		} else if time.Since(successTime) >= reportDelay {
			s.config.Faults.SetReport(fault.Report{
				Kind: fault.ReplicationInterrupted, Subject: subject, Cause: err.Error(), IsAdvice: !isReadOnly,
				Remedy: "see `poolstore replication status " + bucket.Name + "` at both sites",
			})
		}
		if wait.Sleep(ctx, interval) != nil {
			return
		}
	}
}

// probePeer takes the step that the two sites' states call for, and returns an error unless changes can flow.
func (s *Service) probePeer(ctx context.Context, bucket *clustermap.Bucket) error {
	local := bucket.Replication
	site, peer, err := s.describePeer(ctx, bucket, false)
	if local.Role == clustermap.RoleStopped && peer.Bucket == local.Peer && peer.Replication == nil && peer.History.HasEnded(local.StopToken) &&
		!hasTakenWrites(findLastState(nil, peer.History, s.nameBucket(bucket))) { // the replica has deleted its configuration during its promotion
		return s.updateReplication(ctx, bucket, func(state *clustermap.Replication) { state.Role, state.StopToken = clustermap.RolePrimary, 0 })
	}
	if err != nil {
		return err
	}
	remote := peer.Replication
	switch {
	case remote.Role == clustermap.RoleReplica && remote.Link == local.Link && local.IsDetached:
		return s.updateUnchanged(ctx, bucket, func(bucket *clustermap.Bucket) error {
			state := bucket.Replication
			state.IsDetached, state.IsDiverged = false, state.IsDiverged && peer.hasFormat6()
			requestScan(state)
			s.raiseEventEra(bucket, peer.EventEra)
			return nil
		})
	case remote.Role != clustermap.RoleReplica && remote.Generation > local.Generation && local.Role != clustermap.RoleFenced:
		return s.updateReplication(ctx, bucket, func(state *clustermap.Replication) { state.Role, state.StopToken = clustermap.RoleFenced, 0 })
	case !local.IsDetached || local.Role != clustermap.RolePrimary:
	case remote.Generation < local.Generation:
		if _, err := callSite[struct{}](ctx, site, routeAttach, s.newAttachRequest(bucket, local)); err != nil {
			return err
		}
		return s.probePeer(ctx, bucket)
	// A planned promotion had made it the replica of a generation that never began, or both sites have the same generation.
	// The higher cluster ID then wins, unless only this site can: the release of format version 5 waits for an operator.
	case remote.Role != clustermap.RolePrimary || !remote.IsDetached || peer.FormatVersion == 0 || s.getClusterID() > local.Peer.ClusterID:
		return s.updateUnchanged(ctx, bucket, func(bucket *clustermap.Bucket) error {
			s.detachPrimary(bucket, remote.Generation+1, drawID())
			return nil
		})
	}
	return explainStates(bucket, remote)
}

// watchPromotion leaves a replica's promotion to its client until that has cancelled it, or has not followed its commit for a probeInterval.
func (s *Service) watchPromotion(ctx context.Context, bucket *clustermap.Bucket) error {
	local := bucket.Replication
	site, peer, err := s.describePeer(ctx, bucket, false)
	switch {
	case err != nil:
		return err
	case hasCommitted(local, peer.Replication):
		if err := wait.Sleep(ctx, probeInterval); err != nil {
			return err
		}
		// The change of the role ends ctx, so this comes first. An upload that remains can only be aborted.
		_, _ = callSite[EndedUploads](ctx, site, routeAbortUploads, stopRequest{Bucket: local.Peer, Link: peer.Replication.Link})
		return s.takeOverWrites(ctx, bucket, local.StopToken, &peer, true)
	case bucket.ReplicationHistory.HasEnded(local.StopToken) || peer.History.HasEnded(local.StopToken):
		return s.resumePrimary(ctx, site, bucket, local.StopToken)
	}
	return nil
}

// explainStates returns the reason why no changes flow between the bucket and its peer, or why it takes no writes.
func explainStates(bucket *clustermap.Bucket, remote *clustermap.Replication) error {
	switch local := bucket.Replication; {
	case local.Role == clustermap.RoleFenced:
		return errors.New("the other site was promoted; this bucket becomes its replica once that site reaches this one, for which it needs `poolstore site add`")
	case local.Role == clustermap.RoleStopped:
		return errors.New("writes are stopped for the promotion of the other site; `poolstore replication promote` finishes that there, and cancels it here")
	case remote.Link == local.Link && (remote.Role == clustermap.RoleReplica) != (local.Role == clustermap.RoleReplica):
		return nil
	case local.Role == clustermap.RoleReplica && remote.Role == clustermap.RoleReplica:
		return errors.New("a promotion is unfinished; run `poolstore replication promote` again at the site with the lower generation")
	case local.Role == clustermap.RolePrimary && remote.Role == clustermap.RolePrimary && remote.Generation == local.Generation:
		return errors.New("both sites were promoted at once; the one with the lower cluster ID becomes the replica when the other reaches it")
	case local.IsDetached || remote.IsDetached:
		return errors.New("the former primary has not become the replica yet")
	}
	return errors.New("the sites belong to different generations; put the bucket's replication configuration again at the primary")
}

// preserveReplicaState keeps what only the replica has of a key, and returns the number of versions that it has quarantined.
// It reads the replica first. A version that the primary lacks afterwards is then not a new one on its way.
func (p *bucketPair) preserveReplicaState(ctx context.Context, bucket *clustermap.Bucket, key string) (count int64, _ error) {
	actual, err := p.replica.listHistory(ctx, key)
	if err != nil {
		return 0, err
	}
	expected, err := p.primary.listHistory(ctx, key)
	if err == nil {
		err = p.primary.service.adoptComplianceRetentions(ctx, bucket, key, expected, actual)
	}
	if err != nil {
		return 0, err
	}
	state, originals := bucket.Replication, indexByIdentity(expected)
	readPending := sync.OnceValues(func() (catalog.PendingChanges, error) { return p.primary.readPending(ctx, key) })
	for _, entry := range slices.Backward(actual) {
		original, isAtPrimary := originals[entry.getIdentity()]
		if isAtPrimary && (!state.IsDiverged || !entry.wouldLose(original)) {
			continue
		}
		// A delete is decided for the primary's copy. It does not cover another null version, or a lock that only the replica has.
		if isOwn := entry.ComplianceUntil != 0 || state.IsDiverged && (entry.isLocked() || entry.ID == record.NullVersionID); !isAtPrimary && !isOwn {
			if pending, err := readPending(); err != nil {
				return count, err
			} else if slices.Contains(pending.DeletedIDs, entry.ID) {
				continue
			}
		}
		request := quarantineRequest{Bucket: p.replica.bucket, Link: state.Link, Key: key, VersionID: entry.ID, ModTime: entry.ModTime, KeepsVersion: isAtPrimary}
		if err := p.replica.site.waitForJob(ctx, routeQuarantine, request); err != nil {
			return count, err
		}
		count++
	}
	return count, nil
}

// adoptComplianceRetentions gives the primary's versions each longer compliance retention of their copies, which no message can shorten.
// The replica has acknowledged it as the former primary, or this site has lost it in a restore.
func (s *Service) adoptComplianceRetentions(ctx context.Context, bucket *clustermap.Bucket, key string, versions, copies []historyEntry) error {
	indexed := indexByIdentity(copies)
	for _, version := range versions {
		until := indexed[version.getIdentity()].ComplianceUntil
		if until <= version.ComplianceUntil {
			continue
		}
		if err := s.enableObjectLock(ctx, bucket); err != nil {
			return fmt.Errorf("cannot enable Object Lock for the replica's compliance retention of version %s of key %q: %w", version.ID, key, err)
		}
		selector, _ := catalog.ParseBucketSelector(bucket, version.ID) // this site has listed the ID
		selector.IsNotNull = !selector.Sequence.IsZero()
		_, err := s.config.Objects.UpdateVersion(ctx, &catalog.UpdateRequest{
			Target: catalog.Target{Bucket: bucket.ID, Key: key}, Version: selector,
			Retention: &catalog.Retention{Mode: clustermap.RetentionCompliance, RetainUntil: until}, BypassGovernance: true,
		})
		if err == nil {
			s.config.Logger.Warn("adopted the replica's compliance retention", "bucket", bucket.Name, "key", key, "version", version.ID, "until", time.UnixMilli(until).UTC())
		} else if !matchesAny(err, catalog.ErrNoSuchVersion, catalog.ErrObjectLocked) { // a client has deleted it, or has retained it for longer
			return fmt.Errorf("cannot adopt the replica's compliance retention of version %s of key %q: %w", version.ID, key, err)
		}
	}
	return nil
}

// enableObjectLock is for a primary whose former primary has enabled it after the pairing. It sets no default retention.
func (s *Service) enableObjectLock(ctx context.Context, bucket *clustermap.Bucket) error {
	if current := s.config.Agent.GetSettings().GetBucket(bucket.Name); current == nil || current.ObjectLock.Enabled {
		return nil
	}
	s.config.Logger.Warn("enabling Object Lock, because the replica has a compliance retention", "bucket", bucket.Name)
	return s.updateBucket(ctx, s.nameBucket(bucket), func(bucket *clustermap.Bucket) error {
		bucket.ObjectLock.Enabled = true
		return nil
	})
}

// sweepFences removes the fences of a set whose messages have all expired.
func (s *Service) sweepFences(ctx context.Context, set *catalogserver.Set) {
	for wait.Sleep(ctx, fenceSweepInterval) == nil {
		var err error
		for after := (record.Key{}); after != nil && err == nil; {
			var expired []catalog.OutboxRecord
			if expired, after, err = set.ScanExpiredFences(after, s.config.Now()); err == nil && len(expired) > 0 {
				err = s.config.Outbox.FinishRecords(ctx, set.ID(), expired)
			}
			err = cmp.Or(err, wait.Sleep(ctx, sweepDelay))
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Info("the removal of expired fences was interrupted", "set", set.ID(), "error", err)
		}
	}
}
