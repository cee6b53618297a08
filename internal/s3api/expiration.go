package s3api

import (
	"context"
	"net/url"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/record"
)

// settingsFetch is shared by the requests that have found the node's settings to be older than a set's.
type settingsFetch struct {
	calls          singleflight.Group // by revision
	failedRevision atomic.Uint64      // is still fetched, but no request waits for it again
}

// waitForRevision returns when cluster has revision, or cannot get it.
func (f *settingsFetch) waitForRevision(ctx context.Context, cluster Cluster, revision uint64) {
	done := f.calls.DoChan(strconv.FormatUint(revision, 10), func() (any, error) {
		_ = cluster.ConfirmKey(context.Background(), "", syncTimeout) // the revision shows the result
		if cluster.GetSettings().Revision < revision {
			f.failedRevision.Store(revision)
		}
		return nil, nil
	})
	if f.failedRevision.Load() != revision {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// getCurrentLifecycle returns the bucket's rules after the request's key operation has succeeded, or nil if they are unknown.
func (h *Handler) getCurrentLifecycle(r *request) []clustermap.LifecycleRule {
	revision := h.objects.GetReportedSettingsRevision()
	if h.cluster.GetSettings().Revision < revision {
		h.settingsFetch.waitForRevision(r.Context(), h.cluster, revision)
	}
	settings := h.cluster.GetSettings()
	if bucket := settings.GetBucket(r.bucketName); settings.Revision >= revision && bucket != nil && bucket.ID == r.bucket.ID {
		return bucket.Lifecycle
	}
	return nil
}

func (r *request) setExpirationHeader(rules []clustermap.LifecycleRule, current *record.Record) {
	if expiry, ruleID, expires := lifecycle.PredictExpiration(rules, current); expires {
		r.setHeader("X-Amz-Expiration", `expiry-date="`+formatHTTPTime(expiry)+`", rule-id="`+url.PathEscape(ruleID)+`"`)
	}
}
