rule_files: [mirror_alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'slotkv_mirror_position_timestamp_seconds{instance="current"}'
        values: "0+60x20"
      - series: 'slotkv_mirror_position_timestamp_seconds{instance="stopped"}'
        values: "0+60x10 600x10"
    alert_rule_test:
      - alertname: SlotkvMirrorLagging
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, instance: stopped}
            exp_annotations:
              summary: The mirror on stopped lags by over 5 s. Read its output.
