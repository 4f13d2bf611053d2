# Alert rules for slotkv nodes that Prometheus scrapes under the job name "slotkv".
groups:
  - name: slotkv-availability
    rules:
      - alert: SlotkvNodeDown
        expr: up{job="slotkv"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is unreachable. Restart or replace it."
      - alert: SlotkvNodeNotReady
        expr: slotkv_ready == 0 and slotkv_configured == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not serving. Its /readyz gives the reason."
      - alert: SlotkvShardWithoutPrimary
        # The ranges keep a shard listed after all its nodes have stopped. A shard that gave up its
        # slots before it was removed is not listed.
        expr: |
          count by (shard) (
            last_over_time(slotkv_node_info[1h])
            and on (instance) last_over_time(slotkv_slots{state="stable"}[1h]) > 0
          )
          unless count by (shard) (slotkv_node_info and on (instance) slotkv_primary == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has no primary. Run slotkv cluster status."
      - alert: SlotkvShardDegraded
        expr: slotkv_serving_replicas < 2 and slotkv_primary == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The shard of {{ $labels.instance }} stops if one more node fails."
      - alert: SlotkvFrequentElections
        expr: |
          sum by (shard) (
            increase(slotkv_elections_won_total[15m])
            * on (instance) group_left (shard) slotkv_node_info
          ) > 4
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps changing its primary. The logs give the causes."
      - alert: SlotkvReplicaLagging
        expr: slotkv_replica_lag_entries > 5000
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.replica }} is {{ $value }} log entries behind."
      - alert: SlotkvRequestsFailing
        expr: rate(slotkv_errors_total{code=~"CLUSTERDOWN|OOM|UNKNOWN"}[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} keeps answering {{ $labels.code }}."

  - name: slotkv-latency
    rules:
      - alert: SlotkvDiskFailing
        # The counter also shows a fault that falls between two scrapes.
        expr: |
          increase(slotkv_disk_errors_total[5m]) > 0
          or sum without (kind) (avg_over_time(slotkv_health_problems{kind="log_writes"}[2m])) > 0.3
        labels: {severity: critical}
        annotations:
          summary: "Disk writes fail or stall on {{ $labels.instance }}. Check its free disk space."
      # The threshold of the next two alerts is a bucket bound, so they need no interpolation.
      - alert: SlotkvSlowCommits
        expr: histogram_quantile(0.99, rate(slotkv_commit_duration_seconds_bucket[5m])) > 0.016384
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The commit p99 of {{ $labels.instance }} exceeds 16 ms."
      - alert: SlotkvSlowLogSyncs
        expr: histogram_quantile(0.99, rate(slotkv_log_sync_duration_seconds_bucket[5m])) > 0.016384
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The log sync p99 of {{ $labels.instance }} exceeds 16 ms."
      - alert: SlotkvManyRedirects
        expr: |
          rate(slotkv_redirects_total[5m]) > 10
          and rate(slotkv_redirects_total[5m])
            > 0.05 * sum without (command) (rate(slotkv_commands_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Clients of {{ $labels.instance }} use an old slot map or omit READONLY."
      - alert: SlotkvSlotsFrozen
        expr: slotkv_slots{state="migrating"} > 0 and on (instance) slotkv_primary == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Migrating slots of {{ $labels.instance }} refuse writes. End the migration."

  - name: slotkv-capacity
    rules:
      - alert: SlotkvMemoryNearLimit
        expr: slotkv_memory_bytes{area="dataset"} / ignoring (area) slotkv_dataset_limit_bytes > 0.9
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will soon refuse writes. Raise maxmemory or add a shard."
      - alert: SlotkvImportBudgetNearLimit
        expr: slotkv_import_memory_bytes / slotkv_import_budget_bytes > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Transfers to {{ $labels.instance }} are limited by import-budget."
      - alert: SlotkvConnectionsNearLimit
        expr: slotkv_connections / slotkv_connection_limit > 0.9
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is close to maxclients."
      - alert: SlotkvAccessDenied
        expr: rate(slotkv_errors_total{code=~"NOPERM|WRONGPASS"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps answering {{ $labels.code }}."

  - name: slotkv-health
    rules:
      - alert: SlotkvCheckpointsFailing
        expr: slotkv_health_problems{kind="checkpoints"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot finish a checkpoint or snapshot. See its log."
      - alert: SlotkvClockWrong
        expr: slotkv_health_problems{kind="clock"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A clock of {{ $labels.instance }} disagrees with its shard. Repair it."
      - alert: SlotkvMemberUnreachable
        expr: slotkv_health_problems{kind="link"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a running member. Run slotkv cluster check."
      - alert: SlotkvReplicaLogStale
        expr: slotkv_health_problems{kind="replica_lag"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A replica of {{ $labels.instance }} lags by over 5 s. Run slotkv cluster check."
      - alert: SlotkvRepairBlocked
        expr: slotkv_health_problems{kind="repair"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot replace a dead member. Run slotkv cluster check."
      - alert: SlotkvTransferStalled
        expr: slotkv_health_problems{kind="transfer"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A migration of {{ $labels.instance }} has stalled. Run slotkv cluster check."
      - alert: SlotkvAgentDown
        expr: slotkv_agent_attached == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no agent to restart it. Start slotkv-agent."
