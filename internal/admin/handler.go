package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	// keyRefreshTimeout bounds the fetch of the newest keys before authentication.
	keyRefreshTimeout = 3 * time.Second
	// electionTimeout is how long the confirmation of a key waits while a majority of the control voters answers.
	electionTimeout = 10 * time.Second
)

// Config configures a Handler. The functions are called only after the node has joined.
type Config struct {
	Agent         *control.Agent
	ClusterSecret string
	// GetDataServices returns the node's data path, for the routes that read it.
	GetDataServices func() DataServices
	AuditLog        *audit.Log       // may be nil
	Now             func() time.Time // may be nil
	Logger          *slog.Logger     // may be nil
}

// routeHandler serves an authenticated request.
type routeHandler struct {
	decode  func(body []byte) (arguments any, err error)
	serve   func(ctx context.Context, accessKeyID string, arguments any) (any, error)
	isQuery bool // it changes nothing
	// needsSecret means that the request is signed with the key derived from the cluster secret.
	needsSecret bool
}

// Handler serves the admin API. It works before the node has joined a cluster.
type Handler struct {
	config                      Config
	verifier, bootstrapVerifier *auth.Verifier
	routes                      map[string]routeHandler
}

// NewHandler returns the handler of every path under PathPrefix.
func NewHandler(config Config) *Handler {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	bootstrap := &settings.Settings{}
	if config.ClusterSecret != "" {
		change := bootstrap.BeginChange(clustermap.NewestFormatVersion)
		change.PutKey(*deriveBootstrapKey(config.ClusterSecret))
		bootstrap = change.Settings
	}
	h := &Handler{
		config:   config,
		verifier: auth.NewVerifier(auth.Config{GetSettings: config.Agent.GetSettings, Now: config.Now}),
		bootstrapVerifier: auth.NewVerifier(auth.Config{GetSettings: func() *settings.Settings {
			return bootstrap
		}, Now: config.Now}),
	}
	h.routes = map[string]routeHandler{
		routeInit:            newBootstrapRoute(control.KindClusterInit, h.initCluster),
		routeCreateKey:       newBootstrapRoute(control.KindKeyCreate, h.createAdminKey),
		routeExecute:         newCommandRoute(h.executeCommand),
		routeRecover:         newSecretRoute(config.Agent.ForceRecovery),
		routePlanAbandon:     newSecretRoute(config.Agent.PlanAbandonment),
		routeAcceptLoss:      newCommandRoute(h.acceptLoss),
		routeAbandon:         newSecretRoute(config.Agent.AbandonSets),
		routeAbandonRootKey:  newSecretRoute(config.Agent.AbandonRootKeys),
		routeResume:          newSecretRoute(config.Agent.ResumeSets),
		routePlan:            newQueryRoute(config.Agent.PlanRun),
		routePlanPool:        newQueryRoute(config.Agent.PlanPool),
		routeRuns:            newQueryRoute(config.Agent.ListRuns),
		routeOperations:      newQueryRoute(h.listOperations),
		routeOperationStatus: newCommandRoute(h.resolveOperation),
		routeStatus:          newQueryRoute(h.getStatus),
		routeKeys:            newQueryRoute(h.listKeys),
		routeRoles:           newQueryRoute(h.listRoles),
		routeProviders:       newQueryRoute(h.listProviders),
		routeTiers:           newQueryRoute(h.listTiers),
		routeTargets:         newQueryRoute(h.listTargets),
		routeCheckNodes:      newQueryRoute(h.checkNodes),
		routeFailures:        newQueryRoute(h.ListFailures),
		routeDrainProgress:   newQueryRoute(h.pollDrains),
		routeScrub:           newQueryRoute(h.listScrubStatuses),
		routeUsage:           newQueryRoute(h.GetUsage),
		routeLostVersions:    newQueryRoute(h.listLostVersions),
		routeEncryption:      newQueryRoute(h.getEncryptionStatus),
		routeInspect:         newQueryRoute(h.inspectObject),
	}
	h.addImportRoutes()
	h.addRestoreRoutes()
	h.addReplicationRoutes()
	return h
}

// ListRoutes returns the path of each route.
func ListRoutes() (paths []string) {
	for name := range NewHandler(Config{}).routes {
		paths = append(paths, versionedPrefix+name)
	}
	return paths
}

func newCommandRoute[Request, Reply any](serve func(context.Context, string, Request) (Reply, error)) routeHandler {
	return routeHandler{
		decode: func(body []byte) (any, error) {
			var request Request
			if err := codec.DecodeJSON(bytes.TrimSpace(body), &request); err != nil && len(body) > 0 {
				return nil, &Error{Code: CodeInvalidRequest, Message: "invalid JSON body: " + err.Error()}
			}
			return request, nil
		},
		serve: func(ctx context.Context, actor string, arguments any) (any, error) {
			return serve(ctx, actor, arguments.(Request))
		},
	}
}

// newSecretRoute returns the route of a command that needs the cluster secret, and no quorum to confirm it.
func newSecretRoute[Request, Reply any](serve func(context.Context, Request) (Reply, error)) routeHandler {
	route := newCommandRoute(func(ctx context.Context, _ string, request Request) (Reply, error) {
		return serve(ctx, request)
	})
	route.needsSecret = true
	return route
}

// newBootstrapRoute returns the route of a command that creates an unscoped admin key, whatever its body says.
func newBootstrapRoute(
	kind control.OperationKind, serve func(context.Context, control.Request) (control.Operation, error),
) routeHandler {
	route := newSecretRoute(serve)
	decode := route.decode
	route.decode = func(body []byte) (any, error) {
		arguments, err := decode(body)
		request, _ := arguments.(control.Request)
		return control.Request{ID: request.ID, Kind: kind, Pool: request.Pool, Key: clustermap.AccessKey{
			ID: request.Key.ID, Secret: request.Key.Secret, Permission: clustermap.PermissionAdmin}}, err
	}
	return route
}

func newQueryRoute[Request, Reply any](serve func(context.Context, Request) (Reply, error)) routeHandler {
	route := newCommandRoute(func(ctx context.Context, _ string, request Request) (Reply, error) {
		return serve(ctx, request)
	})
	route.isQuery = true
	return route
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	reply, err := h.serveRequest(request)
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Cache-Control", "no-store")
	if err != nil {
		failure := classifyError(err)
		writer.WriteHeader(failure.Code.getHTTPStatus())
		reply = failure
	}
	if err := json.NewEncoder(writer).Encode(reply); err != nil {
		h.config.Logger.Debug("cannot write an admin response", "path", request.URL.Path, "error", err)
	}
}

func (h *Handler) serveRequest(request *http.Request) (reply any, err error) {
	name := strings.TrimPrefix(request.URL.Path, versionedPrefix)
	var key *clustermap.AccessKey
	var arguments any
	defer func() { h.auditRequest(request, name, key, arguments, reply, err) }()
	var quorumErr error
	if name != routeInit && request.Header.Get("Authorization") != "" {
		if quorumErr = h.refreshKeys(request.Context()); errors.Is(quorumErr, control.ErrNotJoined) {
			return nil, quorumErr
		}
	}
	key, body, err := h.authenticateRequest(request, name)
	if err != nil {
		return nil, err
	}
	route := h.routes[name]
	if route.serve == nil || request.Method != http.MethodPost {
		return nil, &Error{Code: CodeInvalidRequest,
			Message: fmt.Sprintf("%s %q is not a route of version 1 of the admin API", request.Method,
				request.URL.Path)}
	}
	if arguments, err = route.decode(body); err != nil {
		return nil, err
	}
	if quorumErr != nil && needsControlLeader(name) {
		return nil, h.config.Agent.AppendWaitingSets(request.Context(), quorumErr) // instead of waiting for an election that cannot succeed
	}
	// The body may have arrived long after the headers. The cluster secret cannot be revoked.
	if !route.needsSecret {
		timeout := electionTimeout
		if quorumErr != nil {
			timeout = keyRefreshTimeout
		}
		if err := h.config.Agent.ConfirmKey(request.Context(), key.ID, timeout); err != nil {
			return nil, h.config.Agent.AppendWaitingSets(request.Context(), err)
		}
	}
	ctx := context.WithValue(control.WithActor(request.Context(), key.ID), quorumErrorKey{}, quorumErr)
	return route.serve(ctx, key.ID, arguments)
}

// quorumErrorKey is the context key of the error, or nil, with which a request has found that the control group has no quorum.
type quorumErrorKey struct{}

func needsControlLeader(route string) bool {
	return slices.Contains([]string{routeCreateKey, routeExecute, routePlan, routeRuns, routeOperations, routeStatus,
		routeOperationStatus, routeCheckNodes, routePlanPool, routeEncryption}, route)
}

// refreshKeys tries to fetch the newest keys. It fails only with control.ErrNotJoined,
// or with control.ErrUnavailable if the node reaches no quorum of the control group.
func (h *Handler) refreshKeys(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, keyRefreshTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return h.config.Agent.WaitForQuorumLoss(ctx) })
	group.Go(func() error {
		defer cancel()
		if err := h.config.Agent.Sync(ctx); errors.Is(err, control.ErrNotJoined) {
			return err
		}
		return nil
	})
	return group.Wait()
}

// authenticateRequest also returns the key of a correctly signed request that lacks the permission.
func (h *Handler) authenticateRequest(request *http.Request, route string) (*clustermap.AccessKey, []byte, error) {
	verifier, advice := h.verifier, accessKeyAdvice
	if h.routes[route].needsSecret {
		verifier, advice = h.bootstrapVerifier, "this command needs the cluster secret; check that it is the one that the servers use"
	}
	if !h.routes[route].needsSecret {
		if err := h.config.Agent.FetchUnknownKey(request.Context(), auth.ParseClaimedKeyID(request)); err != nil {
			return nil, nil, err
		}
	}
	key, body, err := verifier.ReadSignedRequest(request, maxRequestBytes)
	if err == nil {
		err, advice = auth.AuthorizeKey(verifier.GetSettings(), key, auth.Administer), "use an admin key that is not limited to "+
			"buckets or prefixes"
	}
	if errors.Is(err, encryption.ErrRootKeyMissing) {
		return nil, nil, &Error{Code: CodeUnavailable, Message: err.Error()}
	} else if err != nil {
		return key, nil, &Error{Code: CodeAccessDenied, Message: fmt.Sprintf("%v; %s", err, advice)}
	}
	return key, body, nil
}

func classifyError(err error) *Error {
	failure := &Error{Code: CodeRefused, Message: err.Error()}
	switch {
	case errors.As(err, &failure):
	case errors.Is(err, control.ErrKeyRevoked):
		failure.Code = CodeAccessDenied
	case errors.Is(err, control.ErrOutcomeUnknown):
		failure.Code = CodeOutcomeUnknown
	case errors.Is(err, control.ErrUnavailable) || errors.Is(err, control.ErrChangePending):
		failure.Code = CodeUnavailable
	case errors.Is(err, control.ErrNotJoined):
		failure.Code = CodeNotJoined
	}
	return failure
}

func (c ErrorCode) getHTTPStatus() int {
	switch c {
	case CodeAccessDenied:
		return http.StatusForbidden
	case CodeInvalidRequest:
		return http.StatusBadRequest
	case CodeRefused:
		return http.StatusConflict
	}
	return http.StatusServiceUnavailable
}
