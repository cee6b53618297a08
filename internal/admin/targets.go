package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	routeTargets = "targets"
	// backlogTimeout covers an election, and leaves the list usable while a set is down.
	backlogTimeout = 5 * time.Second
)

// TargetList describes the targets and their backlogs.
type TargetList struct {
	Targets []TargetInfo `json:"targets"`
	// UnknownSets have not answered, so their backlogs are missing.
	UnknownSets []clustermap.SetID `json:"unknown_sets"`
}

// TargetInfo describes a target without its token.
type TargetInfo struct {
	Name           string  `json:"name"`
	ARN            string  `json:"arn"`
	URL            string  `json:"url"` // empty for a removed target whose backlog remains
	HasToken       bool    `json:"has_token"`
	TimeoutSeconds float64 `json:"timeout_seconds"`
	BatchSize      int     `json:"batch_size"`
	Concurrency    int     `json:"concurrency"`
	MaxBacklog     int64   `json:"max_backlog"`
	BacklogInfo
	Buckets []BucketBacklog `json:"buckets"` // those with a backlog
}

// BacklogInfo sums the sets' backlogs.
type BacklogInfo struct {
	Count      int64   `json:"backlog"`
	AgeSeconds float64 `json:"backlog_age_seconds"`
	IsFull     bool    `json:"backlog_full"`
	LastError  string  `json:"last_error,omitempty"`
}

// BucketBacklog is one bucket's backlog for a target.
type BucketBacklog struct {
	Bucket string `json:"bucket"`
	BacklogInfo
}

func newBacklogInfo(sum catalog.Backlog) BacklogInfo {
	return BacklogInfo{Count: sum.Count, AgeSeconds: sum.Age.Seconds(), IsFull: sum.IsFull, LastError: sum.LastError}
}

func newBucketBacklog(bucketNames map[clustermap.BucketID]string, bucket clustermap.BucketID, sum catalog.Backlog) BucketBacklog {
	return BucketBacklog{cmp.Or(bucketNames[bucket], fmt.Sprintf("(deleted bucket %d)", bucket)), newBacklogInfo(sum)}
}

// QueueBacklog is one bucket's backlog for a target of events, or for its second site.
type QueueBacklog struct {
	Kind   record.Kind
	Target string
	BucketBacklog
}

// ListBacklogs returns the backlog of every queue that has one, the oldest first, and the sets that have not answered.
func (h *Handler) ListBacklogs(ctx context.Context) (backlogs []QueueBacklog, unknownSets []clustermap.SetID) {
	sums, unknownSets := h.sumBacklogs(ctx)
	bucketNames := h.listBucketNames()
	for queue, sum := range sums {
		backlogs = append(backlogs, QueueBacklog{queue.Kind, queue.Target, newBucketBacklog(bucketNames, queue.Bucket, sum)})
	}
	slices.SortFunc(backlogs, func(a, b QueueBacklog) int {
		return cmp.Or(cmp.Compare(b.AgeSeconds, a.AgeSeconds), cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Target, b.Target))
	})
	return backlogs, unknownSets
}

// ListTargets returns the targets and their backlogs.
func (c *Client) ListTargets(ctx context.Context) (TargetList, error) {
	return queryRoute[TargetList](ctx, c, routeTargets, struct{}{})
}

func (h *Handler) listTargets(ctx context.Context, _ struct{}) (TargetList, error) {
	sums, unknownSets := h.sumBacklogs(ctx)
	targets, bucketNames := maps.Collect(settings.Targets.List(h.config.Agent.GetSettings())), h.listBucketNames()
	for queue := range sums {
		if queue.Kind == record.KindEvent && targets[queue.Target] == nil {
			targets[queue.Target] = &settings.Target{}
		}
	}
	list := TargetList{Targets: []TargetInfo{}, UnknownSets: unknownSets}
	for _, name := range slices.Sorted(maps.Keys(targets)) {
		target := targets[name]
		info := TargetInfo{
			Name: name, ARN: clustermap.FormatTargetARN("us-east-1", name), URL: target.GetRedactedURL(), HasToken: target.Token != "",
			TimeoutSeconds: target.Timeout.Seconds(), BatchSize: target.BatchSize, Concurrency: target.Concurrency,
			MaxBacklog: target.MaxBacklog, Buckets: []BucketBacklog{},
		}
		var total catalog.Backlog
		for queue, sum := range sums {
			if queue.Kind == record.KindEvent && queue.Target == name {
				total.Add(sum)
				info.Buckets = append(info.Buckets, newBucketBacklog(bucketNames, queue.Bucket, sum))
			}
		}
		slices.SortFunc(info.Buckets, func(a, b BucketBacklog) int { return cmp.Compare(a.Bucket, b.Bucket) })
		info.BacklogInfo = newBacklogInfo(total)
		list.Targets = append(list.Targets, info)
	}
	return list, h.checkNoChangePending(ctx, settings.RemoveTargetCommand)
}

// sumBacklogs returns each queue's backlog over all sets that answer.
func (h *Handler) sumBacklogs(ctx context.Context) (sums map[catalog.OutboxQueue]catalog.Backlog, unknownSets []clustermap.SetID) {
	sums, unknownSets = map[catalog.OutboxQueue]catalog.Backlog{}, []clustermap.SetID{}
	clusterMap := h.config.Agent.GetMap()
	if clusterMap.GetFormatVersion() < clustermap.FormatVersion5 {
		return sums, unknownSets
	}
	sets := clusterMap.ListLiveSets()
	reports, hasAnswered := make([][]catalog.Backlog, len(sets)), make([]bool, len(sets))
	_ = callEverySet(ctx, sets, func(ctx context.Context, index int, set clustermap.SetID) error {
		ctx, cancel := context.WithTimeout(ctx, backlogTimeout)
		defer cancel()
		var err error
		reports[index], err = h.config.GetDataServices().Reports.ListBacklogs(ctx, set)
		hasAnswered[index] = err == nil
		return nil
	})
	for index, report := range reports {
		if !hasAnswered[index] {
			unknownSets = append(unknownSets, sets[index])
		}
		for _, backlog := range report {
			sum := sums[backlog.OutboxQueue]
			sum.Add(backlog)
			sums[backlog.OutboxQueue] = sum
		}
	}
	return sums, unknownSets
}
