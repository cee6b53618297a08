package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/replication"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	routeSites              = "sites"
	routeSiteCheck          = "site-check"
	routeSiteSync           = "site-sync"
	routeReplicationStatus  = "replication-status"
	routeReplicationCompare = "replication-compare"
	routeReplicationRepair  = "replication-repair"
	routeReplicationPromote = "replication-promote"

	// maxListedDifferences bounds the result of a comparison. All are counted.
	maxListedDifferences = 1000
	backlogPollInterval  = 200 * time.Millisecond
	// stallTimeout cancels a promotion whose backlog does not shrink. It outlasts the longest retry delay and a failover.
	stallTimeout = time.Minute
	// cancelTimeout covers the failover of the client and of the site's.
	cancelTimeout = time.Minute
)

// SiteInfo describes a site without its secret.
type SiteInfo struct {
	Name       string   `json:"name"`
	ClusterID  string   `json:"cluster_id"`
	URLs       []string `json:"urls"`
	AccessKey  string   `json:"access_key"`
	MaxBacklog int64    `json:"max_backlog"`
	Buckets    []string `json:"buckets"` // those whose peer is there, in either role
}

type bucketQuery struct {
	Bucket string `json:"bucket"`
}

func (h *Handler) addReplicationRoutes() {
	getService := func() *replication.Service { return h.config.GetDataServices().Replication }
	h.routes[routeSites] = newQueryRoute(h.listSites)
	h.routes[routeSiteCheck] = newQueryRoute(func(ctx context.Context, site settings.Site) (string, error) {
		return getService().CheckSite(ctx, site)
	})
	h.routes[routeSiteSync] = newCommandRoute(func(ctx context.Context, _ string, request replication.SyncRequest) (replication.SyncResult, error) {
		return getService().SyncSettings(ctx, request)
	})
	h.routes[routeReplicationStatus] = newQueryRoute(func(ctx context.Context, query bucketQuery) (replication.Status, error) {
		return getService().GetStatus(ctx, query.Bucket)
	})
	h.routes[routeReplicationCompare] = newQueryRoute(func(ctx context.Context, request replication.CompareRequest) (replication.Comparison, error) {
		result, err := getService().Compare(ctx, request)
		if errors.Is(err, replication.ErrSiteUnavailable) || errors.Is(err, catalog.ErrUnavailable) {
			err = &Error{Code: CodeUnavailable, Message: err.Error()}
		}
		return result, err
	})
	h.routes[routeReplicationRepair] = newCommandRoute(func(ctx context.Context, _ string, query bucketQuery) (struct{}, error) {
		return struct{}{}, getService().Repair(ctx, query.Bucket)
	})
	h.routes[routeReplicationPromote] = newCommandRoute(func(ctx context.Context, _ string, request replication.PromotionRequest) (replication.Promotion, error) {
		return getService().Promote(ctx, request)
	})
}

func (h *Handler) listSites(ctx context.Context, _ struct{}) ([]SiteInfo, error) {
	infos, current := []SiteInfo{}, h.config.Agent.GetSettings()
	for name, site := range settings.Sites.List(current) {
		infos = append(infos, SiteInfo{name, site.ClusterID, site.URLs, site.AccessKey, site.MaxBacklog, append([]string{}, current.ListSiteBuckets(site)...)})
	}
	return infos, h.checkNoChangePending(ctx, settings.RemoveSiteCommand)
}

// ListSites returns the sites.
func (c *Client) ListSites(ctx context.Context) ([]SiteInfo, error) {
	return queryRoute[[]SiteInfo](ctx, c, routeSites, struct{}{})
}

// CheckSite returns the cluster ID of a site that the node can reach, and that accepts its key.
func (c *Client) CheckSite(ctx context.Context, site settings.Site) (string, error) {
	return queryRoute[string](ctx, c, routeSiteCheck, site)
}

// SyncSite copies keys, roles, OIDC providers and bucket settings to a site. After an error, it returns the changes so far.
func (c *Client) SyncSite(ctx context.Context, request replication.SyncRequest) ([]replication.SyncItem, error) {
	for items := []replication.SyncItem{}; ; {
		result, err := callRoute[replication.SyncResult](ctx, c, c.signer, routeSiteSync, request)
		if err != nil || !result.IsTruncated {
			return append(items, result.Items...), err
		}
		items = append(items, slices.DeleteFunc(result.Items, func(item replication.SyncItem) bool { return !item.IsChange() })...)
	}
}

// GetReplicationStatus describes a replicated bucket at both sites.
func (c *Client) GetReplicationStatus(ctx context.Context, bucket string) (replication.Status, error) {
	return queryRoute[replication.Status](ctx, c, routeReplicationStatus, bucketQuery{bucket})
}

// RepairReplication starts a scan at a primary.
func (c *Client) RepairReplication(ctx context.Context, bucket string) error {
	_, err := callRoute[struct{}](ctx, c, c.signer, routeReplicationRepair, bucketQuery{bucket})
	return err
}

// CompareSites compares all keys of a bucket at both sites. It calls observe with the sum so far after each range.
func (c *Client) CompareSites(ctx context.Context, bucket string, observe func(replication.Comparison)) (sum replication.Comparison, _ error) {
	sum.Differences = []replication.Difference{}
	var damage *replication.DamageCursor
	for isFirst := true; isFirst || sum.Next != ""; isFirst = false {
		part, err := queryRoute[replication.Comparison](ctx, c, routeReplicationCompare, replication.CompareRequest{Bucket: bucket, After: sum.Next})
		if err != nil {
			return sum, err
		}
		sum.KeyCount, sum.VersionCount, sum.Next = sum.KeyCount+part.KeyCount, sum.VersionCount+part.VersionCount, part.Next
		sum.PendingKeyCount, sum.DifferingKeyCount = sum.PendingKeyCount+part.PendingKeyCount, sum.DifferingKeyCount+part.DifferingKeyCount
		sum.Differences = append(sum.Differences, part.Differences[:min(len(part.Differences), maxListedDifferences-len(sum.Differences))]...)
		observe(sum)
		damage = part.NextDamage
	}
	for damage != nil {
		part, err := queryRoute[replication.Comparison](ctx, c, routeReplicationCompare, replication.CompareRequest{Bucket: bucket, Damage: damage})
		if damage = part.NextDamage; err != nil {
			return sum, err
		}
		for _, difference := range part.Differences {
			addDamagedVersion(&sum, difference)
		}
	}
	return sum, nil
}

// addDamagedVersion adds a difference that names one version, unless sum has it already.
func addDamagedVersion(sum *replication.Comparison, damaged replication.Difference) {
	index := slices.IndexFunc(sum.Differences, func(listed replication.Difference) bool { return listed.Key == damaged.Key })
	if index < 0 {
		sum.DifferingKeyCount, sum.VersionCount = sum.DifferingKeyCount+1, max(0, sum.VersionCount-1)
		if len(sum.Differences) < maxListedDifferences {
			sum.Differences = append(sum.Differences, damaged)
		}
	} else if listed := &sum.Differences[index]; len(listed.Changed) < replication.MaxNamedVersions &&
		!slices.Contains(slices.Concat(listed.OnlyAtPrimary, listed.OnlyAtReplica, listed.Changed), damaged.Changed[0]) {
		listed.Changed = append(listed.Changed, damaged.Changed[0])
	}
}

// PromotionOptions are the flags of `replication promote`.
type PromotionOptions struct {
	IsForced bool
	// ComparesLater replaces the comparison by a scan after the promotion, which makes the other site equal to this one.
	ComparesLater bool
}

// PromoteBucket makes the client's site the primary of bucket. Unless it is forced, it loses no version:
// it stops the writes at the other site, waits for the backlog, and compares the sites. If that fails, it resumes the writes.
func (c *Client) PromoteBucket(ctx context.Context, bucket string, options PromotionOptions, report func(progress string)) (replication.Promotion, error) {
	token := 1 + rand.Uint64N(math.MaxInt64)
	takeStep := func(ctx context.Context, step replication.PromotionStep) (replication.Promotion, error) {
		return callRoute[replication.Promotion](ctx, c, c.signer, routeReplicationPromote,
			replication.PromotionRequest{Bucket: bucket, Step: step, Token: token, ComparesLater: options.ComparesLater})
	}
	if options.IsForced {
		return takeStep(ctx, replication.StepForce)
	}
	result, err := takeStep(ctx, replication.StepBegin)
	if err != nil || result.IsPrimary {
		return result, err
	}
	report("Writes are stopped at the other site.")
	if err = c.waitForBacklog(ctx, bucket, report); err == nil && !options.ComparesLater {
		err = c.requireEqualSites(ctx, bucket, report)
	}
	if err == nil {
		if result, err = takeStep(ctx, replication.StepCommit); err == nil {
			return result, nil
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cancelTimeout)
	defer cancel()
	result, cancelErr := takeStep(ctx, replication.StepCancel)
	switch {
	case cancelErr != nil:
		return result, fmt.Errorf("%w; the bucket may take no writes at either site until you run the command again (%v)", err, cancelErr)
	case result.IsPrimary: // the commit had taken effect at the other site
		return result, nil
	}
	return result, fmt.Errorf("%w; the other site takes writes again", err)
}

func (c *Client) waitForBacklog(ctx context.Context, bucket string, report func(string)) error {
	for lowestCount, progressTime := int64(math.MaxInt64), time.Now(); ; {
		status, err := c.GetReplicationStatus(ctx, bucket)
		if err != nil {
			return err
		}
		backlog := &status.Backlog
		if status.SiteRole != "" && backlog.IsEmpty() {
			return nil
		}
		// A transfer without an error may be that of a large body.
		if count := backlog.ChangeCount + backlog.QueuedKeyCount; status.SiteRole != "" && len(backlog.UnknownSets) == 0 && (count < lowestCount || backlog.LastError == "") {
			if progressTime = time.Now(); count < lowestCount {
				lowestCount = count
				report(fmt.Sprintf("Waiting for %d changes.", count))
			}
		}
		if time.Since(progressTime) > stallTimeout {
			return fmt.Errorf("the backlog has not shrunk for %v: %s", stallTimeout, cmp.Or(backlog.LastError, "a site or one of its sets does not answer"))
		}
		if err := wait.Sleep(ctx, backlogPollInterval); err != nil {
			return err
		}
	}
}

func (c *Client) requireEqualSites(ctx context.Context, bucket string, report func(string)) error {
	compared, err := c.CompareSites(ctx, bucket, func(sum replication.Comparison) { report(fmt.Sprintf("Compared %d keys.", sum.KeyCount)) })
	if count := compared.DifferingKeyCount + compared.PendingKeyCount; err == nil && count > 0 {
		err = fmt.Errorf("%d keys differ; `poolstore replication compare %s` names them; `replication repair` at the primary makes this site "+
			"equal to that, and `replication promote --compare-later` does the reverse", count, bucket)
	}
	return err
}
