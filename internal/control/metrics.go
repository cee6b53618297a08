package control

import (
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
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
	gauges, c := gaugeWriter(metrics), m.agent.voterHost.coordinator.Load()
	gauges.writeNode(m.agent)
	gauges.write("control_leader", "1 if this node leads the control group.", convertBool(c != nil))
	if c == nil {
		return
	}
	status := c.describeCluster(0)
	gauges.writeStates(&status)
	gauges.writeProblems(&status)
	for _, pool := range status.Pools {
		gauges.writePool(pool, status.Sets)
	}
	for _, set := range status.Sets {
		if age := set.RecoveryPointAgeSeconds; age != nil {
			gauges.write("set_recovery_point_age_seconds", "Age of the newest state that a restore of the set from its hard disks would reach.",
				float64(*age), "set", fmt.Sprint(set.ID), "pool", set.Pool)
		}
	}
	if status.Run != nil {
		gauges.writeRun(status.Run)
	}
}

type gaugeWriter chan<- prometheus.Metric

// write emits one series. labels holds names and values in turn.
func (w gaugeWriter) write(name, help string, value float64, labels ...string) {
	constant := prometheus.Labels{}
	for index := 0; index < len(labels); index += 2 {
		constant[labels[index]] = labels[index+1]
	}
	description := prometheus.NewDesc("poolstore_"+name, help, nil, constant)
	w <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value)
}

func (w gaugeWriter) writeNode(a *Agent) {
	held, build := a.view.Load().stateVersion, a.reporter.describeBuild()
	w.write("map_epoch", "Epoch of this node's cluster map.", float64(held.MapEpoch))
	w.write("settings_revision", "Revision of this node's settings.", float64(held.SettingsRevision))
	w.write("build_info", "1, with this node's release and the format versions that it supports.", 1,
		"version", build.Release, "format_versions", build.Formats.String())
	if active := a.GetMap(); active != nil {
		w.write("format_version", "Format version of this node's cluster map.", float64(active.GetFormatVersion()))
	}
	counts := map[fault.Kind]float64{"": 0} // so that the metric always exists
	for _, report := range a.config.Faults.ListReports() {
		counts[report.Kind]++
	}
	for kind, count := range counts {
		w.write("node_faults", "Current faults that this node has detected.", count, "kind", string(kind))
	}
}

func (w gaugeWriter) writeStates(status *clusterhealth.ClusterStatus) {
	writeCounts := func(name, help string, counts map[clusterhealth.Health]float64, states ...clusterhealth.Health) {
		for _, state := range states {
			w.write(name, help, counts[state], "state", string(state))
		}
	}
	nodes := countStates(status.Nodes, func(node clusterhealth.NodeStatus) clusterhealth.Health { return node.State })
	drives := countStates(status.Drives, func(drive clusterhealth.DriveStatus) clusterhealth.Health { return drive.State })
	sets := countStates(status.Sets, func(set clusterhealth.SetStatus) clusterhealth.Health { return set.State })
	writeCounts("cluster_nodes", "Nodes by state.", nodes, clusterhealth.HealthUp, clusterhealth.HealthDown, clusterhealth.HealthEvicted, clusterhealth.HealthRetired)
	writeCounts("cluster_drives", "Drives by state.", drives,
		clusterhealth.HealthUp, clusterhealth.HealthDown, clusterhealth.HealthFailed, clusterhealth.HealthRecovering, clusterhealth.HealthUnknown, clusterhealth.HealthSpare, clusterhealth.HealthEvicted, clusterhealth.HealthRetired)
	writeCounts("cluster_sets", "Erasure sets by state.", sets, clusterhealth.Healthy, clusterhealth.Degraded, clusterhealth.Unavailable)
}

func (w gaugeWriter) writeProblems(status *clusterhealth.ClusterStatus) {
	counts := map[[2]string]float64{{}: 0} // so that the metric always exists
	for _, problem := range status.ProblemDetails {
		counts[[2]string{string(problem.Kind), string(problem.Severity)}]++
	}
	for class, count := range counts {
		w.write("cluster_problems", "Problems that `poolstore status` shows.", count,
			"kind", class[0], "severity", class[1])
	}
	w.write("control_failures_tolerated", "Further failures that the control group can take.",
		float64(status.ControlFailuresTolerated))
}

func (w gaugeWriter) writePool(pool clusterhealth.PoolStatus, sets []clusterhealth.SetStatus) {
	write := func(name, help string, value int64) { w.write(name, help, float64(value), "pool", pool.Name) }
	w.write("pool_state", "1 for the pool's current state.", 1, "pool", pool.Name, "state", string(pool.State))
	var tolerated []int64
	for _, set := range sets {
		if set.Pool == pool.Name {
			tolerated = append(tolerated, int64(set.FailuresTolerated))
		}
	}
	if len(tolerated) > 0 {
		write("pool_failures_tolerated", "Further failures that the pool's weakest set can take.", slices.Min(tolerated))
	}
	if pool.AgeSeconds == nil {
		return // an unknown figure is absent, not zero
	}
	write("pool_figures_age_seconds", "Age of the pool's figures; 0 while its sets answer.", int64(*pool.AgeSeconds))
	write("pool_versions", "Versions stored in the pool.", pool.VersionCount)
	write("pool_used_bytes", "Bytes stored in the pool, without parity.", pool.UsedBytes)
	write("pool_available_bytes", "Free bytes of the pool, without parity.", pool.AvailableBytes)
	write("pool_capacity_bytes", "Capacity of the pool, without parity.", pool.CapacityBytes)
}

func (w gaugeWriter) writeRun(run *controlstate.RunStatus) {
	for _, state := range []controlstate.RunState{controlstate.RunRunning, controlstate.RunPaused, controlstate.RunStalled, controlstate.RunStopped, controlstate.RunCompleted, controlstate.RunFailed} {
		w.write("run_state", "1 for the state of the last run.", convertBool(run.State == state), "state", string(state))
	}
	w.write("run_sealed_versions", "Versions that the last run has to move.", float64(run.TotalVersions))
	w.write("run_moved_versions", "Versions that the last run has moved.", float64(run.MovedVersions))
	w.write("run_moved_bytes", "Bytes that the last run has moved.", float64(run.MovedBytes))
	w.write("run_failed_versions", "Versions that the last run left on their source.", float64(run.FailedVersions))
	w.write("run_waiting_versions", "Versions of the active run with no progress for 5 minutes.",
		float64(run.WaitingVersions))
	if run.ETASeconds != nil {
		w.write("run_eta_seconds", "Estimated time until the last run ends.", *run.ETASeconds)
	}
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}

func countStates[T any](items []T, getState func(T) clusterhealth.Health) map[clusterhealth.Health]float64 {
	counts := map[clusterhealth.Health]float64{}
	for _, item := range items {
		counts[getState(item)]++
	}
	return counts
}
