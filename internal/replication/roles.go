package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// maxNamedUploads bounds the report of a promotion.
const maxNamedUploads = 1000

var errStateChanged = errors.New("the bucket's replication has changed meanwhile; run the command again")

// drawID returns a random link, scan ID or token. It is never zero.
func drawID() uint64 { return 1 + rand.Uint64N(math.MaxInt64) }

func drawSequenceBase() uint64 {
	return (1 + rand.Uint64N(math.MaxInt64/clustermap.ImportSequenceSpan)) * clustermap.ImportSequenceSpan
}

func (s *Service) nameBucket(bucket *clustermap.Bucket) clustermap.PeerBucket {
	return clustermap.PeerBucket{ClusterID: s.getClusterID(), Name: bucket.Name, ID: bucket.ID}
}

func requestScan(state *clustermap.Replication) { state.ScanID = drawID() }

func (s *Service) findReplicatedBucket(name string) (*clustermap.Bucket, error) {
	switch bucket := s.config.Agent.GetSettings().GetBucket(name); {
	case bucket == nil:
		return nil, fmt.Errorf("bucket %.100q does not exist", name)
	case bucket.Replication == nil:
		return nil, fmt.Errorf("bucket %s is not replicated; PutBucketReplication at the primary starts that", name)
	case isQuarantine(bucket):
		return nil, fmt.Errorf("bucket %s is a quarantine of bucket %s; DeleteBucketReplication makes it an ordinary bucket", name, bucket.Replication.Peer.Name)
	default:
		return bucket, nil
	}
}

// updateBucket is control.Agent.UpdateBucket for the bucket that has both the name and the ID.
// A stop token that update removes or replaces has ended.
func (s *Service) updateBucket(ctx context.Context, named clustermap.PeerBucket, update func(*clustermap.Bucket) error) error {
	return s.config.Agent.UpdateBucket(ctx, named.Name, func(bucket *clustermap.Bucket) error {
		if bucket.ID != named.ID {
			return fmt.Errorf("bucket %s was deleted and created again", bucket.Name)
		}
		token := getStopToken(bucket)
		err := update(bucket)
		if getStopToken(bucket) != token {
			s.endToken(bucket, token)
		}
		return err
	})
}

func getStopToken(bucket *clustermap.Bucket) uint64 {
	if bucket.Replication == nil {
		return 0
	}
	return bucket.Replication.StopToken
}

// endToken makes bucket refuse the later requests with token, which may be a link.
func (s *Service) endToken(bucket *clustermap.Bucket, token uint64) {
	if s.hasFormat6() {
		bucket.ReplicationHistory.EndToken(token)
	}
}

// updateUnchanged applies update if the bucket still has the role, the link, the stop token and the undecided pairing of expected.
func (s *Service) updateUnchanged(ctx context.Context, expected *clustermap.Bucket, update func(*clustermap.Bucket) error) error {
	return s.updateBucket(ctx, s.nameBucket(expected), func(bucket *clustermap.Bucket) error {
		if newCoordination(bucket).roleState != newCoordination(expected).roleState {
			return errStateChanged
		}
		return update(bucket)
	})
}

// updateReplication is updateUnchanged for a change of the state alone.
func (s *Service) updateReplication(ctx context.Context, expected *clustermap.Bucket, update func(*clustermap.Replication)) error {
	return s.updateUnchanged(ctx, expected, func(bucket *clustermap.Bucket) error {
		update(bucket.Replication)
		return nil
	})
}

// readBucket returns the named bucket with every change that was acknowledged before the call.
func (s *Service) readBucket(ctx context.Context, named clustermap.PeerBucket) (*clustermap.Bucket, error) {
	if err := s.config.Agent.Sync(ctx); err != nil {
		return nil, err
	}
	if bucket := s.config.Agent.GetSettings().GetBucket(named.Name); bucket != nil && bucket.ID == named.ID {
		return bucket, nil
	}
	return nil, settings.ErrNoSuchBucket
}

// findLastState returns the decided state, or else the deleted one, if that was a pairing with peer. Otherwise it returns the zero value.
func findLastState(decided *clustermap.Replication, history clustermap.ReplicationHistory, peer clustermap.PeerBucket) clustermap.Replication {
	if last := cmp.Or(decided, history.Former); last != nil && last.Peer == peer {
		return *last
	}
	return clustermap.Replication{}
}

// hasTakenWrites reports whether state is that of a primary, or of one that has not become a replica since.
func hasTakenWrites(state clustermap.Replication) bool {
	return state.Role != "" && state.Role != clustermap.RoleReplica
}

// attachRequest makes Bucket the replica of Primary.
type attachRequest struct {
	Bucket     clustermap.PeerBucket `json:"bucket"`
	Primary    clustermap.PeerBucket `json:"primary"`
	Generation uint32                `json:"generation"`
	Link       uint64                `json:"link"`
	// IsConfiguration means that no promotion causes the request. Bucket must then be empty, a replica already, or as Terms allow.
	IsConfiguration bool `json:"is_configuration,omitempty"`
	// StopToken, unless zero, must be that of Bucket, whose writes have then stayed stopped since the comparison.
	StopToken     uint64                   `json:"stop_token,omitempty"`
	HasObjectLock bool                     `json:"has_object_lock,omitempty"`
	Terms         *clustermap.PairingTerms `json:"terms,omitempty"` // from format version 6 of the receiver
}

func (s *Service) newAttachRequest(bucket *clustermap.Bucket, state *clustermap.Replication) attachRequest {
	return attachRequest{
		Bucket: state.Peer, Primary: s.nameBucket(bucket), Generation: state.Generation, Link: state.Link, HasObjectLock: bucket.ObjectLock.Enabled,
	}
}

// attachReplica stores the refusal of a configuration, so no repetition of the request can succeed after the sender has undone its part.
func (s *Service) attachReplica(ctx context.Context, request attachRequest) (_ struct{}, err error) {
	isEmpty := false
	if request.IsConfiguration {
		if _, err = s.finishEmptinessCheck(ctx, request.Bucket); err == nil { // of an interrupted request
			isEmpty, err = s.config.Objects.IsBucketEmpty(ctx, request.Bucket.ID)
		}
		if err != nil {
			return struct{}{}, err
		}
	}
	var refusal error
	err = s.updateBucket(ctx, request.Bucket, func(bucket *clustermap.Bucket) error {
		state := bucket.Replication
		if refusal = nil; state != nil && state.Role == clustermap.RoleReplica && state.Link == request.Link {
			return nil
		}
		if refusal = request.checkBucket(bucket, isEmpty); refusal != nil {
			if !request.IsConfiguration || !s.hasFormat6() || bucket.ReplicationHistory.HasEnded(request.Link) {
				return refusal
			}
			s.endToken(bucket, request.Link)
			return nil
		}
		last := findLastState(bucket.GetDecidedReplication(), bucket.ReplicationHistory, request.Primary)
		needsEmptiness := state == nil && !request.supersedes(bucket)
		bucket.Replication = &clustermap.Replication{
			Role: clustermap.RoleReplica, Peer: request.Primary, Generation: request.Generation, Link: request.Link, Rule: last.Rule,
		}
		if needsEmptiness && s.hasFormat6() {
			bucket.Replication.Pairing = &clustermap.Pairing{}
		} else {
			makeMirror(bucket, needsEmptiness)
		}
		return nil
	})
	if err = cmp.Or(err, refusal); err != nil || !request.IsConfiguration {
		return struct{}{}, err
	}
	bucket, err := s.finishEmptinessCheck(ctx, request.Bucket)
	if err == nil && bucket.ReplicationHistory.HasEnded(request.Link) {
		err = fmt.Errorf("bucket %s is not empty, or its replication configuration was deleted meanwhile", bucket.Name)
	}
	return struct{}{}, err
}

// makeMirror changes the sequence base only if isEmpty is set, because a version of another base could not be found by its ID.
func makeMirror(bucket *clustermap.Bucket, isEmpty bool) {
	base, _ := bucket.GetSequenceBase()
	if isEmpty && base == 0 { // which is the base of most primaries
		base = drawSequenceBase()
	}
	bucket.Mirror = &clustermap.Mirror{SequenceBase: base}
}

// finishEmptinessCheck decides the pairing for which a bucket has stopped its writes, if any, and returns the bucket.
func (s *Service) finishEmptinessCheck(ctx context.Context, named clustermap.PeerBucket) (*clustermap.Bucket, error) {
	checked, err := s.readBucket(ctx, named)
	if err != nil || !isCheckingEmptiness(checked) {
		return checked, err
	}
	isEmpty, err := s.config.Objects.IsBucketEmpty(ctx, named.ID) // each set first applies this node's settings
	if err != nil {
		return nil, err
	}
	err = s.updateBucket(ctx, named, func(bucket *clustermap.Bucket) error {
		switch state := bucket.Replication; {
		case !isCheckingEmptiness(bucket) || state.Link != checked.Replication.Link: // another node has decided it
		case isEmpty:
			state.Pairing = nil
			makeMirror(bucket, true)
		default:
			bucket.Replication = nil
			s.endToken(bucket, state.Link)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return s.readBucket(ctx, named)
}

func isCheckingEmptiness(bucket *clustermap.Bucket) bool {
	return bucket.Replication != nil && bucket.Replication.Role == clustermap.RoleReplica && bucket.Replication.Pairing != nil
}

// supersedes reports whether the sender was promoted no earlier than bucket last was, so that bucket has to follow it.
func (r *attachRequest) supersedes(bucket *clustermap.Bucket) bool {
	last := findLastState(bucket.GetDecidedReplication(), bucket.ReplicationHistory, r.Primary)
	return r.Terms != nil && hasTakenWrites(last) && r.Terms.PrimaryGeneration >= max(last.Generation, 1)
}

func (r *attachRequest) checkBucket(bucket *clustermap.Bucket, isEmpty bool) error {
	switch state, history := bucket.Replication, &bucket.ReplicationHistory; {
	case r.Link == 0 || r.Primary.ClusterID == "":
		return errors.New("the request names no link or no cluster")
	case history.HasEnded(r.Link) || r.Terms != nil && r.Terms.DeletionCount != history.DeletionCount || isCheckingEmptiness(bucket):
		return errStateChanged
	case state == nil && !r.IsConfiguration:
		return fmt.Errorf("bucket %s is no longer replicated", bucket.Name)
	case state == nil && !isEmpty && !r.supersedes(bucket):
		return fmt.Errorf("bucket %s is not empty", bucket.Name)
	case bucket.Versioning != clustermap.VersioningEnabled:
		return fmt.Errorf("bucket %s does not have versioning enabled", bucket.Name)
	case r.IsConfiguration && r.HasObjectLock && !bucket.ObjectLock.Enabled:
		return fmt.Errorf("bucket %s does not have Object Lock enabled, as its primary has", bucket.Name)
	case state == nil:
		return nil
	case state.Peer != r.Primary:
		return fmt.Errorf("bucket %s is already paired with bucket %s of cluster %s", bucket.Name, state.Peer.Name, state.Peer.ClusterID)
	case r.IsConfiguration && state.Role != clustermap.RoleReplica && !r.supersedes(bucket):
		return fmt.Errorf("bucket %s was promoted", bucket.Name)
	case r.Generation <= state.Generation || r.StopToken != 0 && r.StopToken != state.StopToken:
		return errStateChanged
	}
	return nil
}

// stopRequest stops or resumes the writes of a primary.
type stopRequest struct {
	Bucket    clustermap.PeerBucket `json:"bucket"`
	Link      uint64                `json:"link"`
	StopToken uint64                `json:"stop_token"`
}

// stopWrites replaces the token of an earlier promotion, which can then neither commit nor resume the writes.
func (s *Service) stopWrites(ctx context.Context, request stopRequest) (struct{}, error) {
	return struct{}{}, s.updateBucket(ctx, request.Bucket, func(bucket *clustermap.Bucket) error {
		state := bucket.Replication
		if state == nil || state.Link != request.Link || !state.Role.IsSending() || state.IsDetached ||
			request.StopToken == 0 || bucket.ReplicationHistory.HasEnded(request.StopToken) {
			return errStateChanged
		}
		state.Role, state.StopToken = clustermap.RoleStopped, request.StopToken
		return nil
	})
}

// resumeWrites ends the token even if its stop has not arrived yet.
func (s *Service) resumeWrites(ctx context.Context, request stopRequest) (struct{}, error) {
	return struct{}{}, s.updateBucket(ctx, request.Bucket, func(bucket *clustermap.Bucket) error {
		switch state := bucket.Replication; {
		case state == nil || state.Link != request.Link:
			return errStateChanged
		case state.Role == clustermap.RoleStopped && state.StopToken == request.StopToken:
			state.Role, state.StopToken = clustermap.RolePrimary, 0
		}
		s.endToken(bucket, request.StopToken)
		return nil
	})
}

// EndedUploads names the multipart uploads that a promotion has aborted.
type EndedUploads struct {
	Count   int64         `json:"count"`
	Uploads []EndedUpload `json:"uploads"` // the first thousand
}

// EndedUpload is one of EndedUploads.
type EndedUpload struct {
	Key      string `json:"key"`
	UploadID string `json:"upload_id"`
}

// abortUploads ends the uploads of a replica, which can never be completed there.
func (s *Service) abortUploads(ctx context.Context, request stopRequest) (ended EndedUploads, _ error) {
	for isTruncated := true; isTruncated; {
		page, err := s.config.Objects.List(ctx, &catalog.ListRequest{Mode: catalog.ListUploads, Bucket: request.Bucket.ID, MaxEntries: listedVersions})
		if err != nil {
			return ended, err
		}
		// The listing came first, so it has no upload of a later generation.
		if err := s.config.Agent.Sync(ctx); err != nil {
			return ended, err
		}
		if state := s.config.Agent.GetSettings().GetBucketSummary(request.Bucket.ID).Replication; state == nil ||
			state.Role != clustermap.RoleReplica || state.Link != request.Link {
			return ended, errStateChanged
		}
		for _, upload := range page.Entries {
			err := s.config.Objects.AbortUpload(ctx, catalog.Target{Bucket: request.Bucket.ID, Key: upload.Key}, upload.Sequence)
			if err != nil && !errors.Is(err, catalog.ErrNoSuchUpload) {
				return ended, err
			}
			if ended.Count++; len(ended.Uploads) < maxNamedUploads {
				ended.Uploads = append(ended.Uploads, EndedUpload{upload.Key, upload.Sequence.FormatID()})
			}
		}
		isTruncated = page.IsTruncated
	}
	return ended, nil
}
