package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	// stateTimeout is below the page's own timeout, so that the operator sees the server's reason.
	stateTimeout = 8 * time.Second
	// detailTimeout keeps a set that does not answer from delaying the status that explains it.
	detailTimeout = 2 * time.Second
	// The first page of runs and failures. The page can ask for all runs; the CLI lists all failures.
	recentRunCount   = 10
	maxShownFailures = 100
)

// state is everything that the page shows. Package display has formatted its figures.
type state struct {
	ClusterID      string            `json:"cluster_id"`
	Health         control.Health    `json:"health"`
	Summary        string            `json:"summary"`
	AgeSeconds     float64           `json:"age_seconds"`
	Problems       []control.Problem `json:"problems"`
	WaitingServers string            `json:"waiting_servers"`
	Run            *runState         `json:"run"`
	Samples        []sample          `json:"samples"`
	Pools          display.Table     `json:"pools"`
	Sets           notedTable        `json:"sets"`
	Rebuilds       display.Table     `json:"rebuilds"`
	Backlogs       *notedTable       `json:"backlogs"`
	NodeGroups     []nodeGroup       `json:"node_groups"`
	Drives         display.Table     `json:"drives"`
	Usage          notedTable        `json:"usage"`
	Failures       *notedTable       `json:"failures"`
	History        history           `json:"history"`
}

type notedTable struct {
	display.Table
	Note string `json:"note"`
}

type runState struct {
	ID         clustermap.RunID    `json:"id"`
	Title      string              `json:"title"`
	State      control.RunState    `json:"state"`
	Message    string              `json:"message"`
	Progress   float64             `json:"progress"`
	Percent    string              `json:"percent"`
	Statistics []display.Statistic `json:"figures"`
}

type history struct {
	display.Table
	RunIDs      []clustermap.RunID `json:"run_ids"` // of the rows
	ReportedRun clustermap.RunID   `json:"reported_run"`
	HasOlder    bool               `json:"has_older"`
	Report      *display.RunReport `json:"report"`
	ReportNote  string             `json:"report_note"` // why Report is nil although a run was selected
}

// nodeGroup is the nodes of one pool.
type nodeGroup struct {
	Pool  string      `json:"pool"`
	Nodes []nodeState `json:"nodes"`
}

type nodeState struct {
	Name     string         `json:"name"`
	Endpoint string         `json:"endpoint"`
	State    control.Health `json:"state"`
	Problem  string         `json:"problem,omitempty"`
}

// serveState takes the query parameters run, which selects the report, runs=all and buckets=size.
func (c *console) serveState(writer http.ResponseWriter, request *http.Request) {
	_, key := c.requireSession(writer, request)
	if key == nil {
		return
	}
	if !c.isAllowed(key, auth.Monitor) {
		c.auditRequest(request, "console:State", key.ID, "AccessDenied")
		http.Error(writer, "The cluster's state needs a key with at least the metrics permission that is not limited to buckets or prefixes.",
			http.StatusForbidden)
		return
	}
	ctx, cancel := context.WithTimeout(request.Context(), stateTimeout)
	defer cancel()
	status, err := c.GetStatus(ctx)
	if err == nil {
		err = c.Sync(ctx)
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if _, key = c.requireSession(writer, request); key == nil { // the node may have missed its end
		return
	}
	// A viewer may lack the right to list objects.
	current, showsObjectKeys := describeStatus(status), c.isAllowed(key, auth.Administer)
	var readers sync.WaitGroup
	readers.Go(func() { current.Samples = c.updateTimeline(ctx, status.Run) })
	readers.Go(func() { current.Usage = c.readUsage(ctx, request.URL.Query().Get("buckets") == "size") })
	readers.Go(func() { current.Failures = c.readFailures(ctx, status.Run, showsObjectKeys) })
	readers.Go(func() { current.Sets, current.Rebuilds = c.readSets(ctx, status) })
	readers.Go(func() { current.Backlogs = c.readBacklogs(ctx) })
	current.History, err = c.readHistory(ctx, request.FormValue("run"), request.FormValue("runs") == "all", showsObjectKeys)
	readers.Wait()
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	if !showsObjectKeys {
		current.redactQuotedText()
	}
	writeJSON(writer, current)
}

// quotedText matches the output of %q, with which every error names an object. An error may have been cut within it.
var quotedText = regexp.MustCompile(`(?s)"(\\.?|[^"\\])*("|$)`)

// redactQuotedText removes the names of objects from each text of s that can include an error.
func (s *state) redactQuotedText() {
	redact := func(text *string) { *text = quotedText.ReplaceAllString(*text, `"…"`) }
	s.Problems = slices.Clone(s.Problems) // The status may be shared.
	for index := range s.Problems {
		redact(&s.Problems[index].Cause)
	}
	for _, group := range s.NodeGroups {
		for index := range group.Nodes {
			redact(&group.Nodes[index].Problem)
		}
	}
	if s.Run != nil {
		redact(&s.Run.Message)
	}
	rows := slices.Concat(s.Pools.Rows, s.Sets.Rows, s.Drives.Rows, s.History.Rows)
	if s.Backlogs != nil {
		rows = append(rows, s.Backlogs.Rows...)
	}
	if s.History.Report != nil {
		rows = append(rows, s.History.Report.Verdict)
	}
	for _, row := range rows {
		for index := range row {
			redact(&row[index])
		}
	}
}

func describeStatus(status control.ClusterStatus) state {
	current := state{
		ClusterID: status.ClusterID, Health: status.Health, Summary: display.DescribeCluster(status),
		AgeSeconds: status.AgeSeconds, Problems: status.ProblemDetails,
		WaitingServers: display.DescribeWaitingServers(status),
		Pools:          display.TabulatePools(status), Drives: display.TabulateDrives(status.Drives),
	}
	if run := status.Run; run != nil {
		current.Run = &runState{
			ID: run.RunID, Title: display.FormatRunTitle(*run), State: run.State, Message: run.Message,
			Progress: run.Progress, Percent: display.FormatProgress(run.Progress), Statistics: display.ListRunStatistics(*run),
		}
	}
	for _, pool := range status.Pools {
		group := nodeGroup{Pool: pool.Name, Nodes: []nodeState{}}
		for _, node := range status.Nodes {
			if node.Pool != pool.Name {
				continue
			}
			for _, report := range node.Faults {
				if node.Problem == "" && !report.IsAdvice {
					node.Problem = report.Cause
				}
			}
			group.Nodes = append(group.Nodes, nodeState{node.Name, node.Endpoint, node.State, node.Problem})
		}
		current.NodeGroups = append(current.NodeGroups, group)
	}
	return current
}

func (c *console) readUsage(ctx context.Context, isSortedBySize bool) (shown notedTable) {
	ctx, cancel := context.WithTimeout(ctx, detailTimeout)
	defer cancel()
	usage, err := c.GetUsage(ctx, admin.UsageQuery{})
	if isSortedBySize {
		slices.SortStableFunc(usage.Buckets, func(a, b admin.BucketUsage) int { return cmp.Compare(b.Bytes, a.Bytes) })
	}
	shown.Table, shown.Note = display.TabulateUsage(usage)
	if err != nil {
		shown.Note = err.Error()
	}
	return shown
}

// readSets asks only the sets that have a recovering drive for their progress.
func (c *console) readSets(ctx context.Context, status control.ClusterStatus) (sets notedTable, rebuilds display.Table) {
	ctx, cancel := context.WithTimeout(ctx, detailTimeout)
	defer cancel()
	var recovering []clustermap.SetID
	for _, drive := range status.Drives {
		if drive.State == control.HealthRecovering && !slices.Contains(recovering, drive.Set) {
			recovering = append(recovering, drive.Set)
		}
	}
	sets.Table, sets.Note = display.TabulateSets(status.Sets)
	return sets, display.TabulateRebuilds(status.Drives, c.GetScrubStatuses(ctx, recovering))
}

// readBacklogs returns nil if the cluster has neither a backlog nor a destination that could have one.
func (c *console) readBacklogs(ctx context.Context) *notedTable {
	ctx, cancel := context.WithTimeout(ctx, detailTimeout)
	defer cancel()
	backlogs, unknownSets := c.ListBacklogs(ctx)
	if current := c.GetSettings(); len(backlogs)+settings.Targets.Count(current)+settings.Sites.Count(current) == 0 {
		return nil
	}
	table, note := display.TabulateBacklogs(backlogs, unknownSets)
	return &notedTable{table, note}
}

func (c *console) readFailures(ctx context.Context, run *control.RunStatus, showsObjectKeys bool) *notedTable {
	if run == nil || run.FailedVersions+run.WaitingVersions == 0 {
		return nil
	}
	if !showsObjectKeys {
		return &notedTable{display.TabulateFailures(nil), "Their list names objects, so it needs an admin key."}
	}
	ctx, cancel := context.WithTimeout(ctx, detailTimeout)
	defer cancel()
	page, err := c.ListFailures(ctx, admin.FailureCursor{})
	failures := page.Failures[:min(len(page.Failures), maxShownFailures)]
	shown := &notedTable{display.TabulateFailures(failures), display.FailureAdvice}
	if err != nil {
		shown.Note += " The list is incomplete: " + err.Error()
	} else if len(page.Failures) > len(failures) || page.Next != nil {
		shown.Note += fmt.Sprintf(" These are the first %d; `poolstore migration failures` lists all.", len(failures))
	}
	return shown
}

// readHistory reports the run with the ID selection, or the last run if selection is empty.
func (c *console) readHistory(ctx context.Context, selection string, isWhole, showsObjectKeys bool) (history, error) {
	query := control.RunQuery{Limit: recentRunCount + 1}
	if isWhole {
		query.Limit = 0
	}
	runs, err := c.ListRuns(ctx, query)
	shown := history{HasOlder: !isWhole && len(runs) > recentRunCount}
	if shown.HasOlder {
		runs = runs[:recentRunCount]
	}
	shown.Table = display.TabulateRuns(runs)
	for _, run := range runs {
		shown.RunIDs = append(shown.RunIDs, run.RunID)
	}
	if err == nil && selection != "" { // only the first result of a query includes its earlier runs
		runs = nil
		if id, parseErr := strconv.ParseUint(selection, 10, 32); parseErr == nil && id != 0 {
			runs, err = c.ListRuns(ctx, control.RunQuery{ID: clustermap.RunID(id)})
		}
		if len(runs) == 0 {
			shown.ReportNote = fmt.Sprintf("The history has no run %.32q.", selection)
		}
	}
	if len(runs) > 0 {
		if !showsObjectKeys {
			runs[0].LostBodies.Versions = nil
		}
		shown.ReportedRun, shown.Report = runs[0].RunID, new(display.DescribeRunReport(runs[0]))
	}
	return shown, err
}
