groups:
  - name: poolstore
    rules:
      - alert: PoolstoreSetUnavailable
        expr: max(poolstore_cluster_sets{state="unavailable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "An erasure set cannot serve its keys. `poolstore status` names it."
      - alert: PoolstoreDataUnrecoverable
        expr: max by (set) (poolstore_repair_extents{state="unrecoverable"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Set {{ $labels.set }} has extents that lost more shards than their parity."
      - alert: PoolstoreNoControlLeader
        expr: max(poolstore_control_leader) == 0 or absent(poolstore_control_leader)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The control group has no leader. Bucket and pool changes are refused."
      - alert: PoolstoreNodeDown
        expr: up{job="poolstore"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. Runs cannot start or stop until it returns or is evicted."
      - alert: PoolstoreDriveFailed
        expr: poolstore_drive_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Drive {{ $labels.drive }} of {{ $labels.instance }} has failed. Replace it."
      - alert: PoolstoreCriticalProblem
        expr: max by (kind) (poolstore_cluster_problems{severity="critical"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "`poolstore status` has the cause and the next step for {{ $labels.kind }}."
      - alert: PoolstoreProblem
        expr: max by (kind) (poolstore_cluster_problems{severity="warning",kind!~"tier_unavailable|node_down|drive_failed|drive_recovering|run_.*"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "`poolstore status` has the cause and the next step for {{ $labels.kind }}."
      - alert: PoolstoreTierUnavailable
        expr: max(poolstore_cluster_problems{kind="tier_unavailable"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A remote tier fails its probe, so its versions cannot be read. `poolstore status` names it."
      - alert: PoolstoreSetDegraded
        expr: max(poolstore_cluster_sets{state="degraded"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "An erasure set has less redundancy than it should. `poolstore status` says how many failures it can take."
      - alert: PoolstoreDriveRecovering
        expr: max(poolstore_cluster_drives{state="recovering"}) > 0
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "A drive is catching up or being rebuilt. Do not restart other nodes of its set."
      - alert: PoolstoreCertificateExpiring
        expr: max(poolstore_cluster_problems{kind="certificate_expiring"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A node's TLS certificate is about to expire. `poolstore status` names it."
      - alert: PoolstoreRepairBacklog
        expr: max by (set) (poolstore_repair_extents{state="pending"}) > 0
        for: 12h
        labels: {severity: warning}
        annotations:
          summary: "Set {{ $labels.set }} has had extents waiting for repair for 12 hours."
      - alert: PoolstorePoolNearlyFull
        expr: max by (pool) (poolstore_pool_available_bytes / (poolstore_pool_capacity_bytes > 0)) < 0.15
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.pool }} has less than 15% free. Add a pool or rebalance."
      - alert: PoolstoreRunStalled
        expr: max(poolstore_run_state{state="stalled"}) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A rebalance or decommission is stalled. `poolstore status` says what it waits for."
      - alert: PoolstoreRunFailed
        expr: max(poolstore_run_state{state="failed"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The last run failed. `poolstore migration failures` names the versions."
      - alert: PoolstoreServerErrors
        expr: sum(rate(poolstore_s3_requests_total{status=~"5..",status!="501"}[5m])) / sum(rate(poolstore_s3_requests_total[5m])) > 0.001
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "More than 0.1% of S3 requests fail with a server error."
      - alert: PoolstoreArchiveBehind
        expr: poolstore_set_recovery_point_age_seconds > 600 or poolstore_node_faults{kind=~"archive_behind|archive_suspended"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A set does not archive its catalog, so it would lose more if its SSDs failed. `poolstore status` names the cause."
      - alert: PoolstoreAuditLogDropsEntries
        expr: increase(poolstore_audit_dropped_entries_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The audit log of {{ $labels.instance }} drops entries. `poolstore status` names the cause."
      - alert: PoolstoreEventBacklogOld
        expr: max by (target) (poolstore_outbox_backlog_age_seconds{target!~".*/.*"}) > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Events for {{ $labels.target }} have waited for over 5 minutes. `poolstore target list` shows the last error."
      - alert: PoolstoreEventBacklogFull
        expr: max by (target) (poolstore_outbox_backlog_full) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A bucket refuses writes, because its backlog for {{ $labels.target }} is full. See `poolstore target list` or `poolstore replication status`."
      - alert: PoolstoreReplicationLag
        expr: max by (target) (poolstore_outbox_backlog_age_seconds{target=~"replication/.*"}) > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Changes in {{ $labels.target }} have waited for the other site for over 5 minutes. See `poolstore replication status`."
      - alert: PoolstoreReplicationCopiesFail
        expr: >-
          max by (target) (poolstore_outbox_backlog_age_seconds{target=~"resync/.*"}) > 300
          and sum by (target) (increase(poolstore_outbox_failed_requests_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Copies of existing versions in {{ $labels.target }} keep failing. `poolstore replication status` shows the last error."
      - alert: PoolstoreSlowCatalogDisk
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(poolstore_raft_log_write_seconds_bucket[5m]))) > 0.25
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Log writes on {{ $labels.instance }} take more than 250 ms at the 99th percentile."
