// Package console serves the web console: a read-only page of the cluster, and an object browser.
// Its assets are embedded, have no build step and load nothing from elsewhere.
//
// Any access key can sign in. The page of the cluster needs auth.Monitor. The object browser has no
// authorization of its own, and no access to objects: it presigns requests with the session's key, and
// the browser sends them to the S3 API, which decides and logs them as it does any client's.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/audit"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/settings"
)

// PathPrefix is the console's URL path.
const PathPrefix = "/_poolstore/console/"

//go:embed assets
var embedded embed.FS

// Config supplies the console's data. GetSettings returns nil before the node has
// joined; the other functions are not called until then.
type Config struct {
	GetSettings func() *settings.Settings
	// These are those of control.Agent.
	GetMap          func() *clustermap.Map
	Sync            func(context.Context) error
	ConfirmKey      func(ctx context.Context, keyID string, timeout time.Duration) error
	FetchUnknownKey func(ctx context.Context, keyID string) error
	ConfirmChanges  func(ctx context.Context, kind control.OperationKind, subject string) error
	GetStatus       func(context.Context) (control.ClusterStatus, error)
	ListRuns        func(context.Context, control.RunQuery) ([]control.RunStatus, error)
	ListFailures    func(context.Context, admin.FailureCursor) (admin.FailurePage, error)
	GetUsage        func(context.Context, admin.UsageQuery) (admin.Usage, error)
	// GetScrubStatuses and ListBacklogs are those of admin.Handler.
	GetScrubStatuses func(context.Context, []clustermap.SetID) []admin.ScrubStatus
	ListBacklogs     func(context.Context) (backlogs []admin.QueueBacklog, unknownSets []clustermap.SetID)
	// EndSession executes settings.EndSession.
	EndSession func(ctx context.Context, keyID, sessionID string) error
	// SampleLatency describes the cluster's S3 requests since its previous call.
	SampleLatency func(context.Context) (requestCount int64, p99 time.Duration)
	AuditLog      *audit.Log // may be nil
	Now           func() time.Time
}

type console struct {
	Config
	timeline timeline
	// logoutSlot lets one sign-out proceed at a time, so that concurrent ones cannot pass maxLogoutsPerKey.
	logoutSlot *semaphore.Weighted
}

// newRoutes returns the handlers by their patterns.
func (c *console) newRoutes() map[string]http.HandlerFunc {
	assets, err := fs.Sub(embedded, "assets")
	if err != nil {
		panic(err) // the directory is embedded
	}
	return map[string]http.HandlerFunc{
		"GET " + PathPrefix:                    http.StripPrefix(PathPrefix, http.FileServerFS(assets)).ServeHTTP,
		"POST " + PathPrefix + "api/session":   c.serveLogin,
		"GET " + PathPrefix + "api/session":    c.serveSession,
		"DELETE " + PathPrefix + "api/session": c.serveLogout,
		"GET " + PathPrefix + "api/state":      c.serveState,
		"GET " + PathPrefix + "api/presign":    c.servePresign,
	}
}

// ListRoutes returns the pattern of each route.
func ListRoutes() []string { return slices.Collect(maps.Keys(new(console).newRoutes())) }

// NewHandler returns the handler of every path under PathPrefix.
func NewHandler(config Config) http.Handler {
	c, mux := &console{Config: config, logoutSlot: semaphore.NewWeighted(1)}, http.NewServeMux()
	for pattern, handler := range c.newRoutes() {
		mux.Handle(pattern, handler)
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", "default-src 'self'; require-trusted-types-for 'script'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		mux.ServeHTTP(writer, request)
	})
}

func writeJSON(writer http.ResponseWriter, value any) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(value) // the browser has gone
}
