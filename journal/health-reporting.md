# Health reporting

`slotkv cluster check` asked only whether each node served. It passed while a replica's log writes
failed, a slot was left `MIGRATING`, or a clock was an hour off.

| Option | Result |
|---|---|
| Export raw figures, with thresholds in the CLI and again in the alert rules | Two copies of each rule, and the CLI sees one instant only |
| **Each node derives one list of problems** | `check`, `status`, `top`, `INFO` and the metrics agree |

Disk health comes from a wrapper of the disk queue, so it covers every writer, and the replication code
has no reporting state.

- `check` retries until one attempt passes, so a disk whose every write takes 1.5 s would pass between
  two stalls. A fault that recurs is therefore held for 5 s. A single one is not, so that `check`
  passes as soon as it has ended.
- The alert waited a minute on a gauge, and missed failures of 10 s. It now also uses a counter.
- We first took a migration's `update_time` as the start of its state. Every chunk renews it, so an
  endless copy looked healthy. A copy's time now counts from its creation or the last job's end.
- While slots move continuously, the maps may agree at no instant. At its timeout, `check` accepts a
  node whose map has changed in the last second or two.
- `create` and `local start` ignore these problems. Otherwise a slot left `MIGRATING` would fail the
  start of the cluster in which it has to be repaired.
