package node

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/console"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/queuewait"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/s3api"
	"github.com/poolstore/poolstore/internal/throttle"
)

// The paths that a node serves besides S3. No bucket name starts with an underscore.
const (
	managementPrefix = "/_poolstore"
	LivenessPath     = managementPrefix + "/health/live"
	ReadinessPath    = managementPrefix + "/health/ready"
	ServingPath      = managementPrefix + "/health/serving"
	RecoveredPath    = managementPrefix + "/health/recovered"
	TargetsPath      = managementPrefix + "/targets"
	MetricsPath      = managementPrefix + "/metrics"
	ProfilePath      = managementPrefix + "/debug/pprof/"
)

// ServeHTTP does not pass S3 requests through a ServeMux, which would rewrite keys such as "a//b".
func (n *Node) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	services := n.services.Load()
	// A load balancer sends such a node no new connections, but a client would keep its own until the node is switched off.
	if n.transport.IsEvicted() || services != nil && !n.agent.GetMap().IsMember(n.agent.GetNodeID()) {
		writer.Header().Set("Connection", "close")
	}
	switch {
	case isConsoleAtBucketHost(request, services):
		http.Error(writer, "This host name addresses a bucket, whose pages could read the console's session. "+
			"Open the console at a host name that takes path-style requests.", http.StatusForbidden)
	case isManagementPath(request) && !isS3Request(request, services):
		n.management.ServeHTTP(writer, request)
	case isBrowserAtRoot(request, services):
		http.Redirect(writer, request, console.PathPrefix, http.StatusTemporaryRedirect)
	case n.transport.IsEvicted():
		writeUnavailable(writer, "this node was evicted or removed from the cluster; use the endpoint of another node")
	case services != nil:
		services.s3.ServeHTTP(writer, request)
	default:
		writeUnavailable(writer, control.ErrNotJoined.Error())
	}
}

func writeUnavailable(writer http.ResponseWriter, message string) {
	writer.Header().Set("Content-Type", "application/xml")
	writer.WriteHeader(http.StatusServiceUnavailable)
	_, _ = fmt.Fprintf(writer, "<Error><Code>ServiceUnavailable</Code><Message>%s</Message></Error>\n", message)
}

// isBrowserAtRoot recognizes a person who has typed a node's address. S3 would refuse the request, because it is unsigned.
func isBrowserAtRoot(request *http.Request, services *Services) bool {
	return request.URL.Path == "/" && request.URL.RawQuery == "" && request.Method == http.MethodGet &&
		request.Header.Get("Authorization") == "" && strings.Contains(request.Header.Get("Accept"), "text/html") &&
		(services == nil || !services.s3.IsBucketHost(request.Host))
}

func isConsoleAtBucketHost(request *http.Request, services *Services) bool {
	return strings.HasPrefix(request.URL.Path, console.PathPrefix) && services != nil &&
		services.s3.IsBucketHost(request.Host) && !isS3Request(request, services)
}

func isManagementPath(request *http.Request) bool {
	return strings.HasPrefix(request.URL.Path, managementPrefix+"/") ||
		strings.HasPrefix(request.URL.Path, minioProbePrefix) && request.Method != http.MethodOptions
}

// isS3Request recognizes a request for an object whose path is also a management path.
func isS3Request(request *http.Request, services *Services) bool {
	// The admin API is signed like S3, and a CORS preflight not at all.
	if strings.HasPrefix(request.URL.Path, admin.PathPrefix) || request.Method == http.MethodOptions {
		return services != nil && services.s3.IsBucketHost(request.Host)
	}
	const scope = "/s3/aws4_request"
	authorization, query := request.Header.Get("Authorization"), request.URL.Query()
	return strings.Contains(authorization, scope) || strings.HasSuffix(query.Get("X-Amz-Credential"), scope) ||
		strings.HasPrefix(authorization, "AWS ") || query.Has("AWSAccessKeyId")
}

func (n *Node) newManagementHandler() http.Handler {
	adminHandler := admin.NewHandler(admin.Config{
		Agent: n.agent, ClusterSecret: n.config.Secret, GetDataServices: n.getDataServices, Now: n.config.Now, Logger: n.config.Logger,
		AuditLog: n.auditLog,
	})
	n.config.Registry.MustRegister(adminHandler.NewUsageCollector(), queuewait.Collector{})
	sampler := throttle.NewSampler(throttle.Config{Transport: n.transport, View: n.agent})
	mux := http.NewServeMux()
	mux.Handle(admin.PathPrefix, adminHandler)
	mux.HandleFunc(replication.PathPrefix, n.serveSite)
	mux.Handle(console.PathPrefix, console.NewHandler(console.Config{
		Sync: n.agent.Sync, ConfirmKey: n.agent.ConfirmKey, FetchUnknownKey: n.agent.FetchUnknownKey,
		ConfirmChanges: n.agent.ConfirmChanges, GetMap: n.agent.GetMap,
		GetSettings: n.agent.GetSettings, GetStatus: n.agent.GetStatus, ListRuns: n.agent.ListRuns,
		ListFailures: adminHandler.ListFailures, GetUsage: adminHandler.GetUsage, EndSession: n.agent.EndSession,
		GetScrubStatuses: adminHandler.GetScrubStatuses, ListBacklogs: adminHandler.ListBacklogs,
		SampleLatency: sampler.TakeSample, AuditLog: n.auditLog, Now: n.config.Now,
	}))
	for path, handler := range n.newMonitoringRoutes() {
		mux.Handle("GET "+path, handler)
	}
	return mux
}

// newMonitoringRoutes returns the handlers by their paths.
func (n *Node) newMonitoringRoutes() map[string]http.HandlerFunc {
	profiles := http.NewServeMux()
	profiles.HandleFunc("/debug/pprof/", pprof.Index)
	profiles.HandleFunc("/debug/pprof/profile", pprof.Profile)
	profiles.HandleFunc("/debug/pprof/trace", pprof.Trace)
	probe := &clusterProbe{node: n}
	return map[string]http.HandlerFunc{
		LivenessPath:                      serveLiveness,
		ReadinessPath:                     n.serveReadiness,
		ServingPath:                       n.serveReadiness,
		RecoveredPath:                     n.serveReadiness,
		minioProbePrefix + "live":         serveLiveness,
		minioProbePrefix + "ready":        n.serveReadiness,
		minioProbePrefix + "cluster":      probe.ServeHTTP,
		minioProbePrefix + "cluster/read": probe.ServeHTTP,
		MetricsPath:                       n.requirePermission(auth.Monitor, promhttp.HandlerFor(n.config.Registry, promhttp.HandlerOpts{})),
		TargetsPath:                       n.requirePermission(auth.Monitor, http.HandlerFunc(n.serveTargets)),
		ProfilePath:                       n.requirePermission(auth.Administer, http.StripPrefix(managementPrefix, profiles)),
	}
}

// ListRoutes names every route that n serves over HTTP. test/access needs a row for each.
func (n *Node) ListRoutes() []string {
	routes := slices.Concat(s3api.ListRoutes(), admin.ListRoutes(), replication.ListRoutes(), console.ListRoutes())
	for path := range n.newMonitoringRoutes() {
		routes = append(routes, "GET "+path)
	}
	return routes
}

// serveSite serves a request of another site.
func (n *Node) serveSite(writer http.ResponseWriter, request *http.Request) {
	if services := n.services.Load(); services != nil {
		services.Replication.ServeHTTP(writer, request)
	} else {
		http.Error(writer, control.ErrNotJoined.Error(), http.StatusServiceUnavailable)
	}
}

func serveLiveness(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, "live\n")
}

// requirePermission checks an access key sent with HTTP basic authentication, which
// Prometheus and `go tool pprof` support. The key must not be scoped.
func (n *Node) requirePermission(action auth.Action, handler http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		id, secret, hasCredential := request.BasicAuth()
		fetchErr := n.agent.FetchUnknownKey(request.Context(), id)
		settings := n.agent.GetSettings()
		key, err := auth.VerifySecret(settings, id, secret, n.config.Now())
		if err = cmp.Or(fetchErr, err); err == nil {
			err = n.agent.ConfirmKey(request.Context(), id, control.KeyConfirmationTimeout)
		}
		switch {
		case errors.Is(err, control.ErrUnavailable) || errors.Is(err, control.ErrNotJoined) || errors.Is(err, encryption.ErrRootKeyMissing):
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		case err != nil:
			writer.Header().Set("WWW-Authenticate", `Basic realm="poolstore"`)
			http.Error(writer, "send an access key and its secret with HTTP basic authentication", http.StatusUnauthorized)
		case auth.AuthorizeKey(n.agent.GetSettings(), key, action) != nil:
			http.Error(writer, "access key lacks the required cluster-wide permission", http.StatusForbidden)
		default:
			handler.ServeHTTP(writer, request)
			return
		}
		if hasCredential {
			entry := audit.NewRequestEntry(request, "monitoring:"+strings.TrimPrefix(request.URL.Path, managementPrefix+"/"))
			entry.AccessKey, entry.Result = auth.RedactKeyID(settings, id), "AccessDenied"
			n.auditLog.WriteEntry(entry)
		}
	}
}
