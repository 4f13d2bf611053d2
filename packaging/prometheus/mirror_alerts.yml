# For the file mirror.prom of `slotkv mirror`, which the node exporter's textfile collector serves.
groups:
  - name: slotkv-mirror
    rules:
      # The file stays after a mirror's exit, so this also detects one that is not running.
      - alert: SlotkvMirrorLagging
        expr: timestamp(slotkv_mirror_position_timestamp_seconds) - slotkv_mirror_position_timestamp_seconds > 5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The mirror on {{ $labels.instance }} lags by over 5 s. Read its output."
