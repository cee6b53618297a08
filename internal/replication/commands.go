package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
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

// Configure makes bucket the primary of the bucket destination at the named site. It needs current settings.
// If the two are paired already, it changes only rule.
func (s *Service) Configure(ctx context.Context, bucket *clustermap.Bucket, siteName, destination string, rule clustermap.ReplicationRule) error {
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
	peer, err := callSite[description](ctx, client, routeDescribe, describeRequest{Bucket: destination})
	switch {
	case err != nil:
		return err
	case peer.Bucket.ID == 0:
		return fmt.Errorf("bucket %.100q does not exist at site %s; create it there, with versioning enabled", destination, siteName)
	case state != nil && peer.Replication != nil && (peer.Replication.Link == state.Link || state.IsDetached):
		return s.updateReplication(ctx, bucket, func(state *clustermap.Replication) { state.Rule = rule })
	}
	next := &clustermap.Replication{Role: clustermap.RolePrimary, Peer: peer.Bucket, Generation: 1, Link: drawID(), Rule: rule}
	for _, earlier := range []*clustermap.Replication{state, peer.Replication} {
		if earlier != nil {
			next.Generation = max(next.Generation, earlier.Generation+1)
		}
	}
	request := s.newAttachRequest(bucket, next)
	request.IsConfiguration = true
	if _, err := callSite[struct{}](ctx, client, routeAttach, request); err != nil {
		return err
	}
	return s.updateBucket(ctx, s.nameBucket(bucket), func(bucket *clustermap.Bucket) error {
		if current := bucket.Replication; current != nil && current.Link != next.Link &&
			(current.Role != clustermap.RolePrimary || current.Peer.ClusterID != site.ClusterID || current.Peer.Name != destination || current.Generation >= next.Generation) {
			return errStateChanged
		}
		requestScan(next)
		bucket.Replication = next
		return nil
	})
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

// Promote takes one step. Each may be repeated.
func (s *Service) Promote(ctx context.Context, request PromotionRequest) (Promotion, error) {
	bucket, err := s.findReplicatedBucket(request.Bucket)
	switch {
	case err != nil:
		return Promotion{}, err
	case request.Token == 0 || !slices.Contains([]PromotionStep{StepBegin, StepCommit, StepCancel, StepForce}, request.Step):
		return Promotion{}, fmt.Errorf("a promotion has no step %.100q with token %d", request.Step, request.Token)
	case request.Step == StepForce:
		return s.forcePromotion(ctx, bucket, request.Token)
	}
	local := bucket.Replication
	switch local.Role {
	case clustermap.RolePrimary:
		return Promotion{IsPrimary: true, Generation: local.Generation}, nil
	case clustermap.RoleStopped: // The other site commits only while this one has the token.
		_, err := s.resumeWrites(ctx, stopRequest{s.nameBucket(bucket), local.Link, local.StopToken})
		return Promotion{IsPrimary: true, Generation: local.Generation, Warning: "this has cancelled the promotion of the other site"}, err
	}
	site, peer, err := s.describePeer(ctx, bucket, false)
	if err != nil {
		return Promotion{}, fmt.Errorf("%w; if the other site is lost, --force promotes this one without its latest changes", err)
	}
	remote, stop := peer.Replication, stopRequest{local.Peer, local.Link, request.Token}
	switch {
	case local.Role == clustermap.RoleReplica && remote.Role == clustermap.RoleReplica && remote.Generation > local.Generation:
		return s.finishPromotion(ctx, site, bucket, remote.Generation, remote.Link, true) // the interrupted one may not have compared
	case local.Role != clustermap.RoleReplica || remote.Link != local.Link || !remote.Role.IsSending():
		return Promotion{}, cmp.Or(explainStates(bucket, remote), errStateChanged)
	case request.Step == StepCancel:
		_, err = callSite[struct{}](ctx, site, routeResume, stop)
	case remote.ScanID != 0 || remote.IsDetached:
		err = errors.New("the primary is still comparing and copying its existing versions; `poolstore replication status --wait` waits for that")
	case request.Step == StepBegin:
		if _, err = callSite[struct{}](ctx, site, routeStop, stop); err != nil {
			if _, resumeErr := callSite[struct{}](ctx, site, routeResume, stop); resumeErr != nil { // only the reply may be lost
				err = fmt.Errorf("%w; the other site may have stopped its writes, until `poolstore replication promote` succeeds at either site", err)
			}
		}
	default:
		attach := s.newAttachRequest(bucket, &clustermap.Replication{Peer: local.Peer, Generation: local.Generation + 1, Link: request.Token})
		attach.StopToken = request.Token
		if _, err = callSite[struct{}](ctx, site, routeAttach, attach); err == nil {
			return s.finishPromotion(ctx, site, bucket, attach.Generation, attach.Link, request.ComparesLater)
		}
	}
	return Promotion{Generation: local.Generation}, err
}

// finishPromotion follows the other site's change to the replica of generation and link.
func (s *Service) finishPromotion(
	ctx context.Context, site *siteClient, bucket *clustermap.Bucket, generation uint32, link uint64, needsScan bool,
) (Promotion, error) {
	if err := s.updateReplication(ctx, bucket, func(state *clustermap.Replication) {
		if state.Role, state.Generation, state.Link = clustermap.RolePrimary, generation, link; needsScan {
			requestScan(state)
		}
	}); err != nil {
		return Promotion{}, err
	}
	result := Promotion{IsPrimary: true, Generation: generation}
	var err error
	if result.EndedUploads, err = callSite[EndedUploads](ctx, site, routeAbortUploads, stopRequest{Bucket: bucket.Replication.Peer, Link: link}); err != nil {
		result.Warning = fmt.Sprintf("open uploads may remain at the other site, where they can only be aborted: %v", err)
	}
	return result, nil
}

// forcePromotion takes a generation above the other site's if that answers soon, and otherwise above the highest that it can have had as the primary of this one.
func (s *Service) forcePromotion(ctx context.Context, bucket *clustermap.Bucket, link uint64) (Promotion, error) {
	local := bucket.Replication
	peerContext, cancel := context.WithTimeout(ctx, backlogTimeout)
	defer cancel()
	_, peer, err := s.describePeer(peerContext, bucket, false)
	generation := local.Generation + 1
	if err == nil {
		generation = max(generation, peer.Replication.Generation+1)
	} else if local.Role == clustermap.RoleFenced {
		generation++
	}
	hasRival := err == nil && peer.Replication.Role != clustermap.RoleReplica && peer.Replication.Generation >= local.Generation
	if local.Role == clustermap.RolePrimary && (!hasRival || local.Link == link) {
		return Promotion{IsPrimary: true, Generation: local.Generation}, nil
	}
	return Promotion{IsPrimary: true, Generation: generation}, s.updateReplication(ctx, bucket, func(state *clustermap.Replication) {
		*state = clustermap.Replication{Role: clustermap.RolePrimary, Peer: state.Peer, Generation: generation, Link: link, IsDetached: true, Rule: state.Rule}
	})
}
