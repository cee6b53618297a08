package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

// CheckSite returns the cluster ID of a site that accepts its key. The site's own ClusterID is ignored.
func (s *Service) CheckSite(ctx context.Context, site settings.Site) (clusterID string, _ error) {
	if err := errors.Join(settings.CheckFormat5(s.config.Agent.GetMap().GetFormatVersion(), "a site"), site.Validate()); err != nil {
		return "", err
	}
	site.ClusterID = ""
	client := s.newSiteClient(&site)
	defer client.http.CloseIdleConnections()
	peer, err := callSite[description](ctx, client, routeDescribe, describeRequest{})
	if err == nil && peer.Bucket.ClusterID == s.getClusterID() {
		err = errors.New("the URL leads to this cluster; a site must be another")
	}
	return peer.Bucket.ClusterID, err
}

// Configure makes bucket the primary of the bucket destination at the named site.
// If the two are paired already, it changes only rule. Its first change is the one that checks the client of ctx.
func (s *Service) Configure(ctx context.Context, bucket *clustermap.Bucket, siteName, destination string, rule clustermap.ReplicationRule) error {
	for attemptCount := 1; ; attemptCount++ {
		current, err := s.readBucket(ctx, s.nameBucket(bucket))
		if err == nil {
			err = s.configureBucket(ctx, current, siteName, destination, rule)
		}
		if !errors.Is(err, errStateChanged) || attemptCount == maxConfigurationAttempts {
			return err
		}
	}
}

func (s *Service) configureBucket(ctx context.Context, bucket *clustermap.Bucket, siteName, destination string, rule clustermap.ReplicationRule) error {
	site, state := settings.Sites.Get(s.config.Agent.GetSettings(), siteName), bucket.Replication
	switch {
	case site == nil:
		return fmt.Errorf("site %.100q does not exist; an administrator defines it with `poolstore site add`, "+
			"which an upgraded cluster accepts after `poolstore cluster upgrade`", siteName)
	case bucket.Versioning != clustermap.VersioningEnabled || bucket.IsImporting():
		return errors.New("versioning must be enabled on the bucket, and its import must be finished")
	case state != nil && state.Role != clustermap.RolePrimary:
		return fmt.Errorf("the bucket has the role %s; `poolstore replication promote` makes it the primary", state.Role)
	case state != nil && (state.Peer.ClusterID != site.ClusterID || state.Peer.Name != destination):
		return errors.New("the bucket is replicated to another destination; delete that configuration first")
	}
	client, err := s.getSiteClient(site.ClusterID)
	if err == nil && s.config.Agent.GetSettings().IsEncrypting() {
		err = client.transportErr
	}
	if err != nil {
		return err
	}
	// What follows a logged decision needs no permission of the client, and is no attempt of its call.
	systemContext, cancel := context.WithCancel(s.ctx)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	if state != nil && state.Pairing != nil { // of an earlier request
		if err := s.finishPairing(systemContext, bucket); err != nil && !errors.Is(err, errSiteRefuses) {
			return err
		}
		return errStateChanged
	}
	peer, err := callSite[description](ctx, client, routeDescribe, describeRequest{Bucket: destination})
	switch remote := peer.Replication; {
	case err != nil:
		return err
	case peer.Bucket.ID == 0:
		return fmt.Errorf("bucket %.100q does not exist at site %s; create it there, with versioning enabled", destination, siteName)
	case state != nil && state.Peer == peer.Bucket && remote != nil && remote.Peer == s.nameBucket(bucket) && (remote.Link == state.Link || state.IsDetached):
		return s.updateReplication(ctx, bucket, func(state *clustermap.Replication) { state.Rule = rule })
	}
	next := s.planPairing(bucket, &peer, rule)
	if !s.hasFormat6() {
		return s.pairWithoutLog(ctx, client, bucket, next)
	}
	if err := s.updateUnchanged(ctx, bucket, func(current *clustermap.Bucket) error {
		if current.ReplicationHistory.DeletionCount != bucket.ReplicationHistory.DeletionCount {
			return errStateChanged
		}
		next.Pairing.Previous, current.Replication = current.Replication, next
		s.raiseEventEra(current, peer.EventEra)
		return nil
	}); err != nil {
		return err
	}
	logged := *bucket
	logged.Replication = next
	return s.finishPairing(systemContext, &logged)
}

// planPairing returns the state of bucket until peer has answered.
func (s *Service) planPairing(bucket *clustermap.Bucket, peer *description, rule clustermap.ReplicationRule) *clustermap.Replication {
	next := &clustermap.Replication{
		Role: clustermap.RolePrimary, Peer: peer.Bucket, Generation: 1, Link: drawID(), IsDetached: true, Rule: rule, Pairing: &clustermap.Pairing{},
	}
	for _, earlier := range []*clustermap.Replication{bucket.Replication, bucket.ReplicationHistory.Former, peer.Replication, peer.History.Former} {
		if earlier != nil {
			next.Generation = max(next.Generation, earlier.Generation+1)
		}
	}
	if peer.hasFormat6() {
		local := findLastState(bucket.Replication, bucket.ReplicationHistory, peer.Bucket)
		if next.Pairing.Terms = (&clustermap.PairingTerms{DeletionCount: peer.History.DeletionCount}); local.Role.IsSending() {
			next.Pairing.Terms.PrimaryGeneration = local.Generation
			next.IsDiverged = local.IsDiverged || hasTakenWrites(findLastState(peer.Replication, peer.History, s.nameBucket(bucket)))
		}
	}
	return next
}

func (s *Service) sendPairing(ctx context.Context, site *siteClient, bucket *clustermap.Bucket, state *clustermap.Replication) error {
	request := s.newAttachRequest(bucket, state)
	request.IsConfiguration, request.Terms = true, state.Pairing.Terms
	_, err := callSite[struct{}](ctx, site, routeAttach, request)
	return err
}

// pairWithoutLog is the pairing below format version 6, which has no state for an undecided one. An empty change checks the client first.
func (s *Service) pairWithoutLog(ctx context.Context, site *siteClient, bucket *clustermap.Bucket, next *clustermap.Replication) error {
	if err := s.updateUnchanged(ctx, bucket, func(*clustermap.Bucket) error { return nil }); err != nil {
		return err
	}
	if err := s.sendPairing(ctx, site, bucket, next); err != nil {
		return err
	}
	next.Pairing, next.IsDetached, next.IsDiverged = nil, false, false
	requestScan(next)
	return s.updateUnchanged(ctx, bucket, func(bucket *clustermap.Bucket) error {
		bucket.Replication = next
		return nil
	})
}

// finishPairing decides the logged pairing of a primary by the answer of the other site. It returns a refusal after it has undone the pairing.
func (s *Service) finishPairing(ctx context.Context, bucket *clustermap.Bucket) error {
	logged := bucket.Replication
	site, err := s.getSiteClient(logged.Peer.ClusterID)
	if err != nil {
		return err
	}
	refusal := s.sendPairing(ctx, site, bucket, logged)
	if refusal != nil && !errors.Is(refusal, errSiteRefuses) {
		return refusal
	}
	var remote clustermap.Replication
	if refusal != nil { // An earlier request may have succeeded, and a promotion may have followed.
		peer, err := callSite[description](ctx, site, routeDescribe, describeRequest{Bucket: logged.Peer.Name})
		if err != nil { // even a refusal, as of a revoked key, leaves that open
			return fmt.Errorf("site %s %w: %v", site.site.Name, ErrSiteUnavailable, err)
		}
		if peer.Bucket == logged.Peer {
			remote = findLastState(peer.Replication, peer.History, s.nameBucket(bucket))
		}
	}
	err = s.updateBucket(ctx, s.nameBucket(bucket), func(bucket *clustermap.Bucket) error {
		switch state := bucket.Replication; {
		case state == nil || state.Link != logged.Link || state.Pairing == nil: // it is decided, or a later command has replaced it
		case refusal == nil:
			state.Pairing, state.IsDetached = nil, false
			requestScan(state)
		case hasTakenWrites(remote) && remote.Generation >= state.Generation:
			state.Pairing, state.Role, state.Generation = nil, clustermap.RoleFenced, min(state.Generation, remote.Generation-1)
		default:
			if bucket.Replication = state.Pairing.Previous; bucket.Replication != nil && !bucket.Replication.IsDetached {
				requestScan(bucket.Replication) // no change was logged meanwhile
			}
		}
		return nil
	})
	return cmp.Or(err, refusal)
}

// RemoveConfiguration makes bucket, which is a copy that the caller stores, an ordinary one.
func (s *Service) RemoveConfiguration(bucket *clustermap.Bucket) {
	if history := &bucket.ReplicationHistory; s.hasFormat6() {
		if state := bucket.Replication; state != nil {
			history.EndToken(state.Link)
			history.EndToken(state.StopToken)
		}
		history.Former, history.DeletionCount = cmp.Or(bucket.GetDecidedReplication(), history.Former), history.DeletionCount+1
	}
	bucket.Replication = nil
}

// Repair starts a scan at the primary.
func (s *Service) Repair(ctx context.Context, name string) error {
	bucket, err := s.findReplicatedBucket(name)
	if err != nil {
		return err
	}
	if bucket.Replication.Role != clustermap.RolePrimary {
		return fmt.Errorf("bucket %s has the role %s; run this at the primary", name, bucket.Replication.Role)
	}
	return s.updateReplication(ctx, bucket, requestScan)
}

// PromotionStep is one request of a promotion. The client waits for the backlog and compares the sites between the first two.
type PromotionStep string

// The steps.
const (
	// StepBegin stops the writes at the primary. It completes a promotion that needs no more.
	StepBegin PromotionStep = "begin"
	// StepCommit exchanges the roles.
	StepCommit PromotionStep = "commit"
	// StepCancel resumes the writes at the primary.
	StepCancel PromotionStep = "cancel"
	// StepForce promotes this site without the other.
	StepForce PromotionStep = "force"
)

// PromotionRequest is a step at the site that is to take the writes.
type PromotionRequest struct {
	Bucket string        `json:"bucket"`
	Step   PromotionStep `json:"step"`
	// Token is random, not zero, and the same for all steps of one promotion.
	Token uint64 `json:"token"`
	// ComparesLater means that the client has not compared the sites, so a scan follows the promotion.
	ComparesLater bool `json:"compare_later,omitempty"`
}

// Promotion is the result of a step.
type Promotion struct {
	IsPrimary    bool         `json:"is_primary"`
	Generation   uint32       `json:"generation"`
	EndedUploads EndedUploads `json:"ended_uploads"`
	Warning      string       `json:"warning,omitempty"`
}

var errPromotionEnded = errors.New("this promotion has ended; run the command again")

// Promote takes one step. Each may be repeated, and has no effect once its promotion has ended.
func (s *Service) Promote(ctx context.Context, request PromotionRequest) (Promotion, error) {
	bucket, err := s.findReplicatedBucket(request.Bucket)
	if err != nil {
		return Promotion{}, err
	}
	local, hasEnded := bucket.Replication, bucket.ReplicationHistory.HasEnded(request.Token)
	switch {
	case request.Token == 0 || !slices.Contains([]PromotionStep{StepBegin, StepCommit, StepCancel, StepForce}, request.Step):
		return Promotion{}, fmt.Errorf("a promotion has no step %.100q with token %d", request.Step, request.Token)
	case local.Pairing != nil:
		return Promotion{}, fmt.Errorf("a PutBucketReplication of bucket %s is not finished; it is once the primary reaches the other site", bucket.Name)
	case local.Role == clustermap.RolePrimary && (hasEnded || request.Step != StepForce):
		return s.confirmPrimary(ctx, bucket, request.Token), nil
	case hasEnded && (request.Step != StepCancel || local.Role != clustermap.RoleReplica):
		return Promotion{}, errPromotionEnded
	case request.Step == StepForce:
		return s.forcePromotion(ctx, bucket, request.Token)
	case local.Role == clustermap.RoleStopped: // The other site commits only while this one has the token.
		err := s.updateForPromotion(ctx, bucket, request.Token, func(bucket *clustermap.Bucket) {
			bucket.Replication.Role, bucket.Replication.StopToken = clustermap.RolePrimary, 0
			s.endToken(bucket, request.Token)
		})
		return Promotion{IsPrimary: true, Generation: local.Generation, Warning: "this has cancelled the promotion of the other site"}, err
	case request.Step == StepCancel:
		s.logEndOfPromotion(ctx, bucket, request.Token)
	}
	site, peer, err := s.describePeer(ctx, bucket, false)
	if err != nil {
		return Promotion{}, fmt.Errorf("%w; if the other site is lost, --force promotes this one without its latest changes", err)
	}
	switch remote := peer.Replication; {
	case hasCommitted(local, remote):
		return s.finishPromotion(ctx, site, bucket, request.Token, &peer, true) // the interrupted one may not have compared
	case local.Role != clustermap.RoleReplica || remote.Link != local.Link || !remote.Role.IsSending():
		return Promotion{}, cmp.Or(explainStates(bucket, remote), errStateChanged)
	case request.Step == StepCancel:
		err = s.resumePrimary(ctx, site, bucket, request.Token)
	case remote.ScanID != 0 || remote.IsDetached:
		err = errors.New("the primary is still comparing and copying its existing versions; `poolstore replication status --wait` waits for that")
	case request.Step == StepBegin:
		err = s.stopPrimary(ctx, site, bucket, request.Token)
	default:
		next := &clustermap.Replication{Peer: local.Peer, Generation: local.Generation + 1, Link: request.Token}
		attach := s.newAttachRequest(bucket, next)
		attach.StopToken = request.Token
		if _, err = callSite[struct{}](ctx, site, routeAttach, attach); err == nil {
			peer.Replication = next
			return s.finishPromotion(ctx, site, bucket, request.Token, &peer, request.ComparesLater)
		}
	}
	return Promotion{Generation: local.Generation}, err
}

// hasCommitted reports whether a planned promotion of local has made remote its replica.
func hasCommitted(local, remote *clustermap.Replication) bool {
	return local.Role == clustermap.RoleReplica && remote.Role == clustermap.RoleReplica && remote.Generation > local.Generation
}

// updateForPromotion is updateUnchanged unless the promotion with token has ended.
func (s *Service) updateForPromotion(ctx context.Context, expected *clustermap.Bucket, token uint64, update func(*clustermap.Bucket)) error {
	return s.updateUnchanged(ctx, expected, func(bucket *clustermap.Bucket) error {
		if bucket.ReplicationHistory.HasEnded(token) {
			return errPromotionEnded
		}
		update(bucket)
		return nil
	})
}

// logEndOfPromotion only logs an error, because no answer of a promotion depends on it.
func (s *Service) logEndOfPromotion(ctx context.Context, bucket *clustermap.Bucket, token uint64) {
	if !s.hasFormat6() || bucket.ReplicationHistory.HasEnded(token) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	if err := s.updateBucket(ctx, s.nameBucket(bucket), func(bucket *clustermap.Bucket) error {
		s.endToken(bucket, token)
		return nil
	}); err != nil {
		s.config.Logger.Warn("cannot confirm the end of a promotion", "bucket", bucket.Name, "error", err)
	}
}

// confirmPrimary ends a promotion that has nothing to do.
func (s *Service) confirmPrimary(ctx context.Context, bucket *clustermap.Bucket, token uint64) Promotion {
	s.logEndOfPromotion(ctx, bucket, token)
	return Promotion{IsPrimary: true, Generation: bucket.Replication.Generation}
}

// stopPrimary logs token before it sends it. A replica has one such token, so the primary must first end an earlier one.
func (s *Service) stopPrimary(ctx context.Context, site *siteClient, bucket *clustermap.Bucket, token uint64) error {
	local := bucket.Replication
	if local.StopToken != 0 && local.StopToken != token {
		if _, err := callSite[struct{}](ctx, site, routeResume, stopRequest{local.Peer, local.Link, local.StopToken}); err != nil {
			return err
		}
	}
	if s.hasFormat6() {
		if err := s.updateForPromotion(ctx, bucket, token, func(bucket *clustermap.Bucket) { bucket.Replication.StopToken = token }); err != nil {
			return err
		}
	}
	_, err := callSite[struct{}](ctx, site, routeStop, stopRequest{local.Peer, local.Link, token})
	if err == nil {
		return nil
	}
	s.logEndOfPromotion(ctx, bucket, token)
	if s.resumePrimary(ctx, site, bucket, token) != nil { // only the reply may be lost
		err = fmt.Errorf("%w; the other site may have stopped its writes, until this one reaches it or `poolstore replication promote` succeeds there", err)
	}
	return err
}

// resumePrimary ends token at the primary, and only then at the replica bucket.
func (s *Service) resumePrimary(ctx context.Context, site *siteClient, bucket *clustermap.Bucket, token uint64) error {
	if _, err := callSite[struct{}](ctx, site, routeResume, stopRequest{bucket.Replication.Peer, bucket.Replication.Link, token}); err != nil || !s.hasFormat6() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	_ = s.updateBucket(ctx, s.nameBucket(bucket), func(bucket *clustermap.Bucket) error { // after an error, the coordinator repeats both
		if getStopToken(bucket) == token {
			bucket.Replication.StopToken = 0
		}
		return nil
	})
	return nil
}

// finishPromotion follows the other site's change to the replica of the generation and the link that peer has.
func (s *Service) finishPromotion(
	ctx context.Context, site *siteClient, bucket *clustermap.Bucket, token uint64, peer *description, needsScan bool,
) (Promotion, error) {
	remote := peer.Replication
	if err := s.takeOverWrites(ctx, bucket, token, peer, needsScan); err != nil {
		return Promotion{}, err
	}
	result := Promotion{IsPrimary: true, Generation: remote.Generation}
	var err error
	if result.EndedUploads, err = callSite[EndedUploads](ctx, site, routeAbortUploads, stopRequest{Bucket: bucket.Replication.Peer, Link: remote.Link}); err != nil {
		result.Warning = fmt.Sprintf("open uploads may remain at the other site, where they can only be aborted: %v", err)
	}
	return result, nil
}

func (s *Service) takeOverWrites(ctx context.Context, bucket *clustermap.Bucket, token uint64, peer *description, needsScan bool) error {
	return s.updateUnchanged(ctx, bucket, func(bucket *clustermap.Bucket) error {
		state, remote := bucket.Replication, peer.Replication
		s.raiseEventEra(bucket, peer.EventEra)
		if state.Role, state.Generation, state.Link, state.StopToken = clustermap.RolePrimary, remote.Generation, remote.Link, 0; needsScan {
			requestScan(state)
		}
		s.endToken(bucket, token)
		return nil
	})
}

// forcePromotion takes a generation above the other site's if that answers soon. Otherwise the other site may have been
// promoted any number of times, and only the clocks can order the promotions.
func (s *Service) forcePromotion(ctx context.Context, bucket *clustermap.Bucket, token uint64) (Promotion, error) {
	local := bucket.Replication
	peerContext, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	_, peer, err := s.describePeer(peerContext, bucket, false)
	if local.Role == clustermap.RolePrimary && (local.Link == token ||
		err == nil && (peer.Replication.Role == clustermap.RoleReplica || peer.Replication.Generation < local.Generation)) {
		return s.confirmPrimary(ctx, bucket, token), nil
	}
	generation := local.Generation + 1
	if err == nil {
		if generation = max(generation, peer.Replication.Generation+1); peer.Replication.IsDetached { // it may be about to break a tie
			generation++
		}
	} else {
		if local.Role != clustermap.RoleReplica { // whose replica has the next generation once it is promoted
			generation++
		}
		generation = max(generation, uint32(min(max(s.config.Now().Unix(), 0), maxClockGeneration)))
	}
	if err := s.updateForPromotion(ctx, bucket, token, func(bucket *clustermap.Bucket) {
		s.detachPrimary(bucket, generation, token)
		s.raiseEventEra(bucket, peer.EventEra)
		s.endToken(bucket, token)
	}); err != nil {
		return Promotion{}, err
	}
	// A promotion that starts after this one has returned must get a higher generation.
	if delay := time.Unix(int64(generation)+1, 0).Sub(s.config.Now()); delay > 0 && delay <= maxGenerationWait {
		_ = wait.Sleep(ctx, delay) // the promotion has taken effect
	}
	return Promotion{IsPrimary: true, Generation: generation}, nil
}

// detachPrimary makes bucket a primary whose coordinator attaches the other site.
func (s *Service) detachPrimary(bucket *clustermap.Bucket, generation uint32, link uint64) {
	bucket.Replication = &clustermap.Replication{
		Role: clustermap.RolePrimary, Peer: bucket.Replication.Peer, Generation: generation, Link: link, Rule: bucket.Replication.Rule,
		IsDetached: true, IsDiverged: s.hasFormat6(),
	}
}

// raiseEventEra makes the later events of a new primary follow those of the other site, whose era is peerEra or, if that is zero, unknown.
func (s *Service) raiseEventEra(bucket *clustermap.Bucket, peerEra int64) {
	if s.hasFormat6() {
		bucket.EventEra = max(bucket.GetEventEra(), peerEra+1, s.config.Now().UnixNano())
	}
}
