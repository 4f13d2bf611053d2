# The layout of the Kubernetes manifests

## Problem

Every restart gives a pod a new IP address and new IPC and PID namespaces. A full stop must need no operator.

## Options

| Option | Verdict |
|---|---|
| Announce the pod's IP address, with a permanent `rejoin-seed` | The setting asserts that no member runs at a former address, which a manifest cannot know. Not tried |
| Announce the pod's DNS name | Chosen. A restart is a reboot, not a [move](address-changes.md) |
| One StatefulSet for each zone, with a constant zone flag | One `kubectl apply` would update all three at once, and so restart all members of a shard. Not tried |
| One StatefulSet, with the zone from the pod's label | Chosen. Before Kubernetes 1.35 the zone is empty, which is safe only with three pods |

## Results in network namespaces

- A full stop recovered with unused addresses and with exchanged ones, also after 12 s of outdated names.
- When all three pods lost their network before they were killed, and the proxy kept running, `cluster check` and the probes passed 9.5 s after
  the names were updated (two runs).
- A pod that lost its volume rejoined, and `add-shard` with three more pods worked.
- An empty pod at a deleted pod's address [took its members' identities](bugs/stale-name-gives-identity-away.md).
- `--availability-zone=$(ZONE)` with an empty label consumed the next flag as its value. The value is now a separate argument.
