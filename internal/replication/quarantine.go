package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/iam"
	"github.com/poolstore/poolstore/internal/settings"
)

// A quarantine is an ordinary bucket at the replica's site, so S3 lists and reads it, and moves and repair need nothing for it.
// It is the replica of no site: it takes no writes until its replication configuration is deleted.

// quarantinePolicy denies everything to everyone, until an administrator replaces or deletes it.
const quarantinePolicy = `{"Version": "2012-10-17", "Statement": [{"Sid": "Quarantine", "Effect": "Deny", "Principal": "*", "Action": "s3:*",
  "Resource": ["arn:aws:s3:::%[1]s", "arn:aws:s3:::%[1]s/*"]}]}`

// quarantineRequest names a version of the replica that the primary lacks.
type quarantineRequest struct {
	Bucket    clustermap.PeerBucket `json:"bucket"`
	Link      uint64                `json:"link"`
	Key       string                `json:"key"`
	VersionID string                `json:"version_id"`
	ModTime   int64                 `json:"time"`
}

type quarantineID = quarantineRequest

// quarantineJob continues after its request, because the copy of a large body takes longer than a request may.
type quarantineJob struct {
	done chan struct{}
	err  error
}

// quarantineVersion reports whether the version has left the history.
func (s *Service) quarantineVersion(ctx context.Context, request quarantineRequest) (isDone bool, _ error) {
	s.mutex.Lock()
	job, isRunning := s.quarantines[request]
	if !isRunning {
		job = &quarantineJob{done: make(chan struct{})}
		s.quarantines[request] = job
	}
	s.mutex.Unlock()
	if !isRunning {
		s.startTask(func() {
			defer close(job.done)
			job.err = s.moveToQuarantine(admission.WithClass(s.ctx, admission.ClassReplication), &request)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.quarantines, request)
		})
	}
	select {
	case <-job.done:
		return true, job.err
	case <-time.After(quarantineWait):
		return false, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// moveToQuarantine copies the version, and only then deletes it. A repetition finds the copy by its ID.
func (s *Service) moveToQuarantine(ctx context.Context, request *quarantineRequest) error {
	bucket := s.config.Agent.GetSettings().GetBucket(request.Bucket.Name)
	if bucket == nil || bucket.ID != request.Bucket.ID || bucket.Replication == nil ||
		bucket.Replication.Role != clustermap.RoleReplica || bucket.Replication.Link != request.Link {
		return catalog.ErrOtherLink
	}
	target := catalog.Target{Bucket: bucket.ID, Key: request.Key}
	readTime := s.config.Now().UnixNano()
	version, err := s.getVersion(ctx, target, request.VersionID)
	if errors.Is(err, catalog.ErrNoSuchVersion) || err == nil && version.ModTime != request.ModTime {
		return nil
	}
	if err != nil {
		return err
	}
	quarantine, err := s.ensureQuarantine(ctx, bucket)
	if err != nil {
		return err
	}
	copied := catalog.MirrorVersions{
		Link: request.Link, ReadTime: readTime, Versions: []catalog.MirroredVersion{newMirroredVersion(version, !isBodyLost(version))},
	}
	if err := s.copyHeldVersion(ctx, catalog.Target{Bucket: quarantine.ID, Key: request.Key}, copied, version); err != nil {
		return fmt.Errorf("copy version %s of key %q to bucket %s: %w", request.VersionID, request.Key, quarantine.Name, err)
	}
	return s.config.Catalog.MirrorDeletes(ctx, target, &catalog.MirrorDeletes{Link: request.Link, IsQuarantined: true, IDs: []string{request.VersionID}})
}

// ensureQuarantine returns the quarantine of the bucket's present link. It creates that if it does not exist.
func (s *Service) ensureQuarantine(ctx context.Context, bucket *clustermap.Bucket) (*clustermap.Bucket, error) {
	const maxPrefixBytes = 40 // of the 63 that a bucket's name may have
	agent, link := s.config.Agent, bucket.Replication.Link
	name := fmt.Sprintf("%s-quarantine-%08x", strings.TrimRight(bucket.Name[:min(len(bucket.Name), maxPrefixBytes)], ".-"), uint32(link))
	if agent.GetSettings().GetBucket(name) == nil {
		err := agent.CreateBucket(ctx, clustermap.Bucket{
			Name: name, Versioning: clustermap.VersioningEnabled, ObjectLock: clustermap.ObjectLock{Enabled: bucket.ObjectLock.Enabled},
			Replication: &clustermap.Replication{Role: clustermap.RoleReplica, Peer: clustermap.PeerBucket{Name: bucket.Name, ID: bucket.ID}, Link: link},
			Mirror:      &clustermap.Mirror{SequenceBase: drawSequenceBase()},
		})
		if err == nil || errors.Is(err, settings.ErrBucketExists) {
			err = agent.Sync(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("create the quarantine %s: %w", name, err)
		}
	}
	quarantine := agent.GetSettings().GetBucket(name)
	if quarantine == nil || !isQuarantineOf(quarantine, bucket) {
		return nil, fmt.Errorf("bucket %s is no longer a quarantine; empty and delete it, so that a new one can have its name", name)
	}
	if quarantine.Access.Policy != nil {
		return quarantine, nil
	}
	// The policies that protect the bucket name only it. A new bucket can have none, so this is a second step, which precedes each copy.
	policy, err := iam.Parse(fmt.Sprintf(quarantinePolicy, name))
	if err != nil {
		return nil, err
	}
	return quarantine, s.updateBucket(ctx, s.nameBucket(quarantine), func(bucket *clustermap.Bucket) error {
		bucket.Access.Policy = cmp.Or(bucket.Access.Policy, policy)
		return nil
	})
}

func isQuarantine(bucket *clustermap.Bucket) bool {
	return bucket.Replication != nil && bucket.Replication.Peer.ClusterID == ""
}

func isQuarantineOf(quarantine, bucket *clustermap.Bucket) bool {
	return isQuarantine(quarantine) && quarantine.Replication.Peer.ID == bucket.ID
}
