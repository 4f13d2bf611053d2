# Unit tests for `promtool test rules`. In each, instance "a" must raise the alert and "b" must not.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'up{instance="a",job="slotkv"}'
        values: "0x20"
      - series: 'up{instance="b",job="slotkv"}'
        values: "1x20"
    alert_rule_test:
      - alertname: SlotkvNodeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: slotkv}
            exp_annotations:
              summary: a is unreachable. Restart or replace it.

  - interval: 1m
    input_series:
      - series: 'slotkv_ready{instance="a"}'
        values: "0x20"
      - series: 'slotkv_ready{instance="b"}'
        values: "0x20"
      - series: 'slotkv_configured{instance="a"}'
        values: "1x20"
      - series: 'slotkv_configured{instance="b"}'
        values: "0x20"
    alert_rule_test:
      - alertname: SlotkvNodeNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: a is not serving. Its /readyz gives the reason.

  - interval: 1m
    input_series:
      - series: 'slotkv_node_info{instance="a",shard="s1"}'
        values: "1x3 stale"
      - series: 'slotkv_node_info{instance="b",shard="s2"}'
        values: "1x20"
      - series: 'slotkv_node_info{instance="removed",shard="s3"}'
        values: "1x3 stale"
      - series: 'slotkv_slots{instance="a",state="stable"}'
        values: "9x3 stale"
      - series: 'slotkv_slots{instance="b",state="stable"}'
        values: "9x20"
      - series: 'slotkv_slots{instance="removed",state="stable"}'
        values: "9 9 0 0 stale"
      - series: 'slotkv_primary{instance="a"}'
        values: "1x3 stale"
      - series: 'slotkv_primary{instance="b"}'
        values: "1x20"
    alert_rule_test:
      - alertname: SlotkvShardWithoutPrimary
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, shard: s1}
            exp_annotations:
              summary: Shard s1 has no primary. Run slotkv cluster status.

  - interval: 1m
    input_series:
      - series: 'slotkv_serving_replicas{instance="a"}'
        values: "1x20"
      - series: 'slotkv_serving_replicas{instance="b"}'
        values: "0x20"
      - series: 'slotkv_primary{instance="a"}'
        values: "1x20"
      - series: 'slotkv_primary{instance="b"}'
        values: "0x20"
    alert_rule_test:
      - alertname: SlotkvShardDegraded
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: The shard of a stops if one more node fails.

  - interval: 1m
    input_series:
      - series: 'slotkv_node_info{instance="a",shard="s1"}'
        values: "1x20"
      - series: 'slotkv_node_info{instance="b",shard="s2"}'
        values: "1x20"
      - series: 'slotkv_elections_won_total{instance="a"}'
        values: "0+1x20"
      - series: 'slotkv_elections_won_total{instance="b"}'
        values: "0x10 1x10"
    alert_rule_test:
      - alertname: SlotkvFrequentElections
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, shard: s1}
            exp_annotations:
              summary: Shard s1 keeps changing its primary. The logs give the causes.

  - interval: 1m
    input_series:
      - series: 'slotkv_replica_lag_entries{instance="a",replica="r"}'
        values: "6000x20"
      - series: 'slotkv_replica_lag_entries{instance="b",replica="r"}'
        values: "3x19 6000"
    alert_rule_test:
      - alertname: SlotkvReplicaLagging
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, replica: r}
            exp_annotations:
              summary: r is 6000 log entries behind.

  - interval: 1m
    input_series:
      - series: 'slotkv_errors_total{instance="a",code="OOM"}'
        values: "0+5x20"
      - series: 'slotkv_errors_total{instance="b",code="OOM"}'
        values: "0x18 5 5"
    alert_rule_test:
      - alertname: SlotkvRequestsFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, code: OOM}
            exp_annotations:
              summary: a keeps answering OOM.

  - interval: 1m
    input_series:
      - series: 'slotkv_health_problems{instance="a",kind="log_writes"}'
        values: "1x20"
      - series: 'slotkv_health_problems{instance="b",kind="log_writes"}'
        values: "0x20"
      - series: 'slotkv_disk_errors_total{instance="b"}'
        values: "0 12x19"
      - series: 'slotkv_disk_errors_total{instance="brief"}'
        values: "0x17 12x2"
    alert_rule_test:
      - alertname: SlotkvDiskFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: Disk writes fail or stall on a. Check its free disk space.
          - exp_labels: {severity: critical, instance: brief}
            exp_annotations:
              summary: Disk writes fail or stall on brief. Check its free disk space.

  - interval: 1m
    input_series:
      - series: 'slotkv_commit_duration_seconds_bucket{instance="a",le="0.016384"}'
        values: "0+90x20"
      - series: 'slotkv_commit_duration_seconds_bucket{instance="a",le="0.032768"}'
        values: "0+100x20"
      - series: 'slotkv_commit_duration_seconds_bucket{instance="a",le="+Inf"}'
        values: "0+100x20"
      - series: 'slotkv_commit_duration_seconds_bucket{instance="b",le="0.016384"}'
        values: "0+100x20"
      - series: 'slotkv_commit_duration_seconds_bucket{instance="b",le="0.032768"}'
        values: "0+100x20"
      - series: 'slotkv_commit_duration_seconds_bucket{instance="b",le="+Inf"}'
        values: "0+100x20"
    alert_rule_test:
      - alertname: SlotkvSlowCommits
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: The commit p99 of a exceeds 16 ms.

  - interval: 1m
    input_series:
      - series: 'slotkv_log_sync_duration_seconds_bucket{instance="a",le="0.016384"}'
        values: "0+90x20"
      - series: 'slotkv_log_sync_duration_seconds_bucket{instance="a",le="0.032768"}'
        values: "0+100x20"
      - series: 'slotkv_log_sync_duration_seconds_bucket{instance="a",le="+Inf"}'
        values: "0+100x20"
      - series: 'slotkv_log_sync_duration_seconds_bucket{instance="b",le="0.016384"}'
        values: "0+100x20"
      - series: 'slotkv_log_sync_duration_seconds_bucket{instance="b",le="0.032768"}'
        values: "0+100x20"
      - series: 'slotkv_log_sync_duration_seconds_bucket{instance="b",le="+Inf"}'
        values: "0+100x20"
    alert_rule_test:
      - alertname: SlotkvSlowLogSyncs
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: The log sync p99 of a exceeds 16 ms.

  - interval: 1m
    input_series:
      - series: 'slotkv_redirects_total{instance="a"}'
        values: "0+6000x20"
      - series: 'slotkv_redirects_total{instance="b"}'
        values: "0+6000x20"
      - series: 'slotkv_commands_total{instance="a",command="get"}'
        values: "0+60000x20"
      - series: 'slotkv_commands_total{instance="b",command="get"}'
        values: "0+600000x20"
    alert_rule_test:
      - alertname: SlotkvManyRedirects
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: Clients of a use an old slot map or omit READONLY.

  - interval: 1m
    input_series:
      - series: 'slotkv_slots{instance="a",state="migrating"}'
        values: "1x20"
      - series: 'slotkv_slots{instance="b",state="migrating"}'
        values: "0x19 1"
      - series: 'slotkv_primary{instance="a"}'
        values: "1x20"
      - series: 'slotkv_primary{instance="b"}'
        values: "1x20"
    alert_rule_test:
      - alertname: SlotkvSlotsFrozen
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, state: migrating}
            exp_annotations:
              summary: Migrating slots of a refuse writes. End the migration.

  - interval: 1m
    input_series:
      - series: 'slotkv_memory_bytes{instance="a",area="dataset"}'
        values: "95x20"
      - series: 'slotkv_memory_bytes{instance="b",area="dataset"}'
        values: "85x20"
      - series: 'slotkv_dataset_limit_bytes{instance="a"}'
        values: "100x20"
      - series: 'slotkv_dataset_limit_bytes{instance="b"}'
        values: "100x20"
    alert_rule_test:
      - alertname: SlotkvMemoryNearLimit
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: a will soon refuse writes. Raise maxmemory or add a shard.

  - interval: 1m
    input_series:
      - series: 'slotkv_import_memory_bytes{instance="a"}'
        values: "95x20"
      - series: 'slotkv_import_memory_bytes{instance="b"}'
        values: "85x20"
      - series: 'slotkv_import_budget_bytes{instance="a"}'
        values: "100x20"
      - series: 'slotkv_import_budget_bytes{instance="b"}'
        values: "100x20"
    alert_rule_test:
      - alertname: SlotkvImportBudgetNearLimit
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: Transfers to a are limited by import-budget.

  - interval: 1m
    input_series:
      - series: 'slotkv_connections{instance="a"}'
        values: "95x20"
      - series: 'slotkv_connections{instance="b"}'
        values: "85x20"
      - series: 'slotkv_connection_limit{instance="a"}'
        values: "100x20"
      - series: 'slotkv_connection_limit{instance="b"}'
        values: "100x20"
    alert_rule_test:
      - alertname: SlotkvConnectionsNearLimit
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: a is close to maxclients.

  - interval: 1m
    input_series:
      - series: 'slotkv_errors_total{instance="a",code="WRONGPASS"}'
        values: "0+600x20"
      - series: 'slotkv_errors_total{instance="b",code="WRONGPASS"}'
        values: "0+1x20"
    alert_rule_test:
      - alertname: SlotkvAccessDenied
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, code: WRONGPASS}
            exp_annotations:
              summary: a keeps answering WRONGPASS.

  - interval: 1m
    input_series:
      - series: 'slotkv_health_problems{instance="a",kind="checkpoints"}'
        values: "1x20"
      - series: 'slotkv_health_problems{instance="b",kind="checkpoints"}'
        values: "0x19 1"
    alert_rule_test:
      - alertname: SlotkvCheckpointsFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, kind: checkpoints}
            exp_annotations:
              summary: a cannot finish a checkpoint or snapshot. See its log.

  - interval: 1m
    input_series:
      - series: 'slotkv_health_problems{instance="a",kind="clock"}'
        values: "1x20"
      - series: 'slotkv_health_problems{instance="b",kind="clock"}'
        values: "0x19 1"
    alert_rule_test:
      - alertname: SlotkvClockWrong
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, kind: clock}
            exp_annotations:
              summary: A clock of a disagrees with its shard. Repair it.

  - interval: 1m
    input_series:
      - series: 'slotkv_health_problems{instance="a",kind="link"}'
        values: "1x20"
      - series: 'slotkv_health_problems{instance="b",kind="link"}'
        values: "0x19 1"
    alert_rule_test:
      - alertname: SlotkvMemberUnreachable
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, kind: link}
            exp_annotations:
              summary: a cannot reach a running member. Run slotkv cluster check.

  - interval: 1m
    input_series:
      - series: 'slotkv_health_problems{instance="a",kind="replica_lag"}'
        values: "1x20"
      - series: 'slotkv_health_problems{instance="b",kind="replica_lag"}'
        values: "0x19 1"
    alert_rule_test:
      - alertname: SlotkvReplicaLogStale
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, kind: replica_lag}
            exp_annotations:
              summary: A replica of a lags by over 5 s. Run slotkv cluster check.

  - interval: 1m
    input_series:
      - series: 'slotkv_health_problems{instance="a",kind="transfer"}'
        values: "1x20"
      - series: 'slotkv_health_problems{instance="b",kind="transfer"}'
        values: "0x19 1"
      - series: 'slotkv_health_problems{instance="b",kind="repair"}'
        values: "1x20"
    alert_rule_test:
      - alertname: SlotkvRepairBlocked
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, kind: repair}
            exp_annotations:
              summary: b cannot replace a dead member. Run slotkv cluster check.
      - alertname: SlotkvTransferStalled
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, kind: transfer}
            exp_annotations:
              summary: A migration of a has stalled. Run slotkv cluster check.

  - interval: 1m
    input_series:
      - series: 'slotkv_agent_attached{instance="a"}'
        values: "0x20"
      - series: 'slotkv_agent_attached{instance="b"}'
        values: "1x19 0"
    alert_rule_test:
      - alertname: SlotkvAgentDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: a has no agent to restart it. Start slotkv-agent.
