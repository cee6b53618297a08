package control

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/fault"
)

// metricsCollector computes its metrics at each scrape, from cached observations.
// Only the control leader exports those of the whole cluster.
type metricsCollector struct{ agent *Agent }

// Describe implements prometheus.Collector. It describes nothing, because the
// exported metrics depend on the node's role.
func (metricsCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (m metricsCollector) Collect(metrics chan<- prometheus.Metric) {
	emitGauge := func(name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("poolstore_"+name, help, nil, labels), prometheus.GaugeValue, value)
	}
	held := m.agent.view.Load().stamp
	emitGauge("map_epoch", "Epoch of this node's cluster map.", float64(held.MapEpoch), nil)
	emitGauge("settings_revision", "Revision of this node's settings.", float64(held.SettingsRevision), nil)
	build := m.agent.reporter.describeBuild()
	emitGauge("build_info", "1, with this node's release and the format versions that it supports.", 1,
		prometheus.Labels{"version": build.Release, "format_versions": build.Formats.String()})
	if active := m.agent.GetMap(); active != nil {
		emitGauge("format_version", "Format version of this node's cluster map.", float64(active.GetFormatVersion()), nil)
	}
	faultCounts := map[fault.Kind]float64{"": 0} // so that the metric always exists
	for _, report := range m.agent.config.Faults.ListReports() {
		faultCounts[report.Kind]++
	}
	for kind, count := range faultCounts {
		emitGauge("node_faults", "Current faults that this node has detected.", count, prometheus.Labels{"kind": string(kind)})
	}
	c := m.agent.voterHost.coordinator.Load()
	emitGauge("control_leader", "1 if this node leads the control group.", convertBool(c != nil), nil)
	if c == nil {
		return
	}
	status := c.describeCluster(0)
	emitHealthGauges(&status, emitGauge)
	emitStateCounts := func(name, help string, counts map[Health]float64, states ...Health) {
		for _, state := range states {
			emitGauge(name, help, counts[state], prometheus.Labels{"state": string(state)})
		}
	}
	emitStateCounts("cluster_nodes", "Nodes by state.", countStates(status.Nodes, func(node NodeStatus) Health { return node.State }),
		HealthUp, HealthDown, HealthEvicted, HealthRetired)
	emitStateCounts("cluster_drives", "Drives by state.", countStates(status.Drives, func(drive DriveStatus) Health { return drive.State }),
		HealthUp, HealthDown, HealthFailed, HealthRecovering, HealthUnknown, HealthSpare, HealthEvicted, HealthRetired)
	emitStateCounts("cluster_sets", "Erasure sets by state.", countStates(status.Sets, func(set SetStatus) Health { return set.State }),
		Healthy, Degraded, Unavailable)
	for _, pool := range status.Pools {
		labels := prometheus.Labels{"pool": pool.Name}
		emitGauge("pool_state", "1 for the pool's current state.", 1, prometheus.Labels{"pool": pool.Name, "state": string(pool.State)})
		if pool.AgeSeconds == nil {
			continue // an unknown figure is absent, not zero
		}
		emitGauge("pool_figures_age_seconds", "Age of the pool's figures; 0 while its sets answer.", *pool.AgeSeconds, labels)
		emitGauge("pool_versions", "Versions stored in the pool.", float64(pool.VersionCount), labels)
		emitGauge("pool_used_bytes", "Bytes stored in the pool, without parity.", float64(pool.UsedBytes), labels)
		emitGauge("pool_available_bytes", "Free bytes of the pool, without parity.", float64(pool.AvailableBytes), labels)
		emitGauge("pool_capacity_bytes", "Capacity of the pool, without parity.", float64(pool.CapacityBytes), labels)
	}
	if run := status.Run; run != nil {
		for _, state := range []RunState{RunRunning, RunStalled, RunStopped, RunCompleted, RunFailed} {
			emitGauge("run_state", "1 for the state of the last run.", convertBool(run.State == state), prometheus.Labels{"state": string(state)})
		}
		emitGauge("run_sealed_versions", "Versions that the last run has to move.", float64(run.TotalVersions), nil)
		emitGauge("run_moved_versions", "Versions that the last run has moved.", float64(run.MovedVersions), nil)
		emitGauge("run_moved_bytes", "Bytes that the last run has moved.", float64(run.MovedBytes), nil)
		emitGauge("run_failed_versions", "Versions that the last run left on their source.", float64(run.FailedVersions), nil)
		if run.ETASeconds != nil {
			emitGauge("run_eta_seconds", "Estimated time until the last run ends.", *run.ETASeconds, nil)
		}
	}
}

func emitHealthGauges(status *ClusterStatus, emitGauge func(name, help string, value float64, labels prometheus.Labels)) {
	type problemClass struct {
		kind     fault.Kind
		severity Severity
	}
	problemCounts := map[problemClass]float64{{}: 0} // so that the metric always exists
	for _, problem := range status.ProblemDetails {
		problemCounts[problemClass{problem.Kind, problem.Severity}]++
	}
	for class, count := range problemCounts {
		emitGauge("cluster_problems", "Problems that `poolstore status` shows.", count,
			prometheus.Labels{"kind": string(class.kind), "severity": string(class.severity)})
	}
	toleratedByPool := map[string]int{}
	for _, set := range status.Sets {
		if tolerated, exists := toleratedByPool[set.Pool]; !exists || set.FailuresTolerated < tolerated {
			toleratedByPool[set.Pool] = set.FailuresTolerated
		}
	}
	for pool, tolerated := range toleratedByPool {
		emitGauge("pool_failures_tolerated", "Further failures that the pool's weakest set can take.",
			float64(tolerated), prometheus.Labels{"pool": pool})
	}
	emitGauge("control_failures_tolerated", "Further failures that the control group can take.",
		float64(status.ControlFailuresTolerated), nil)
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func countStates[T any](items []T, getState func(T) Health) map[Health]float64 {
	counts := map[Health]float64{}
	for _, item := range items {
		counts[getState(item)]++
	}
	return counts
}
