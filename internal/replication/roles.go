package replication

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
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
func (s *Service) updateBucket(ctx context.Context, named clustermap.PeerBucket, update func(*clustermap.Bucket) error) error {
	return s.config.Agent.UpdateBucket(ctx, named.Name, func(bucket *clustermap.Bucket) error {
		if bucket.ID != named.ID {
			return fmt.Errorf("bucket %s was deleted and created again", bucket.Name)
		}
		return update(bucket)
	})
}

// updateReplication applies update if the bucket still has the role, the link and the stop token of expected.
func (s *Service) updateReplication(ctx context.Context, expected *clustermap.Bucket, update func(*clustermap.Replication)) error {
	return s.updateBucket(ctx, s.nameBucket(expected), func(bucket *clustermap.Bucket) error {
		state, held := bucket.Replication, expected.Replication
		if state == nil || state.Role != held.Role || state.Link != held.Link || state.StopToken != held.StopToken {
			return errStateChanged
		}
		update(state)
		return nil
	})
}

// attachRequest makes Bucket the replica of Primary.
type attachRequest struct {
	Bucket     clustermap.PeerBucket `json:"bucket"`
	Primary    clustermap.PeerBucket `json:"primary"`
	Generation uint32                `json:"generation"`
	Link       uint64                `json:"link"`
	// IsConfiguration means that no promotion causes the request. Bucket must then be empty, or a replica already.
	IsConfiguration bool `json:"is_configuration,omitempty"`
	// StopToken, unless zero, must be that of Bucket, whose writes have then stayed stopped since the comparison.
	StopToken     uint64 `json:"stop_token,omitempty"`
	HasObjectLock bool   `json:"has_object_lock,omitempty"`
}

func (s *Service) newAttachRequest(bucket *clustermap.Bucket, state *clustermap.Replication) attachRequest {
	return attachRequest{
		Bucket: state.Peer, Primary: s.nameBucket(bucket), Generation: state.Generation, Link: state.Link, HasObjectLock: bucket.ObjectLock.Enabled,
	}
}

// attachReplica checks emptiness before it stops the writes. A version that arrives in between is quarantined by the first scan.
func (s *Service) attachReplica(ctx context.Context, request attachRequest) (struct{}, error) {
	isEmpty := false
	if request.IsConfiguration {
		var err error
		if isEmpty, err = s.config.Objects.IsBucketEmpty(ctx, request.Bucket.ID); err != nil {
			return struct{}{}, err
		}
	}
	return struct{}{}, s.updateBucket(ctx, request.Bucket, func(bucket *clustermap.Bucket) error {
		state := bucket.Replication
		if state != nil && state.Role == clustermap.RoleReplica && state.Link == request.Link {
			return nil
		}
		if err := request.checkBucket(bucket, isEmpty); err != nil {
			return err
		}
		base, _ := bucket.GetSequenceBase()
		if state == nil && base == 0 { // which is the base of most primaries
			base = drawSequenceBase()
		}
		bucket.Mirror = &clustermap.Mirror{SequenceBase: base}
		bucket.Replication = &clustermap.Replication{Role: clustermap.RoleReplica, Peer: request.Primary, Generation: request.Generation, Link: request.Link}
		if state != nil {
			bucket.Replication.Rule = state.Rule
		}
		return nil
	})
}

func (r *attachRequest) checkBucket(bucket *clustermap.Bucket, isEmpty bool) error {
	switch state := bucket.Replication; {
	case r.Link == 0 || r.Primary.ClusterID == "":
		return errors.New("the request names no link or no cluster")
	case state == nil && !r.IsConfiguration:
		return fmt.Errorf("bucket %s is no longer replicated", bucket.Name)
	case state == nil && !isEmpty:
		return fmt.Errorf("bucket %s is not empty", bucket.Name)
	case bucket.Versioning != clustermap.VersioningEnabled:
		return fmt.Errorf("bucket %s does not have versioning enabled", bucket.Name)
	case r.IsConfiguration && r.HasObjectLock && !bucket.ObjectLock.Enabled:
		return fmt.Errorf("bucket %s does not have Object Lock enabled, as its primary has", bucket.Name)
	case state == nil:
		return nil
	case state.Peer != r.Primary:
		return fmt.Errorf("bucket %s is already paired with bucket %s of cluster %s", bucket.Name, state.Peer.Name, state.Peer.ClusterID)
	case r.IsConfiguration && state.Role != clustermap.RoleReplica:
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
		if state == nil || state.Link != request.Link || !state.Role.IsSending() || request.StopToken == 0 {
			return errStateChanged
		}
		state.Role, state.StopToken = clustermap.RoleStopped, request.StopToken
		return nil
	})
}

func (s *Service) resumeWrites(ctx context.Context, request stopRequest) (struct{}, error) {
	return struct{}{}, s.updateBucket(ctx, request.Bucket, func(bucket *clustermap.Bucket) error {
		switch state := bucket.Replication; {
		case state == nil || state.Link != request.Link:
			return errStateChanged
		case state.Role == clustermap.RoleStopped && state.StopToken == request.StopToken:
			state.Role, state.StopToken = clustermap.RolePrimary, 0
		}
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
