package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// runPollInterval is the shortest interval at which the leader polls the sets of a run.
const runPollInterval = 200 * time.Millisecond

// Execute runs a command, giving it an operation ID if it has none. A refusal is an
// *Error with CodeRefused. After CodeOutcomeUnknown, ResolveOperation has the outcome.
func (c *Client) Execute(ctx context.Context, request control.Request) (control.Operation, error) {
	return c.executeSigned(ctx, c.signer, routeExecute, request)
}

func (c *Client) executeSigned(
	ctx context.Context, signer *auth.Signer, route string, request control.Request,
) (control.Operation, error) {
	request.ID = cmp.Or(request.ID, control.NewOperationID())
	operation, err := callRoute[control.Operation](ctx, c, signer, route, request)
	if failure, ok := errors.AsType[*Error](err); ok && failure.Code == CodeOutcomeUnknown {
		failure.OperationID = request.ID
		failure.Message = fmt.Sprintf("%s may or may not have taken effect (%s); "+
			"its operation ID is %s, and `poolstore operation status %[3]s` shows the outcome",
			request.Kind, failure.Message, request.ID)
	}
	if err == nil && operation.State == control.OperationRefused {
		err = &Error{Code: CodeRefused, Message: fmt.Sprintf("%s refused: %s", request.Kind, operation.Message),
			OperationID: request.ID}
	} else if err == nil {
		c.lastChange.Store(&request.ID)
	}
	return operation, err
}

// InitCluster creates a cluster from waiting servers. The client's credentials become its first admin key.
func (c *Client) InitCluster(ctx context.Context, clusterSecret string, pool PoolRequest) (control.Operation, error) {
	request := control.Request{Kind: control.KindClusterInit, Pool: pool,
		Key: clustermap.AccessKey{ID: c.config.AccessKey, Secret: c.config.SecretKey}}
	return c.executeSigned(ctx, newSecretSigner(clusterSecret), routeInit, request)
}

// ConfirmClusterInit succeeds, and changes nothing, if a cluster with pool exists. It compares no credentials.
func (c *Client) ConfirmClusterInit(ctx context.Context, clusterSecret string, pool PoolRequest) (control.Operation, error) {
	return c.executeSigned(ctx, newSecretSigner(clusterSecret), routeInit, control.Request{Kind: control.KindClusterInit, Pool: pool})
}

// CreateAdminKey makes the client's credentials a new admin key, on the authority of the cluster secret.
func (c *Client) CreateAdminKey(ctx context.Context, clusterSecret string) (control.Operation, error) {
	key := clustermap.AccessKey{ID: c.config.AccessKey, Secret: c.config.SecretKey,
		Permission: clustermap.PermissionAdmin}
	return c.executeSigned(ctx, newSecretSigner(clusterSecret), routeCreateKey, control.Request{Kind: control.KindKeyCreate, Key: key})
}

// AddPool creates a pool from waiting servers. The operation's Subject is the pool's name.
func (c *Client) AddPool(ctx context.Context, pool PoolRequest) (control.Operation, error) {
	return c.Execute(ctx, control.Request{Kind: control.KindPoolAdd, Pool: pool})
}

// PlanPool returns the pool that AddPool would create.
func (c *Client) PlanPool(ctx context.Context, pool PoolRequest) (control.PoolPlan, error) {
	return queryRoute[control.PoolPlan](ctx, c, routePlanPool, pool)
}

// StartRebalance starts a rebalance. The operation's RunID identifies it.
func (c *Client) StartRebalance(ctx context.Context) (control.Operation, error) {
	return c.Execute(ctx, control.Request{Kind: control.KindRebalanceStart})
}

// StopRebalance stops the active rebalance.
func (c *Client) StopRebalance(ctx context.Context) (control.Operation, error) {
	return c.Execute(ctx, control.Request{Kind: control.KindRebalanceStop})
}

// StartDecommission starts to drain a pool. The operation's RunID identifies the run.
func (c *Client) StartDecommission(ctx context.Context, pool string) (control.Operation, error) {
	return c.Execute(ctx, control.Request{Kind: control.KindDecommissionStart, Name: pool})
}

// StopDecommission makes a draining pool active again.
func (c *Client) StopDecommission(ctx context.Context, pool string) (control.Operation, error) {
	return c.Execute(ctx, control.Request{Kind: control.KindDecommissionStop, Name: pool})
}

// SetThrottle limits the speed of every run.
func (c *Client) SetThrottle(ctx context.Context, throttle clustermap.Throttle) (control.Operation, error) {
	return c.Execute(ctx, control.Request{Kind: control.KindThrottle, Throttle: throttle})
}

// PauseMigration suspends the active run, and any later one, until ResumeMigration.
// The operation's Message names the sets that have not confirmed it.
func (c *Client) PauseMigration(ctx context.Context) (control.Operation, error) {
	return c.Execute(ctx, control.Request{Kind: control.KindPause})
}

// ResumeMigration undoes PauseMigration. The daily window still applies.
func (c *Client) ResumeMigration(ctx context.Context) (control.Operation, error) {
	return c.Execute(ctx, control.Request{Kind: control.KindResume})
}

// SetMigrationWindow limits every run to a part of each day.
func (c *Client) SetMigrationWindow(ctx context.Context, window clustermap.Window) (control.Operation, error) {
	return c.Execute(ctx, control.Request{Kind: control.KindWindow, Window: window})
}

// PlanRun returns what a start request would move.
func (c *Client) PlanRun(ctx context.Context, request control.Request) (control.RunPlan, error) {
	return queryRoute[control.RunPlan](ctx, c, routePlan, request)
}

// GetStatus returns the state of every pool, set, node and drive.
func (c *Client) GetStatus(ctx context.Context) (control.ClusterStatus, error) {
	return queryRoute[control.ClusterStatus](ctx, c, routeStatus, struct{}{})
}

// ListRuns returns the runs that match query, newest first.
func (c *Client) ListRuns(ctx context.Context, query control.RunQuery) ([]RunStatus, error) {
	return queryRoute[[]RunStatus](ctx, c, routeRuns, query)
}

// GetRun returns the newest run that matches query, or a refusal if there is none.
func (c *Client) GetRun(ctx context.Context, query control.RunQuery) (RunStatus, error) {
	query.Limit = 1
	runs, err := c.ListRuns(ctx, query)
	message := "no rebalance or decommission has been started"
	switch {
	case err != nil:
		return RunStatus{}, err
	case len(runs) > 0:
		return runs[0], nil
	case query.ID != 0:
		message = fmt.Sprintf("run %d does not exist; `poolstore migration history` shows the runs", query.ID)
	case query.Pool != "":
		message = fmt.Sprintf("no decommission of %[1]s has been started; "+
			"`poolstore decommission start %[1]s` starts one", query.Pool)
	case query.Kind == clustermap.RunRebalance:
		message = "no rebalance has been started; `poolstore rebalance start` starts one"
	}
	return RunStatus{}, &Error{Code: CodeRefused, Message: message}
}

// resumeTimeout is how long a wait that begins at a failed run with continuing retries lets it resume.
// The operator may just have ended the outage, and a restarted set needs a few seconds to elect a leader.
const resumeTimeout = 30 * time.Second

// WaitForRun follows a run, through any outage, until it ends or reports failure, and returns its last
// status. onPoll, if not nil, receives each status, or the previous one with the
// error of a failed poll. The error is a refusal unless the run completed.
func (c *Client) WaitForRun(
	ctx context.Context, run clustermap.RunID, onPoll func(RunStatus, error),
) (RunStatus, error) {
	return c.FollowRun(ctx, control.RunQuery{ID: run}, onPoll)
}

// FollowRun is WaitForRun for the newest run that matches query when the cluster first answers.
func (c *Client) FollowRun(
	ctx context.Context, query control.RunQuery, onPoll func(RunStatus, error),
) (RunStatus, error) {
	var last RunStatus
	for resumeDeadline := time.Now().Add(resumeTimeout); ; {
		status, err := c.GetRun(ctx, query)
		if failure, ok := errors.AsType[*Error](err); err != nil && (!ok || !failure.isTransient()) {
			return last, err
		}
		if err == nil {
			last, query.ID = status, status.RunID
		}
		if onPoll != nil && ctx.Err() == nil {
			onPoll(last, err)
		}
		if err == nil && !status.State.IsActive() && (!status.Retrying || time.Now().After(resumeDeadline)) {
			return status, CheckRunCompleted(status)
		}
		if wait.Sleep(ctx, runPollInterval) != nil {
			return last, c.newInterruptedWaitError("the run")
		}
	}
}

func (c *Client) newInterruptedWaitError(subject string) error {
	return &Error{Code: CodeOutcomeUnknown, OperationID: *cmp.Or(c.lastChange.Load(), new("")),
		Message: fmt.Sprintf("stopped waiting for %s, which continues", subject)}
}

// CheckRunCompleted returns an error that describes the run unless it has completed.
func CheckRunCompleted(status RunStatus) error {
	switch status.State {
	case control.RunCompleted:
		return nil
	case control.RunStopped:
		return &Error{Code: CodeRefused, Message: fmt.Sprintf("%s run %d was stopped by %s before it completed",
			status.Kind, status.RunID, status.EndedBy)}
	}
	return &Error{Code: CodeRefused, Message: fmt.Sprintf("%s run %d %s: %s", status.Kind, status.RunID, status.State,
		status.Message)}
}

// ListOperations returns the history, oldest first, or only the operation with a non-empty id.
func (c *Client) ListOperations(ctx context.Context, id string) ([]control.Operation, error) {
	return queryRoute[[]control.Operation](ctx, c, routeOperations, operationQuery{ID: id})
}

// ResolveOperation returns the outcome of a command whose reply was lost. It is refused only if the command can no longer take effect.
func (c *Client) ResolveOperation(ctx context.Context, id string) (control.Operation, error) {
	operation, err := queryRoute[control.Operation](ctx, c, routeOperationStatus, operationQuery{ID: id})
	if failure, isFailure := errors.AsType[*Error](err); isFailure && failure.Code == CodeInvalidRequest { // below format version 6
		var operations []control.Operation
		if operations, err = c.ListOperations(ctx, id); len(operations) > 0 {
			return operations[0], nil
		} else if err == nil {
			operation = control.Operation{ID: id, State: control.OperationPending, Message: "the cluster has no record of it, but it may still be on its way"}
		}
	}
	if failure, isFailure := errors.AsType[*Error](err); isFailure {
		failure.Code, failure.OperationID = CodeOutcomeUnknown, id // A failed look-up is no refusal of the command.
	}
	return operation, err
}

// ListKeys returns the access keys.
func (c *Client) ListKeys(ctx context.Context) ([]KeyInfo, error) {
	return queryRoute[[]KeyInfo](ctx, c, routeKeys, struct{}{})
}

// ListTiers returns the tiers.
func (c *Client) ListTiers(ctx context.Context) ([]TierInfo, error) {
	return queryRoute[[]TierInfo](ctx, c, routeTiers, struct{}{})
}

// CheckNodes reports whether the named nodes can be stopped together.
func (c *Client) CheckNodes(ctx context.Context, query NodeQuery) (NodeCheck, error) {
	return queryRoute[NodeCheck](ctx, c, routeCheckNodes, query)
}

// ForceRecovery makes a group recover without the voters on request.Fence, on the authority of the cluster secret.
func (c *Client) ForceRecovery(ctx context.Context, clusterSecret string, request control.RecoveryRequest) (control.RecoveryPlan, error) {
	return callLastResortRoute[control.RecoveryPlan](ctx, c, clusterSecret, routeRecover, request, request.IsDryRun)
}

// AbandonSets gives up lost sets, on the authority of the cluster secret.
func (c *Client) AbandonSets(ctx context.Context, clusterSecret string, targets control.AbandonmentTargets) (control.Operation, error) {
	return c.executeSigned(ctx, newSecretSigner(clusterSecret), routeAbandon, control.NewAbandonRequest(targets))
}

// PlanAbandonment runs the checks of AbandonSets, and changes nothing.
func (c *Client) PlanAbandonment(ctx context.Context, clusterSecret string, targets control.AbandonmentTargets) (control.AbandonmentPlan, error) {
	return callLastResortRoute[control.AbandonmentPlan](ctx, c, clusterSecret, routePlanAbandon, targets, true)
}

// ResumeSets starts sets without the witnesses that they wait for, on the authority of the cluster secret.
func (c *Client) ResumeSets(ctx context.Context, clusterSecret string, request control.ResumeRequest) (control.ResumeResult, error) {
	return callLastResortRoute[control.ResumeResult](ctx, c, clusterSecret, routeResume, request, false)
}

// callLastResortRoute sends a command that needs the cluster secret.
func callLastResortRoute[Reply any](
	ctx context.Context, c *Client, clusterSecret, route string, request any, isDryRun bool,
) (Reply, error) {
	send := callRoute[Reply]
	if isDryRun {
		send = querySignedRoute[Reply]
	}
	reply, err := send(ctx, c, newSecretSigner(clusterSecret), route, request)
	if failure, isFailure := errors.AsType[*Error](err); isFailure && failure.Code == CodeAccessDenied && strings.HasSuffix(failure.Message, accessKeyAdvice) {
		failure.Message = "the endpoint runs the previous release, which does not take the cluster secret for this command; " +
			"restart it with this release, or send the command to an upgraded node"
	}
	return reply, err
}

func newSecretSigner(clusterSecret string) *auth.Signer {
	key := deriveBootstrapKey(clusterSecret)
	return auth.NewSigner(key.ID, key.Secret, signingRegion)
}

// ListFailures returns one page of the versions that the current or last run could not move.
func (c *Client) ListFailures(ctx context.Context, cursor FailureCursor) (FailurePage, error) {
	return queryRoute[FailurePage](ctx, c, routeFailures, cursor)
}

// ListScrubStatuses returns the scrub and repair status of every set.
func (c *Client) ListScrubStatuses(ctx context.Context) ([]ScrubStatus, error) {
	return queryRoute[[]ScrubStatus](ctx, c, routeScrub, struct{}{})
}

// InspectObject returns every version of a key, newest first, with the extents that hold them.
func (c *Client) InspectObject(ctx context.Context, bucket, key string) (objects.Inspection, error) {
	type extentName struct {
		set clustermap.SetID
		id  record.ExtentID
	}
	versions, extents, isListed := []objects.VersionReport{}, []objects.ExtentReport{}, map[extentName]bool{}
	for query := (inspectQuery{Bucket: bucket, Key: key}); ; {
		page, err := queryRoute[objects.Inspection](ctx, c, routeInspect, query)
		versions = append(versions, page.Versions...)
		for _, extent := range page.Extents {
			if name := (extentName{extent.Set, extent.ID}); !isListed[name] {
				extents, isListed[name] = append(extents, extent), true
			}
		}
		if query.After = page.Next; err != nil || page.Next == (record.Sequence{}) {
			page.Versions, page.Extents = versions, extents
			return page, err
		}
	}
}
