package admin

import (
	"context"
	"errors"
	"time"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	routeRestoreSet         = "restore-set"
	routeRestoreStatus      = "restore-status"
	routeSetLosses          = "set-losses"
	routeBodilessVersions   = "bodiless-versions"
	routeSelectLostVersions = "select-lost-versions"

	restorePollInterval = 500 * time.Millisecond
)

func (h *Handler) addRestoreRoutes() {
	getService := func() *archive.Service { return h.config.GetDataServices().Archive }
	h.routes[routeRestoreSet] = newSecretRoute(func(ctx context.Context, request archive.RestoreRequest) (archive.RestoreStatus, error) {
		return getService().RestoreSet(ctx, request)
	})
	status := newQueryRoute(func(ctx context.Context, query archive.RestoreQuery) (archive.RestoreStatus, error) {
		return getService().GetRestoreStatus(ctx, query)
	})
	status.needsSecret = true
	h.routes[routeRestoreStatus] = status
	h.routes[routeSetLosses] = newQueryRoute(func(ctx context.Context, query archive.LossQuery) (archive.LossPage, error) {
		return getService().ListLosses(ctx, query)
	})
	h.routes[routeBodilessVersions] = newQueryRoute(func(ctx context.Context, cursor archive.BodilessCursor) (archive.BodilessPage, error) {
		return getService().ListBodilessVersions(ctx, cursor)
	})
	h.routes[routeSelectLostVersions] = newQueryRoute(func(ctx context.Context, candidates []archive.Candidate) ([]archive.LostVersion, error) {
		return getService().SelectLostVersions(ctx, candidates)
	})
}

// RestoreSet starts to rebuild a set's catalog from its hard disks, on the authority of the cluster secret.
// It changes nothing if a restore is running.
func (c *Client) RestoreSet(ctx context.Context, clusterSecret string, request archive.RestoreRequest) (archive.RestoreStatus, error) {
	return callLastResortRoute[archive.RestoreStatus](ctx, c, clusterSecret, routeRestoreSet, request, request.IsDryRun)
}

// FollowRestore polls the restore that has returned status until it has ended, and starts it again after a crash.
// observe gets each result, with the error of a poll that has failed.
func (c *Client) FollowRestore(
	ctx context.Context, clusterSecret string, request archive.RestoreRequest, status archive.RestoreStatus, observe func(archive.RestoreStatus, error),
) (archive.RestoreStatus, error) {
	query := archive.RestoreQuery{Set: request.Set, Node: status.Node}
	for !status.HasEnded() {
		if err := wait.Sleep(ctx, restorePollInterval); err != nil {
			return status, err
		}
		next, err := callLastResortRoute[archive.RestoreStatus](ctx, c, clusterSecret, routeRestoreStatus, query, true)
		if err == nil && next.State == archive.RestoreReady {
			if next, err = c.RestoreSet(ctx, clusterSecret, request); err == nil {
				query.Node = next.Node
			}
		}
		if failure, isFailure := errors.AsType[*Error](err); isFailure && failure.Code == CodeAccessDenied {
			return status, err
		} else if err == nil {
			status = next
		}
		observe(status, err)
	}
	return status, nil
}

// ListSetLosses returns one page of what the restores of a set have lost.
func (c *Client) ListSetLosses(ctx context.Context, query archive.LossQuery) (archive.LossPage, error) {
	return queryRoute[archive.LossPage](ctx, c, routeSetLosses, query)
}

// ListBodilessVersions returns one page of the versions that have a record and no body.
func (c *Client) ListBodilessVersions(ctx context.Context, cursor archive.BodilessCursor) (archive.BodilessPage, error) {
	return queryRoute[archive.BodilessPage](ctx, c, routeBodilessVersions, cursor)
}

// SelectLostVersions returns those of at most archive.MaxCandidates versions that the cluster lacks, or has without a body.
func (c *Client) SelectLostVersions(ctx context.Context, candidates []archive.Candidate) ([]archive.LostVersion, error) {
	return queryRoute[[]archive.LostVersion](ctx, c, routeSelectLostVersions, candidates)
}
