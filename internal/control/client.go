package control

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Execute runs an operator's command. A refusal is an Operation, not an error.
// The error is ErrOutcomeUnknown if the command may have been executed.
func (a *Agent) Execute(ctx context.Context, request Request) (Operation, error) {
	if request.ID == "" || len(request.ID) > 64 {
		return Operation{}, fmt.Errorf("operation_id %q must have 1 to 64 characters", request.ID)
	}
	if request.Kind.isBucketChange() {
		return Operation{}, fmt.Errorf("command %q is unknown", request.Kind)
	}
	if request.Kind == KindClusterInit {
		if err := a.enrollment.createCluster(ctx, request); err != nil {
			return Operation{ID: request.ID, Kind: request.Kind, Time: a.config.Now().UTC(), State: OperationRefused,
				Message: err.Error()}, nil
		}
	}
	operation, err := callLeader[Operation](ctx, a, methodExecute, leaderRequest{Request: request})
	if err != nil && request.Kind == KindClusterInit { // the servers already hold the first map
		err = fmt.Errorf("%w: %s", ErrOutcomeUnknown, err.Error())
	}
	return operation, err
}

func (a *Agent) changeBucket(
	ctx context.Context, kind OperationKind, name string, bucket, expected *clustermap.Bucket,
) error {
	request := leaderRequest{Request: Request{ID: NewOperationID(), Kind: kind, Name: name}, Bucket: bucket,
		ExpectedBucket: expected}
	_, err := callLeader[Operation](ctx, a, methodExecute, request)
	if errors.Is(err, ErrOutcomeUnknown) {
		return fmt.Errorf("%w: %w", ErrUnavailable, err) // S3 clients retry both alike
	}
	return err
}

// CreateBucket creates a bucket, assigning its ID and creation time. Like every
// bucket change, it returns after every set has applied it.
func (a *Agent) CreateBucket(ctx context.Context, bucket clustermap.Bucket) error {
	return a.changeBucket(ctx, kindBucketCreate, bucket.Name, &bucket, nil)
}

// UpdateBucket changes a bucket atomically. update receives a private copy, and
// runs again if another change came first. Its error is returned unchanged.
func (a *Agent) UpdateBucket(ctx context.Context, name string, update func(*clustermap.Bucket) error) error {
	for {
		if err := a.Sync(ctx); err != nil {
			return err
		}
		current := a.GetSettings().Buckets[name]
		if current == nil {
			return ErrNoSuchBucket
		}
		updated, err := cloneBucket(current)
		if err == nil {
			err = update(updated)
		}
		if err == nil {
			err = a.changeBucket(ctx, kindBucketUpdate, name, updated, current)
		}
		if !errors.Is(err, errBucketChanged) {
			return err
		}
	}
}

func cloneBucket(bucket *clustermap.Bucket) (*clustermap.Bucket, error) {
	encoded, err := encodeMessage(bucket)
	if err != nil {
		return nil, err
	}
	clone := &clustermap.Bucket{}
	return clone, decodeMessage(encoded, clone)
}

// DeleteBucket deletes a bucket if it is empty.
func (a *Agent) DeleteBucket(ctx context.Context, name string) error {
	return a.changeBucket(ctx, kindBucketDelete, name, nil, nil)
}

// PlanRun returns what a start request would move, without changing anything.
func (a *Agent) PlanRun(ctx context.Context, request Request) (RunPlan, error) {
	return queryLeader[RunPlan](ctx, a, methodPlan, request)
}

// PlanPool returns the pool that `pool add` would create, without changing anything.
func (a *Agent) PlanPool(ctx context.Context, pool PoolRequest) (PoolPlan, error) {
	return queryLeader[PoolPlan](ctx, a, methodPlanPool, pool)
}

// GetStatus returns the state of every pool, set, node and drive.
func (a *Agent) GetStatus(ctx context.Context) (ClusterStatus, error) {
	return queryLeader[ClusterStatus](ctx, a, methodGetStatus, struct{}{})
}

// ListRuns returns the runs that match query, newest first.
func (a *Agent) ListRuns(ctx context.Context, query RunQuery) ([]RunStatus, error) {
	return queryLeader[[]RunStatus](ctx, a, methodListRuns, query)
}

// ListOperations returns the history, oldest first, or only the operation with a non-empty id.
func (a *Agent) ListOperations(ctx context.Context, id string) ([]Operation, error) {
	return queryLeader[[]Operation](ctx, a, methodListOperations, id)
}

// GetWitnessedCommit returns a position that set is known to have committed.
func (a *Agent) GetWitnessedCommit(ctx context.Context, set clustermap.SetID) (clustermap.CommitMark, error) {
	if a.GetMap().GetFormatVersion() >= clustermap.FormatVersion3 {
		return queryLeader[clustermap.CommitMark](ctx, a, methodGetWitnessedMark, set)
	}
	index, err := queryLeader[uint64](ctx, a, methodGetWitnessedCommit, set)
	return clustermap.CommitMark{Index: index}, err
}

// ListWaitingServers returns the servers that `cluster init` would find from this node.
func (a *Agent) ListWaitingServers(ctx context.Context) []WaitingServer {
	return describeWaitingServers(a.enrollment.discoverServers(ctx, nil))
}

func describeWaitingServers(specs []clustermap.NodeSpec) []WaitingServer {
	servers := []WaitingServer{}
	for _, server := range specs {
		servers = append(servers, WaitingServer{Name: server.Name, Address: server.Address, Rack: server.Rack,
			DriveCount: len(server.Drives)})
	}
	return servers
}
