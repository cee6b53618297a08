package control

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/replica/recovery"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/settings"
)

// ValidateOperationID returns an error unless Execute accepts id.
func ValidateOperationID(id string) error {
	if id == "" || len(id) > 64 {
		return fmt.Errorf("operation_id %q must have 1 to 64 characters", id)
	}
	return nil
}

// Execute runs an operator's command. A refusal is an Operation, not an error.
// The error is ErrOutcomeUnknown if the command may have been executed.
func (a *Agent) Execute(ctx context.Context, request controlstate.Request) (controlstate.Operation, error) {
	if err := ValidateOperationID(request.ID); err != nil {
		return controlstate.Operation{}, err
	}
	if err := request.CheckFormat(a.GetMap()); err != nil {
		return controlstate.Operation{}, err
	}
	if request.Kind.IsBucketChange() {
		return controlstate.Operation{}, fmt.Errorf("command %q is unknown", request.Kind)
	}
	if a.hasJoined() && (request.Arguments != nil || request.Key.NeedsFormat5()) { // A leader of the last release would name no remedy.
		if err := settings.CheckFormat5(a.GetMap().GetFormatVersion(), fmt.Sprintf("this form of `%s`", request.Kind)); err != nil {
			return *controlstate.Operation{ID: request.ID, Kind: request.Kind, Time: a.config.Now().UTC()}.Refuse(err), nil
		}
	}
	if request.Kind == controlstate.KindClusterInit {
		if err := a.enrollment.createCluster(ctx, request); err != nil {
			return controlstate.Operation{ID: request.ID, Kind: request.Kind, Time: a.config.Now().UTC(), State: controlstate.OperationRefused,
				Message: err.Error()}, nil
		}
	}
	operation, err := callLeader[controlstate.Operation](ctx, a, methodExecute, controlstate.LeaderRequest{Request: request})
	if err != nil && request.Kind == controlstate.KindClusterInit { // the servers already hold the first map
		err = fmt.Errorf("%w: %s", ErrOutcomeUnknown, err.Error())
	}
	return operation, err
}

func (a *Agent) changeBucket(
	ctx context.Context, kind controlstate.OperationKind, name string, request controlstate.LeaderRequest,
) error {
	request.Request = controlstate.Request{ID: controlstate.NewOperationID(), Kind: kind, Actor: GetActor(ctx), Name: name}
	if a.hasFormatVersion5() {
		request.Attempt = sdkattempt.GetAttempt(ctx)
		if a.GetMap().GetFormatVersion() >= clustermap.FormatVersion6 {
			request.Write = sdkattempt.GetWrite(ctx)
		}
	}
	if err := a.authorizeBucketChange(ctx, &request); err != nil {
		return err
	}
	_, err := callLeader[controlstate.Operation](ctx, a, methodExecute, request)
	if errors.Is(err, ErrOutcomeUnknown) {
		return fmt.Errorf("%w: %w", ErrUnavailable, err) // S3 clients retry both alike
	}
	return err
}

func (a *Agent) hasFormatVersion5() bool {
	return a.hasJoined() && a.GetMap().GetFormatVersion() >= clustermap.FormatVersion5
}

// createOrDeleteBucket is changeBucket that starts again, with a new check of its client, if another change of the bucket came first.
func (a *Agent) createOrDeleteBucket(
	ctx context.Context, kind controlstate.OperationKind, name string, request controlstate.LeaderRequest,
) error {
	for {
		if a.hasFormatVersion5() {
			request.CheckedRevision = a.GetSettings().Revision
		}
		if err := a.changeBucket(ctx, kind, name, request); !errors.Is(err, settings.ErrBucketChanged) {
			return err
		}
		if err := a.Sync(ctx); err != nil {
			return err
		}
	}
}

// CreateBucket creates a bucket, assigning its ID and creation time. Like every
// bucket change, it returns after every set has applied it, and acts for the key of WithActor.
func (a *Agent) CreateBucket(ctx context.Context, bucket clustermap.Bucket) error {
	return a.createOrDeleteBucket(ctx, controlstate.KindBucketCreate, bucket.Name, controlstate.LeaderRequest{Bucket: &bucket})
}

// UpdateBucket changes a bucket atomically. update receives a private copy, and
// runs again if another change came first. Its error is returned unchanged.
func (a *Agent) UpdateBucket(ctx context.Context, name string, update func(*clustermap.Bucket) error) error {
	for {
		if err := a.Sync(ctx); err != nil {
			return err
		}
		held := a.GetSettings()
		current := held.GetBucket(name)
		if current == nil {
			return settings.ErrNoSuchBucket
		}
		if err := held.CheckRootKey(); err != nil { // An import's credentials would never equal the leader's.
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		updated, err := cloneBucket(current)
		if err == nil {
			err = update(updated)
		}
		if err == nil && updated.Access != (clustermap.BucketAccess{}) { // A leader of the last release would name no remedy.
			err = settings.CheckFormat5(a.GetMap().GetFormatVersion(), "a bucket's access configuration")
		}
		if err == nil {
			err = a.changeBucket(ctx, controlstate.KindBucketUpdate, name, controlstate.LeaderRequest{
				Bucket: updated, ExpectedBucket: current, ExpectedRevision: settings.Buckets.GetRevision(held, name)})
		}
		if !errors.Is(err, settings.ErrBucketChanged) {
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

// DeleteBucket deletes the bucket with the given name and id if it is empty.
func (a *Agent) DeleteBucket(ctx context.Context, name string, id clustermap.BucketID) error {
	return a.createOrDeleteBucket(ctx, controlstate.KindBucketDelete, name, controlstate.LeaderRequest{ExpectedBucket: &clustermap.Bucket{ID: id}})
}

// PlanRun returns what a start request would move, without changing anything.
func (a *Agent) PlanRun(ctx context.Context, request controlstate.Request) (RunPlan, error) {
	if err := request.CheckFormat(a.GetMap()); err != nil {
		return RunPlan{}, err
	}
	return queryLeader[RunPlan](ctx, a, methodPlan, request)
}

// PlanPool returns the pool that `pool add` would create, without changing anything.
func (a *Agent) PlanPool(ctx context.Context, pool controlstate.PoolRequest) (PoolPlan, error) {
	return queryLeader[PoolPlan](ctx, a, methodPlanPool, pool)
}

// GetStatus returns the state of every pool, set, node and drive.
func (a *Agent) GetStatus(ctx context.Context) (clusterhealth.ClusterStatus, error) {
	status, err := queryLeader[clusterhealth.ClusterStatus](ctx, a, methodGetStatus, statusQuery{})
	return status, a.AppendWaitingSets(ctx, err)
}

type statusQuery struct {
	NeedsNewPoll bool `json:"NeedsNewPoll,omitempty"`
}

// GetCurrentStatus is GetStatus from a poll of the nodes that begins after the call, also in a large cluster.
func (a *Agent) GetCurrentStatus(ctx context.Context) (clusterhealth.ClusterStatus, error) {
	query := statusQuery{NeedsNewPoll: a.hasJoined()}
	return queryLeader[clusterhealth.ClusterStatus](ctx, a, methodGetStatus, query)
}

// ListRuns returns the runs that match query, newest first.
func (a *Agent) ListRuns(ctx context.Context, query RunQuery) ([]controlstate.RunStatus, error) {
	return queryLeader[[]controlstate.RunStatus](ctx, a, methodListRuns, query)
}

// ListOperations returns the history, oldest first, or only the operation with a non-empty id.
func (a *Agent) ListOperations(ctx context.Context, id string) ([]controlstate.Operation, error) {
	return queryLeader[[]controlstate.Operation](ctx, a, methodListOperations, id)
}

// GetWitnessedMark returns a position that set is known to have committed.
func (a *Agent) GetWitnessedMark(ctx context.Context, set clustermap.SetID) (reply recovery.ControlReply, err error) {
	reply, err = queryLeader[recovery.ControlReply](ctx, a, methodGetCurrentMark, set)
	if errors.Is(err, rpc.ErrUnknownMethod) { // The leader runs the release of format version 4.
		reply.Mark, err = queryLeader[clustermap.CommitMark](ctx, a, methodGetWitnessedMark, set)
	}
	return reply, err
}

// ListWaitingServers returns the servers that `cluster init` would find from this node.
func (a *Agent) ListWaitingServers(ctx context.Context) []clusterhealth.WaitingServer {
	return describeWaitingServers(a.enrollment.discoverServers(ctx, nil))
}

func describeWaitingServers(specs []clustermap.NodeSpec) []clusterhealth.WaitingServer {
	servers := []clusterhealth.WaitingServer{}
	for _, server := range specs {
		servers = append(servers, clusterhealth.WaitingServer{Name: server.Name, Address: server.Address, Rack: server.Rack,
			DriveCount: len(server.Drives)})
	}
	return servers
}

// NewSettingsRequest returns the request, without its ID and actor, for a command of settings.DefineCommand.
func NewSettingsRequest(command settings.Command) (controlstate.Request, error) {
	name, arguments, err := settings.EncodeCommand(command)
	return controlstate.Request{Kind: controlstate.OperationKind(name), Arguments: arguments}, err
}

// EndSession makes every node refuse a console session of an access key.
func (a *Agent) EndSession(ctx context.Context, keyID, sessionID string) error {
	request, err := controlstate.Request{Kind: controlstate.KindSessionEnd, Name: sessionID}, error(nil)
	if a.hasJoined() && a.GetMap().GetFormatVersion() >= clustermap.FormatVersion5 {
		if request, err = NewSettingsRequest(settings.EndSession{ID: sessionID}); err != nil {
			return err
		}
	}
	request.ID, request.Actor = controlstate.NewOperationID(), keyID
	operation, err := a.Execute(ctx, request)
	if err == nil && operation.State != controlstate.OperationApplied {
		return errors.New(operation.Message)
	}
	return err
}

// IsLeader reports whether this node leads the control group, as far as it knows.
func (a *Agent) IsLeader() bool { return a.voterHost.coordinator.Load() != nil }
