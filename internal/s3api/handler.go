// Package s3api serves the S3 protocol over HTTP. It parses and authorizes each
// request, calls the object service or the control group, and encodes the result.
package s3api

import (
	"cmp"
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	cpuadmission "github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/socket"
	"github.com/poolstore/poolstore/internal/sts"
	"github.com/poolstore/poolstore/internal/usage"
	"github.com/poolstore/poolstore/internal/wait"
)

const defaultRegion = "us-east-1"

// Cluster reads and changes the cluster's settings. *control.Agent implements it.
type Cluster interface {
	GetSettings() *settings.Settings
	// Sync returns when GetSettings includes every change acknowledged before the call.
	Sync(ctx context.Context) error
	// ConfirmKey fails if keyID was revoked before the call, or if no quorum can tell within timeout.
	ConfirmKey(ctx context.Context, keyID string, timeout time.Duration) error
	// ConfirmBucketChanges fails unless every set has applied the bucket's settings that GetSettings had before the call.
	ConfirmBucketChanges(ctx context.Context, name string) error
	CreateBucket(ctx context.Context, bucket clustermap.Bucket) error
	UpdateBucket(ctx context.Context, name string, update func(*clustermap.Bucket) error) error
	DeleteBucket(ctx context.Context, name string, id clustermap.BucketID) error
}

// Config configures a Handler. Only Cluster and Objects are required.
type Config struct {
	Cluster Cluster
	Objects *objects.Service
	Quotas  *usage.Quotas // needed once a bucket has a quota
	Meter   *usage.Meter
	Region  string
	// TokenSecret is the same on all nodes, and no client knows it. It seals continuation tokens.
	TokenSecret string
	// Replicator is needed for Put and DeleteBucketReplication.
	Replicator Replicator
	// Domains are the host names under which BUCKET.DOMAIN addresses a bucket, in addition to localhost.
	Domains []string
	// TrustedProxies are the networks whose X-Forwarded-For and X-Forwarded-Proto headers policies see.
	TrustedProxies []netip.Prefix
	Limits         Limits
	// ObserveLatency receives the duration of every authenticated or authorized request.
	ObserveLatency func(latency time.Duration)
	AuditLog       *audit.Log
	Faults         *fault.Registry // may be nil
	Logger         *slog.Logger
	Registerer     prometheus.Registerer
	Now            func() time.Time
	// MayUsePreviousKey is that of control.Agent.
	MayUsePreviousKey func(ctx context.Context, arrivalTime time.Time, choice clustermap.EncryptionChoice, id record.KeyID) bool
	// MayMissEncryptionStart is that of control.Agent.
	MayMissEncryptionStart func() bool
	// StartWindow may be nil.
	StartWindow *cpuadmission.StartWindow
	// GetRecentPause is that of rpc.Transport.
	GetRecentPause func() (waitDuration, drainDuration time.Duration)
}

// Handler is the S3 endpoint of one node. It must not be placed behind an
// http.ServeMux, which redirects paths that are legal object keys.
type Handler struct {
	replicator        Replicator
	startWindow       *cpuadmission.StartWindow
	faults            *fault.Registry
	cluster           Cluster
	objects           *objects.Service
	quotas            *usage.Quotas
	meter             *usage.Meter
	region            string
	hostSuffixes      []string
	trustedProxies    []netip.Prefix
	logger            *slog.Logger
	auditLog          *audit.Log
	warningLimiter    *rate.Limiter // an outage fails thousands of requests a second
	now               func() time.Time
	mayUsePreviousKey func(context.Context, time.Time, clustermap.EncryptionChoice, record.KeyID) bool
	getRecentPause    func() (waitDuration, drainDuration time.Duration)
	verifier          *auth.Verifier
	routes            routeTable
	stsRoutes         map[string]*stsRoute
	providers         sts.Providers
	resumeKeyCipher   cipher.AEAD
	admission         *admission
	metrics           *metrics
	observeLatency    func(time.Duration)
	clockOffsets      sdkattempt.ClockOffsets
	lastRequestID     atomic.Uint64
	settingsFetch     settingsFetch
	confirmation      wait.SharedCall[struct{}]

	mayMissEncryptionStart func() bool
}

// NewHandler returns a Handler.
func NewHandler(config Config) *Handler {
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.MayUsePreviousKey == nil {
		config.MayUsePreviousKey = func(context.Context, time.Time, clustermap.EncryptionChoice, record.KeyID) bool { return false }
	}
	if config.MayMissEncryptionStart == nil {
		config.MayMissEncryptionStart = func() bool { return false }
	}
	if config.GetRecentPause == nil {
		config.GetRecentPause = func() (time.Duration, time.Duration) { return 0, 0 }
	}
	handler := &Handler{
		faults:            config.Faults,
		startWindow:       config.StartWindow,
		cluster:           config.Cluster,
		objects:           config.Objects,
		quotas:            config.Quotas,
		meter:             config.Meter,
		replicator:        config.Replicator,
		region:            cmp.Or(config.Region, defaultRegion),
		hostSuffixes:      buildHostSuffixes(config.Domains),
		trustedProxies:    config.TrustedProxies,
		logger:            cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		auditLog:          config.AuditLog,
		warningLimiter:    rate.NewLimiter(10, 100),
		now:               config.Now,
		mayUsePreviousKey: config.MayUsePreviousKey,
		getRecentPause:    config.GetRecentPause,
		verifier:          auth.NewVerifier(auth.Config{GetSettings: config.Cluster.GetSettings, Now: config.Now}),
		observeLatency:    config.ObserveLatency,
		routes:            newRouteTable(),
		stsRoutes:         newSTSRoutes(),
		admission:         newAdmission(config.Limits),
		resumeKeyCipher:   newResumeKeyCipher(config.TokenSecret),

		mayMissEncryptionStart: config.MayMissEncryptionStart,
	}
	handler.metrics = newMetrics(config.Registerer, handler.admission)
	// A random start keeps the IDs of different nodes apart; the top bit fixes their width.
	handler.lastRequestID.Store(1<<63 | rand.Uint64()>>2)
	return handler
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	startTime := time.Now()
	r := &request{Request: httpRequest, original: httpRequest, writer: writer, route: h.routes.unknown, startTime: h.now()}
	r.write.RequestID, r.write.ArrivalTime = h.lastRequestID.Add(1), startTime
	r.id = strconv.FormatUint(r.write.RequestID, 16)
	if r.isWrite() {
		r.write.Pause, _ = h.getRecentPause()
	}

	err := h.serveRequest(r)
	responseStarted := !r.canSendError()
	var errorCode string
	if err != nil {
		errorCode = h.reportError(r, err)
	}
	h.auditRequest(r, errorCode)
	latency := time.Since(startTime)
	h.metrics.observeRequest(r, latency)
	if r.bucket != nil { // Only an authorized request has one, so nobody else can add rows or raise a bill.
		h.meter.CountRequest(r.bucket.Name, r.identity.GetName(), r.receivedBytes, r.sentBytes)
	}
	if h.observeLatency != nil && (!r.identity.IsAnonymous() || r.access.settings != nil) {
		h.observeLatency(latency)
	}
	if err != nil && responseStarted {
		// Closing the connection is the only way left to tell the client that the body is incomplete.
		panic(http.ErrAbortHandler)
	}
}

func (h *Handler) serveRequest(r *request) error {
	if err := h.parseTarget(r); err != nil {
		return err
	}
	if err := refuseOtherAPI(r); err != nil {
		return err
	}
	if r.isSTS = isSTSRequest(r); !r.isSTS {
		r.route = h.routes.findRoute(r)
	}
	defer h.admission.releaseRequest(r)
	r.settings = h.cluster.GetSettings()
	if r.settings == nil {
		return errServiceUnavailable.withMessage("This node has not joined a cluster; run 'poolstore cluster init' or 'poolstore pool add'.")
	}
	if err := r.settings.CheckRootKey(); err != nil {
		return err
	}
	if r.isSTS {
		return translateSTSError(h.serveSTS(r))
	}
	if r.getHeader("Origin") != "" && r.Method != http.MethodOptions && r.bucketName != "" {
		if err := h.confirmCORSRules(r); err != nil {
			return err
		}
		setCORSHeaders(r, r.settings.GetBucket(r.bucketName), cmp.Or(r.getHeader("Access-Control-Request-Method"), r.Method), nil)
	}
	// A form has its credential and its object key in its body.
	if !r.route.action.isPublic && r.route.operation != operationPostObject {
		if err := h.authenticateRequest(r); err != nil {
			return err
		}
		if err := h.admitAndAuthorize(r); err != nil {
			return explainMinIOAdminPath(r, err)
		}
	}
	h.attachWrite(r)
	h.attachOrigin(r)
	h.admission.attachWaiter(r)
	// Copies, completions, restores and operations on buckets can take long on an idle cluster.
	socket.SetCountsAsBacklog(r.Context(), r.key != "" && r.route.method != methodCopy && r.route.method != http.MethodPost)
	err := h.serveRoute(r)
	h.delayRefusal(r, err)
	if errors.Is(err, catalog.ErrNoSuchBucket) && !r.settingsAreCurrent {
		return h.retryRecreatedBucket(r)
	}
	return err
}

// admitAndAuthorize gives an unsigned request no slot unless a policy allows it.
func (h *Handler) admitAndAuthorize(r *request) error {
	if r.identity.IsAnonymous() {
		if r.bucketName == "" || r.route == h.routes.unknown {
			return auth.ErrMissingCredentials
		}
		if err := h.authorizeAction(r); err != nil {
			return err
		}
	}
	if err := h.admitRequest(r); err != nil {
		return err
	}
	return h.authorizeRequest(r)
}

func (h *Handler) admitRequest(r *request) error {
	err := h.admission.admitRequest(r)
	if err == nil {
		err = h.startWindow.WaitForStart(r.Context(), cpuadmission.StartRequest)
	}
	if err != nil && r.getHeader("Expect") != "" && r.ContentLength != 0 {
		// net/http would keep the connection, waiting for a body that is never sent.
		_ = http.NewResponseController(r.writer).SetReadDeadline(time.Now())
	}
	return err
}

// retryRecreatedBucket handles a bucket ID that the sets no longer know: the name may have a new ID.
func (h *Handler) retryRecreatedBucket(r *request) (err error) {
	if err := h.syncSettings(r, syncTimeout); err != nil {
		return err
	}
	if err := h.authorizeAction(r); err != nil {
		return err
	}
	if r.bucket, err = h.findAuthorizedBucket(r, &r.access); err != nil {
		return err
	}
	if r.receivedBytes > 0 || r.status != 0 {
		return errServiceUnavailable.withMessage("The bucket was recreated during the request; retry it.")
	}
	return h.serveRoute(r)
}

func (h *Handler) authenticateRequest(r *request) error {
	err := h.retryUnknownKey(r, func() (err error) {
		r.identity, err = h.verifier.Authenticate(r.Request, r.query, r.hostBucket)
		return err
	})
	if errors.Is(err, auth.ErrMissingCredentials) {
		r.identity, err = auth.NewAnonymousIdentity(), nil
	}
	if err == nil && auth.HasQueryHeaders(r.query) {
		r.removePlaceholderChecksum()
		r.Request = new(*r.Request) // r.original keeps the headers that were received
		matchCount := len(r.Header["If-Match"])
		r.Header = auth.MergeQueryHeaders(r.Request, r.query)
		// Any value of the list may match, so an unsigned header could lift the signed condition.
		if matchCount > 0 && len(r.Header["If-Match"]) > matchCount {
			return errInvalidArgument.withMessage("The header if-match differs from the parameter of that name.")
		}
	}
	return err
}

// retryUnknownKey repeats authenticate with current settings, because another node may have just created the key.
func (h *Handler) retryUnknownKey(r *request, authenticate func() error) error {
	if err := authenticate(); !errors.Is(err, auth.ErrUnknownAccessKey) {
		return err
	}
	syncErr := h.syncSettings(r, syncTimeout)
	if syncErr != nil && h.syncWithAnyQuorum(r.Context()) != nil {
		return syncErr
	}
	err := authenticate()
	if errors.Is(err, auth.ErrUnknownAccessKey) { // A set can lack a new key, so only the control leader can confirm that.
		return cmp.Or(syncErr, err)
	}
	return err
}

// authorizeRequest checks the route's action and resolves the bucket.
func (h *Handler) authorizeRequest(r *request) (err error) {
	if r.route.consistency != checkedBySets {
		if r.route.consistency != currentIfAvailable {
			err = h.syncSettings(r, syncTimeout)
		} else {
			err = h.confirmSettings(r)
		}
		if err != nil {
			return err
		}
	}
	if err := h.authorizeAction(r); err != nil {
		return err
	}
	if err := r.checkArguments(); err != nil || r.bucketName == "" {
		return err
	}
	if r.route.operation != operationCreateBucket {
		r.bucket, err = h.findAuthorizedBucket(r, &r.access)
	}
	if err == nil && r.route.consistency == applied {
		ctx, cancel := context.WithTimeout(r.Context(), syncTimeout)
		defer cancel()
		if err := h.cluster.ConfirmBucketChanges(ctx, r.bucketName); err != nil {
			return fmt.Errorf("%w: confirm the bucket's settings: %w", errServiceUnavailable, err)
		}
	}
	return err
}

// findAuthorizedBucket returns the bucket of access, which has been decided.
func (h *Handler) findAuthorizedBucket(r *request, access *authorization) (*clustermap.Bucket, error) {
	r.settings = access.settings
	bucket, err := h.findBucket(r, access.bucketName)
	if err == nil {
		err = access.bindBucket(r.Context(), bucket)
	}
	if errors.Is(err, catalog.ErrNoSuchBucket) { // it has just been deleted
		return nil, errNoSuchBucket
	}
	return bucket, err
}

func (h *Handler) findBucket(r *request, name string) (*clustermap.Bucket, error) {
	if r.settings.GetBucket(name) == nil && !r.settingsAreCurrent {
		if err := h.syncSettings(r, syncTimeout); err != nil {
			return nil, err
		}
	}
	if bucket := r.settings.GetBucket(name); bucket != nil && name != clustermap.KeyListBucket {
		return bucket, nil
	}
	return nil, errNoSuchBucket
}

func (h *Handler) syncSettings(r *request, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	if err := h.cluster.Sync(ctx); err != nil {
		return fmt.Errorf("%w: read the cluster settings: %w", errServiceUnavailable, err)
	}
	r.settings, r.settingsAreCurrent = h.cluster.GetSettings(), true
	r.areSettingsConfirmed.Store(true)
	return nil
}

// confirmSettings also works while the control group is down: any set can confirm the key and the buckets.
func (h *Handler) confirmSettings(r *request) (err error) {
	if h.syncSettings(r, optionalSyncTimeout) != nil {
		err = h.cluster.ConfirmKey(r.Context(), r.identity.GetName(), syncTimeout)
		r.areSettingsConfirmed.Store(err == nil)
		r.settings = h.cluster.GetSettings()
	}
	return err
}

// syncWithAnyQuorum updates the node's settings from the control leader or any set. Unsigned
// requests cause it before their admission, so all requests of a node share one call at a time.
func (h *Handler) syncWithAnyQuorum(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, syncTimeout)
	defer cancel()
	_, err := h.confirmation.Do(ctx, func() (struct{}, error) {
		return struct{}{}, h.cluster.ConfirmKey(context.Background(), "", syncTimeout)
	})
	return err
}
