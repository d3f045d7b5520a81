# Prometheus rules, for a scrape job named anabranch. docs/operating.md says what to do for each.
groups:
  - name: anabranch
    rules:
      - alert: NodeNotUp
        expr: up{job="anabranch"} == 0 or anabranch_node_up == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is down or has not caught up"}
      - alert: ShardHasNoLeader
        expr: sum by (cluster, shard) (anabranch_replica_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.cluster }} shard {{ $labels.shard }} has no leader"}
      - alert: DiskFilling
        expr: disk_free_bytes{job="anabranch"} / disk_total_bytes < 0.2
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.node }} has under 20% of its disk free"}
      - alert: MirrorNearRetention
        expr: >-
          (max by (shard) (anabranch_log_newest_position) - max by (shard) (anabranch_mirror_position))
          / max by (shard) (anabranch_log_newest_position - anabranch_log_oldest_position + 1)
          * max by (shard) (anabranch_log_bytes / anabranch_log_retention_bytes) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The mirror of shard {{ $labels.shard }} is over half the log behind"}
      - alert: BranchLagging
        expr: max by (shard) (anabranch_branch_lag_seconds) > 30
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A branch lags on shard {{ $labels.shard }}"}
      - alert: BranchHasMisfits
        expr: sum(anabranch_branch_misfits > 0) > 0
        for: 1h
        labels: {severity: info}
        annotations: {summary: "Some production rows do not fit a branch"}
      - alert: BackupBehind
        expr: max(anabranch_backup_delay_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The backup has saved nothing for minutes"}
      - alert: BackupHasProblem
        expr: max(anabranch_backup_problem) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The backup has a problem; see backup status"}
      - alert: BackupHasGap
        expr: sum(increase(anabranch_backup_gaps_total[1h])) > 0
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "The backup has a gap, and is taking a new base"}
      - alert: SwapsAborting
        expr: sum(increase(anabranch_catalog_swap_attempts_total{outcome="abort"}[10m])) > 10
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "A swap keeps being aborted"}
      - alert: SwapBlockedWrites
        expr: anabranch_switch_block_seconds_max{cluster="production"} > 0.1
        for: 0m
        labels: {severity: warning}
        annotations: {summary: "A swap held a write on {{ $labels.node }} for over 100 ms"}
