# Drain and rolling restart

A rolling restart was a manual loop. It left all primaries on a third of the hosts, and nothing kept it from stopping the
second member of a shard.

## How a node restarts

| Option | Result |
|---|---|
| The command runs `ssh` or `systemctl` | Needs access that the cluster's password does not give, and differs for each supervisor |
| The node exits, and its supervisor starts it | `local start` and `Restart=on-failure` do not |
| The node executes the installed program | Works under any supervisor. Chosen for nodes without an agent |
| The node tells its agent and exits; the agent executes itself and forks all nodes | Chosen for an agent's nodes |

We first let every node execute itself. That would have cost the shared address layout, 9% of the CPU time
(agent-supervisor.md), after each restart. An executed process also inherits the one core to which its agent has confined it,
unless the node restores its cores first.

The first test with a mistyped setting ended the agent, which exited at SIGUSR2 for an invalid configuration. Agents and nodes
now run the installed program with `--check-config` first. Validating in the old process would reject a new release's settings.

## Resuming

The command has no state. It first marks every process in memory, so the processes that still have a mark are those left. If the
marking itself is interrupted, a process that is older than the oldest mark counts as marked. The drain flag is a file with its
reason, so that a resumed restart ends its own drain but not an operator's.

## One member dead and another restarting

The command asks the other members directly, before the drain and again before the restart. The node then checks its shard's
record: it must be draining there, and both other members must serve. One primary orders those records, so two operators cannot
both pass. This cannot exclude a failure between that check and the end of the load. The shard then waits for the restarting
process, whose marker lets it vote at once.

## Measurements

Longest checkout under `slotkv-bench onsale`, 12 shards. None of these runs had a failed or unknown operation or a violation.

| Setup | With restart, ms | Without, ms | Command |
|---|---|---|---|
| Six machines, 78,000 operations/s, 2.4 ms round trip; range over the seconds of one run | 39 to 114 | 32 to 81 | 21 s |
| One machine with load average 34 to 107, 40,000 operations/s, data on tmpfs | 40, 38, 49 | 36, 21, 23 | 13 to 14 s |
| The same, all three simulated hosts on one disk | 244 | 32 | 14 s |

No setup was quiet enough to confirm the target of 20 ms. We suspected the leadership transfers for the 244 ms. In another run on
that disk, with 200 ms intervals, the drains gave at most 35 ms beside a background of up to 28 ms. The three peaks, 70 to 85 ms,
coincided with twelve nodes loading from the disk on which the other simulated hosts commit. Ten of the command's seconds are
`primary-balance-delay-ms`.
