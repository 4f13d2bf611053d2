# Proxies and partitions at 120 shards

An independent tester (a model) ran b204d86 with 120 shards and two proxies on six cores of one machine, so the load was light.

| | |
|---|---|
| Load | 2,286 migrations, 44,930 checked transactions, 87,000 proxied requests, and the on-sale's audit |
| Faults | Kills of hosts and zones, pauses, inbound partitions, and two restarts of all processes |
| Operations | A rolling restart, `remove-shard`, a rebalance and a backup |
| Result | No violation |
| Not run | Symmetric partitions, imports, and a restore of that backup |
