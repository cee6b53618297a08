// Package console serves the read-only web console. Its assets are embedded, have
// no build step and load nothing from elsewhere.
package console

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/http"
	"strconv"
	"time"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

// PathPrefix is the console's URL path.
const PathPrefix = "/_poolstore/console/"

const (
	stateTimeout     = 8 * time.Second
	maxShownRuns     = 10
	maxShownFailures = 100
)

//go:embed assets
var embedded embed.FS

// Config supplies the console's data. GetSettings returns nil before the node has
// joined; the other functions are not called until then.
type Config struct {
	GetSettings  func() *clustermap.Settings
	GetStatus    func(context.Context) (control.ClusterStatus, error)
	ListRuns     func(context.Context, control.RunQuery) ([]control.RunStatus, error)
	ListFailures func(context.Context, admin.FailureCursor) (admin.FailurePage, error)
	// SampleLatency describes the cluster's S3 requests since its previous call.
	SampleLatency func(context.Context) (requestCount int64, p99 time.Duration)
	Now           func() time.Time
}

type console struct {
	Config
	timeline timeline
}

// state is everything that the page shows.
type state struct {
	control.ClusterStatus
	Runs         []control.RunStatus `json:"runs"`
	Samples      []sample            `json:"samples"`
	Failures     []admin.Failure     `json:"failures"`
	FailuresNote string              `json:"failures_note"`
}

// NewHandler returns the handler of every path under PathPrefix.
func NewHandler(config Config) http.Handler {
	c := &console{Config: config}
	assets, err := fs.Sub(embedded, "assets")
	if err != nil {
		panic(err) // the directory is embedded
	}
	mux := http.NewServeMux()
	mux.Handle("GET "+PathPrefix, http.StripPrefix(PathPrefix, http.FileServerFS(assets)))
	mux.HandleFunc("POST "+PathPrefix+"api/session", c.serveLogin)
	mux.HandleFunc("GET "+PathPrefix+"api/state", c.serveState)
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

func (c *console) serveState(writer http.ResponseWriter, request *http.Request) {
	if !c.hasSession(request) {
		http.Error(writer, "The session has ended. Sign in again.", http.StatusUnauthorized)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), stateTimeout)
	defer cancel()
	current, err := c.collectState(ctx)
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writeJSON(writer, current)
}

func (c *console) collectState(ctx context.Context) (current state, err error) {
	if current.ClusterStatus, err = c.GetStatus(ctx); err != nil {
		return current, err
	}
	if current.Runs, err = c.ListRuns(ctx, control.RunQuery{Limit: maxShownRuns}); err != nil {
		return current, err
	}
	current.Samples = c.updateTimeline(ctx, current.Run)
	if current.Run == nil || current.Run.FailedVersions == 0 {
		return current, nil
	}
	page, err := c.ListFailures(ctx, admin.FailureCursor{})
	current.Failures = page.Failures[:min(len(page.Failures), maxShownFailures)]
	if err != nil {
		current.FailuresNote = err.Error()
	} else if len(page.Failures) > maxShownFailures || page.Next != nil {
		current.FailuresNote = "These are the first " + strconv.Itoa(len(current.Failures)) + ". `poolstore migration failures` lists all."
	}
	return current, nil
}
