package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/settings"
)

// tierCheckTimeout allows the check's few requests a retry each, while an operator waits.
const tierCheckTimeout = 20 * time.Second

type operationQuery struct {
	ID string `json:"operation_id,omitempty"`
}

func (h *Handler) initCluster(ctx context.Context, request control.Request) (control.Operation, error) {
	request.Actor = request.Key.ID
	return h.config.Agent.ExecuteIdempotently(ctx, request)
}

func (h *Handler) createAdminKey(ctx context.Context, request control.Request) (control.Operation, error) {
	request.Actor = control.ClusterSecretActor
	return h.config.Agent.Execute(ctx, request)
}

func (h *Handler) executeCommand(
	ctx context.Context, actor string, request control.Request,
) (control.Operation, error) {
	request.Actor = actor
	// These would only be added to the history, or need the cluster secret.
	if request.Kind.IsImportCommand() || request.Kind == control.KindForcedRecovery ||
		request.Kind == control.KindAcceptLoss || request.Kind.IsAbandonment() || settings.IsInternalCommand(string(request.Kind)) {
		return control.Operation{}, fmt.Errorf("command %q has a route of its own", request.Kind)
	}
	err := control.ValidateOperationID(request.ID)
	if err != nil {
		return control.Operation{}, err
	}
	if request.Kind.ActsOnGateway() {
		return h.config.Agent.ExecuteOnGateway(ctx, request, func() error { return h.actOnCommand(ctx, request) },
			func(err error) bool { return ctx.Err() == nil && classifyError(err).Code == CodeRefused })
	}
	switch request.Kind {
	case control.KindTierAdd:
		request.Force, err = h.checkTier(ctx, request.Tier)
	case settings.AddProviderCommand:
		err = checkProvider(request)
	case control.KindPoolRemove, control.KindNodeEvict, control.KindNodeReplace:
		h.flushTraffic(ctx)
	}
	if err != nil {
		return control.Operation{}, err
	}
	return h.config.Agent.ExecuteIdempotently(ctx, request)
}

// flushTraffic precedes a command after which a node can no longer report what it has counted. It is usually for a node that is down.
func (h *Handler) flushTraffic(ctx context.Context) {
	const timeout = 2 * time.Second
	if meter := h.config.GetDataServices().Meter; meter != nil {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		meter.FlushCluster(ctx)
	}
}

func (h *Handler) actOnCommand(ctx context.Context, request control.Request) error {
	switch request.Kind {
	case control.KindScrubStart:
		return h.startScrub(ctx)
	case control.KindStagingDrain:
		return h.drainStaging(ctx)
	default:
		return h.releaseRetainedExtents(ctx, request.Name, request.Actor)
	}
}

func (h *Handler) resolveOperation(ctx context.Context, actor string, query operationQuery) (control.Operation, error) {
	operation, err := h.config.Agent.ResolveOperation(ctx, control.Request{ID: query.ID, Actor: actor})
	if errors.Is(err, settings.ErrFormatTooOld) { // The client then does as with a node that lacks the route.
		err = &Error{Code: CodeInvalidRequest, Message: "this route needs format version 6"}
	}
	return operation, err
}

func (h *Handler) getStatus(ctx context.Context, _ struct{}) (control.ClusterStatus, error) {
	return h.config.Agent.GetStatus(ctx)
}

func (h *Handler) listOperations(ctx context.Context, query operationQuery) ([]control.Operation, error) {
	return h.config.Agent.ListOperations(ctx, query.ID)
}

func (h *Handler) listKeys(ctx context.Context, _ struct{}) ([]KeyInfo, error) {
	infos := []KeyInfo{}
	for _, key := range h.config.Agent.GetSettings().ListKeys() {
		infos = append(infos, DescribeKey(key))
	}
	return infos, h.checkNoChangePending(ctx, control.KindKeyRevoke)
}

// checkNoChangePending fails if a list that was just read may show a change that some set lacks. kind is any command for its items.
// Without a control leader nobody can tell, and the list is still needed.
func (h *Handler) checkNoChangePending(ctx context.Context, kind control.OperationKind) error {
	if ctx.Value(quorumErrorKey{}) != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, control.PendingQueryTimeout)
	defer cancel()
	if err := h.config.Agent.ConfirmChanges(ctx, kind, ""); errors.Is(err, control.ErrChangePending) {
		return err
	}
	return nil
}
