package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

const (
	localStorageClass = "STANDARD"
	// usageScrapeTimeout leaves most of Prometheus's default of 10 s to the other metrics.
	usageScrapeTimeout = 3 * time.Second
)

// UsageCounts counts versions. Bytes are the versions' sizes, without parity.
type UsageCounts struct {
	Versions int64 `json:"versions"` // delete markers included
	Markers  int64 `json:"markers"`
	Bytes    int64 `json:"bytes"`
}

// TierUsage is the usage of one storage class: STANDARD or a tier.
type TierUsage struct {
	Tier string `json:"tier"`
	UsageCounts
}

// BucketUsage is the usage of one bucket, in all and by storage class.
type BucketUsage struct {
	Bucket string `json:"bucket"`
	UsageCounts
	UploadBytes int64       `json:"upload_bytes"`          // parts of open uploads, not included in Bytes
	QuotaBytes  int64       `json:"quota_bytes,omitempty"` // limits Bytes plus UploadBytes
	Tiers       []TierUsage `json:"tiers"`
}

// Usage is the sum of the sets' counters.
type Usage struct {
	Buckets []BucketUsage `json:"buckets"`
	Tiers   []TierUsage   `json:"tiers"` // over those buckets
	// IsExact is false while versions are on sets that do not own them. A version can then be
	// counted twice, or after its deletion.
	IsExact bool `json:"exact"`
	// Traffic is nil unless the query asks for it.
	Traffic *TrafficUsage `json:"traffic,omitempty"`
}

// UsageQuery selects one bucket, or all if Bucket is empty.
type UsageQuery struct {
	Bucket string `json:"bucket"`
	// IncludesTraffic asks for the traffic of Month, which defaults to the present one.
	IncludesTraffic bool   `json:"traffic,omitempty"`
	Month           string `json:"month,omitempty"`
}

// TrafficUsage is the traffic of one month, by bucket and principal. It includes deleted buckets.
type TrafficUsage struct {
	control.TrafficReport
	// UnreportedNodes may have traffic of their last seconds that the rows lack.
	UnreportedNodes []string `json:"unreported_nodes,omitempty"`
	// Error says why there are no rows.
	Error string `json:"error,omitempty"`
}

// getTraffic reports a failure in its result, because the sets' counters are of use without the control group.
func (h *Handler) getTraffic(ctx context.Context, query UsageQuery) *TrafficUsage {
	traffic := &TrafficUsage{}
	err, _ := ctx.Value(quorumErrorKey{}).(error)
	if err == nil {
		traffic.UnreportedNodes = h.config.GetDataServices().Meter.FlushCluster(ctx)
		traffic.TrafficReport, err = h.config.Agent.GetTraffic(ctx, control.TrafficQuery{Month: query.Month, Bucket: query.Bucket})
	}
	if err != nil {
		traffic = &TrafficUsage{Error: err.Error()}
	}
	traffic.Rows = append([]clustermap.TrafficRow{}, traffic.Rows...)
	return traffic
}

func (c *UsageCounts) addCounts(counted catalog.TierUsage) {
	c.Versions += counted.Versions
	c.Markers += counted.Markers
	c.Bytes += counted.Bytes
}

// addTierUsage keeps STANDARD first and the tiers sorted by name.
func addTierUsage(tiers []TierUsage, counted catalog.TierUsage) []TierUsage {
	index, found := slices.BinarySearchFunc(tiers, counted.Tier, func(usage TierUsage, name string) int {
		if usage.Tier == localStorageClass {
			return cmp.Compare("", name)
		}
		return cmp.Compare(usage.Tier, name)
	})
	if !found {
		tiers = slices.Insert(tiers, index, TierUsage{Tier: cmp.Or(counted.Tier, localStorageClass)})
	}
	tiers[index].addCounts(counted)
	return tiers
}

// GetUsage returns the versions and bytes of each bucket and tier.
func (c *Client) GetUsage(ctx context.Context, query UsageQuery) (Usage, error) {
	usage, err := queryRoute[Usage](ctx, c, routeUsage, query)
	if refusal, isRefused := errors.AsType[*Error](err); isRefused && refusal.Code == CodeInvalidRequest && query.IncludesTraffic {
		return queryRoute[Usage](ctx, c, routeUsage, UsageQuery{Bucket: query.Bucket}) // The node runs the release of format version 4.
	}
	return usage, err
}

// GetUsage sums the counters of all sets. It fails if one does not answer, because a partial sum would be wrong.
func (h *Handler) GetUsage(ctx context.Context, query UsageQuery) (Usage, error) {
	buckets, sets := maps.Collect(h.config.Agent.GetSettings().ListBuckets()), h.config.Agent.GetMap().ListLiveSets()
	names := slices.Sorted(maps.Keys(buckets))
	if query.Bucket != "" {
		if buckets[query.Bucket] == nil {
			return Usage{}, fmt.Errorf("bucket %q does not exist", query.Bucket)
		}
		names = []string{query.Bucket}
	}
	reports := make([]catalog.SetUsageReport, len(sets))
	err := callEverySet(ctx, sets, func(ctx context.Context, index int, set clustermap.SetID) (err error) {
		reports[index], err = h.config.GetDataServices().Reports.ListBucketUsage(ctx, set)
		if err != nil {
			return fmt.Errorf("the usage is unknown, because set %d does not answer: %w", set, err)
		}
		return nil
	})
	if err != nil {
		return Usage{}, err
	}
	usage := Usage{Buckets: make([]BucketUsage, len(names)), Tiers: []TierUsage{}, IsExact: true}
	sums := map[clustermap.BucketID]*BucketUsage{}
	for index, name := range names {
		usage.Buckets[index], sums[buckets[name].ID] = BucketUsage{Bucket: name, QuotaBytes: buckets[name].Access.QuotaBytes,
			Tiers: []TierUsage{}}, &usage.Buckets[index]
	}
	for _, report := range reports {
		usage.addReport(report, sums)
	}
	if query.IncludesTraffic {
		usage.Traffic = h.getTraffic(ctx, query)
	}
	return usage, nil
}

func (u *Usage) addReport(report catalog.SetUsageReport, sums map[clustermap.BucketID]*BucketUsage) {
	u.IsExact = u.IsExact && !report.HasSources
	for _, stored := range report.Buckets {
		sum := sums[stored.Bucket]
		if sum == nil {
			continue
		}
		sum.UploadBytes += stored.UploadBytes
		for _, counted := range stored.Tiers {
			sum.addCounts(counted)
			sum.Tiers, u.Tiers = addTierUsage(sum.Tiers, counted), addTierUsage(u.Tiers, counted)
		}
	}
}

func (h *Handler) listBucketNames() map[clustermap.BucketID]string {
	names := map[clustermap.BucketID]string{}
	for name, bucket := range h.config.Agent.GetSettings().ListBuckets() {
		names[bucket.ID] = name
	}
	return names
}

// usageCollector exports the usage on the control leader, and nothing while it is unknown.
type usageCollector struct {
	handler                                  *Handler
	versions, bytes, uploadBytes, quotaBytes *prometheus.Desc
}

// NewUsageCollector returns the collector of the buckets' usage.
func (h *Handler) NewUsageCollector() prometheus.Collector {
	labels := []string{"bucket", "tier"}
	return usageCollector{
		handler: h,
		versions: prometheus.NewDesc("poolstore_bucket_versions", "Versions and markers, by storage class.", labels,
			nil),
		bytes: prometheus.NewDesc("poolstore_bucket_bytes", "Sizes of the versions, by storage class.", labels,
			nil),
		quotaBytes: prometheus.NewDesc("poolstore_bucket_quota_bytes", "The quota of a bucket that has one.", labels[:1], nil),
		uploadBytes: prometheus.NewDesc("poolstore_bucket_upload_bytes", "Sizes of open uploads' parts.", labels[:1],
			nil),
	}
}

// Describe implements prometheus.Collector.
func (c usageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- c.versions
	descriptions <- c.bytes
	descriptions <- c.uploadBytes
	descriptions <- c.quotaBytes
}

// Collect implements prometheus.Collector.
func (c usageCollector) Collect(metrics chan<- prometheus.Metric) {
	if !c.handler.config.Agent.IsLeader() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), usageScrapeTimeout)
	defer cancel()
	usage, _ := c.handler.GetUsage(ctx, UsageQuery{}) // empty after an error
	emitGauge := func(description *prometheus.Desc, value int64, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	for _, bucket := range usage.Buckets {
		emitGauge(c.uploadBytes, bucket.UploadBytes, bucket.Bucket)
		if bucket.QuotaBytes > 0 {
			emitGauge(c.quotaBytes, bucket.QuotaBytes, bucket.Bucket)
		}
		for _, tier := range bucket.Tiers {
			emitGauge(c.versions, tier.Versions, bucket.Bucket, tier.Tier)
			emitGauge(c.bytes, tier.Bytes, bucket.Bucket, tier.Tier)
		}
	}
}
