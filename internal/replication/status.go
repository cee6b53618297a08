package replication

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

type describeRequest struct {
	Bucket      string `json:"bucket"` // empty asks only for the cluster's ID
	WithBacklog bool   `json:"with_backlog,omitempty"`
}

// description is a bucket as one site has it. Bucket has only the cluster's ID if the bucket does not exist.
type description struct {
	Bucket      clustermap.PeerBucket   `json:"bucket"`
	Replication *clustermap.Replication `json:"replication"` // without an undecided pairing
	Quarantines []string                `json:"quarantines"`
	Backlog     Backlog                 `json:"backlog"`
	// These are zero if the site runs the release of format version 5.
	FormatVersion clustermap.FormatVersion      `json:"format_version,omitempty"`
	History       clustermap.ReplicationHistory `json:"history,omitzero"`
	EventEra      int64                         `json:"event_era,omitempty"`
	// FormerBacklog is what a replica still has from its time as a primary. Its deletes go to a quarantine.
	FormerBacklog Backlog `json:"former_backlog,omitzero"`
}

// hasFormat6 reports whether every node of the site accepts the requests and fields of format version 6.
func (d *description) hasFormat6() bool { return d.FormatVersion >= clustermap.FormatVersion6 }

// Backlog is what a primary has not delivered.
type Backlog struct {
	ChangeCount int64   `json:"changes"`
	AgeSeconds  float64 `json:"age_seconds"` // of the oldest change
	IsFull      bool    `json:"full"`
	// QueuedKeyCount counts the keys that a scan has found to differ.
	QueuedKeyCount int64         `json:"queued_keys"`
	Scan           *ScanProgress `json:"scan,omitempty"` // nil unless a scan is due
	LastError      string        `json:"last_error,omitempty"`
	// UnknownSets have not answered, so their backlogs are missing.
	UnknownSets []clustermap.SetID `json:"unknown_sets,omitempty"`
}

// IsEmpty reports whether the primary is known to have nothing to deliver.
func (b *Backlog) IsEmpty() bool {
	return b.ChangeCount+b.QueuedKeyCount == 0 && b.Scan == nil && len(b.UnknownSets) == 0
}

// describeBucket needs current settings.
func (s *Service) describeBucket(ctx context.Context, request describeRequest) (description, error) {
	current := s.config.Agent.GetSettings()
	bucket := current.GetBucket(request.Bucket)
	result := description{Bucket: clustermap.PeerBucket{ClusterID: s.getClusterID()}, FormatVersion: s.config.Agent.GetMap().GetFormatVersion()}
	if bucket == nil {
		return result, nil
	}
	result.Bucket, result.Replication, result.History = s.nameBucket(bucket), bucket.GetDecidedReplication(), bucket.ReplicationHistory
	if result.EventEra = bucket.GetEventEra(); !request.WithBacklog || bucket.Replication == nil {
		return result, nil
	}
	if bucket.Replication.Role != clustermap.RoleReplica {
		result.Backlog = s.sumBacklog(ctx, bucket)
	} else {
		result.FormerBacklog = s.queryBacklogs(ctx, bucket)
	}
	for name, other := range s.config.Agent.GetSettings().ListBuckets() {
		if isQuarantineOf(other, bucket) {
			result.Quarantines = append(result.Quarantines, name)
		}
	}
	slices.Sort(result.Quarantines)
	return result, nil
}

// sumBacklog returns an empty backlog only after two such rounds on one map. A record escapes a round
// if it reaches its new owner after that has answered, and leaves its source before that answers. It moves once for each handoff.
func (s *Service) sumBacklog(ctx context.Context, bucket *clustermap.Bucket) Backlog {
	for {
		clusterMap := s.config.Agent.GetMap()
		result := s.queryBacklogs(ctx, bucket)
		if result.IsEmpty() {
			result = s.queryBacklogs(ctx, bucket)
		}
		if !result.IsEmpty() || s.config.Agent.GetMap().Epoch == clusterMap.Epoch {
			return result
		}
	}
}

// queryBacklogs asks each set once.
func (s *Service) queryBacklogs(ctx context.Context, bucket *clustermap.Bucket) (result Backlog) {
	var mutex sync.Mutex
	var changes, resyncs catalog.Backlog
	var group errgroup.Group
	group.SetLimit(keyConcurrency)
	for _, set := range s.config.Agent.GetMap().ListLiveSets() {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
			defer cancel()
			backlogs, err := s.config.Reports.ListBacklogs(ctx, set)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				result.UnknownSets = append(result.UnknownSets, set)
			}
			for _, backlog := range backlogs {
				if backlog.Bucket == bucket.ID && backlog.Kind == record.KindChange {
					changes.Add(backlog)
				} else if backlog.Bucket == bucket.ID && backlog.Kind == record.KindResync {
					resyncs.Add(backlog)
				}
			}
			return nil
		})
	}
	_ = group.Wait() // the errors are in UnknownSets
	slices.Sort(result.UnknownSets)
	result.ChangeCount, result.AgeSeconds, result.IsFull = changes.Count, changes.Age.Seconds(), changes.IsFull
	changes.Add(resyncs)
	result.QueuedKeyCount, result.LastError = resyncs.Count, changes.LastError
	if bucket.Replication.ScanID != 0 {
		ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
		defer cancel()
		progress, _ := s.loadScanProgress(ctx, s.getCoordinatingSet(bucket.ID), bucket) // after an error, it shows the start
		result.Scan, result.LastError = &progress, cmp.Or(result.LastError, progress.LastError)
	}
	return result
}

// describePeer returns an error unless the bucket's peer exists and names the bucket as its own peer.
func (s *Service) describePeer(ctx context.Context, bucket *clustermap.Bucket, withBacklog bool) (*siteClient, description, error) {
	expected := bucket.Replication.Peer
	site, err := s.getSiteClient(expected.ClusterID)
	if err != nil {
		return nil, description{}, err
	}
	peer, err := callSite[description](ctx, site, routeDescribe, describeRequest{expected.Name, withBacklog})
	switch {
	case err != nil:
	case peer.Bucket != expected:
		err = fmt.Errorf("bucket %s was deleted at site %s", expected.Name, site.site.Name)
	case bucket.Replication.Pairing != nil:
		err = fmt.Errorf("the pairing with bucket %s at site %s is not finished", expected.Name, site.site.Name)
	case peer.Replication == nil || peer.Replication.Peer != s.nameBucket(bucket):
		err = fmt.Errorf("the replication configuration of bucket %s was deleted at site %s", expected.Name, site.site.Name)
	}
	return site, peer, err
}

// The values of Status.State.
const (
	StateSynchronized = "synchronized" // the replica has every change
	StateReplicating  = "replicating"
	StateScanning     = "scanning"    // existing versions are being compared and copied
	StateInterrupted  = "interrupted" // see Status.Problem
)

// Status describes a replicated bucket at both sites.
type Status struct {
	Bucket     string                     `json:"bucket"`
	Role       clustermap.ReplicationRole `json:"role"`
	Generation uint32                     `json:"generation"`
	State      string                     `json:"state"`
	Problem    string                     `json:"problem,omitempty"`
	Site       string                     `json:"site"` // empty if the other site is not defined here
	SiteBucket string                     `json:"site_bucket"`
	// These are zero if the other site does not answer.
	SiteRole       clustermap.ReplicationRole `json:"site_role"`
	SiteGeneration uint32                     `json:"site_generation"`
	// Backlog is that of the primary, whichever site that is. It also counts the changes that the replica still has from its time as a primary.
	Backlog         Backlog  `json:"backlog"`
	Quarantines     []string `json:"quarantines"`
	SiteQuarantines []string `json:"site_quarantines"`
}

// GetStatus asks both sites.
func (s *Service) GetStatus(ctx context.Context, name string) (Status, error) {
	bucket, err := s.findReplicatedBucket(name)
	if err != nil {
		return Status{}, err
	}
	state := bucket.Replication
	local, _ := s.describeBucket(ctx, describeRequest{name, true}) // it returns no error
	peerContext, cancel := context.WithTimeout(ctx, 3*backlogTimeout)
	defer cancel()
	site, peer, err := s.describePeer(peerContext, bucket, true)
	status := Status{
		Bucket: name, Role: state.Role, Generation: state.Generation, SiteBucket: state.Peer.Name, Backlog: local.Backlog,
		Quarantines: append([]string{}, local.Quarantines...), SiteQuarantines: append([]string{}, peer.Quarantines...),
	}
	if site != nil {
		status.Site = site.site.Name
	}
	if err == nil {
		if status.SiteRole, status.SiteGeneration = peer.Replication.Role, peer.Replication.Generation; state.Role == clustermap.RoleReplica {
			status.Backlog = peer.Backlog
		}
		for _, former := range [...]*Backlog{&local.FormerBacklog, &peer.FormerBacklog} { // A planned promotion would drop it, and so must wait.
			if former.ChangeCount > 0 {
				status.Backlog.ChangeCount += former.ChangeCount
				status.Backlog.LastError = cmp.Or(status.Backlog.LastError, former.LastError)
			}
		}
		err = explainStates(bucket, peer.Replication)
	}
	switch {
	case err != nil:
		status.State, status.Problem = StateInterrupted, err.Error()
	case status.Backlog.Scan != nil || status.Backlog.QueuedKeyCount > 0 || state.IsDetached || peer.Replication.IsDetached:
		status.State = StateScanning
	case status.Backlog.IsEmpty():
		status.State = StateSynchronized
	default:
		status.State = StateReplicating
	}
	return status, nil
}
