# Verifying the host agent

## The problem

The agent's first version had no tests, and it lies between a replica's write and its acknowledgement. It was reviewed
line by line, and then run in the simulator, a Spin model, fuzz targets and fault scenarios on real processes.

## What was found

No single fault lost an acknowledged write. These faults were found and fixed.

| Fault | Found by | Effect before the fix |
|---|---|---|
| Two members of a shard could use one shared log | Review | The loss of one file damaged both, and an old copy without a marker could pass for two current disks |
| An append or held acknowledgement that an agent lost waited for the next heartbeat | Review | After an agent's death, 13 of 24 simulated writes took over 40 ms; now none |
| A bundle could arrive after the reset of a dead primary's link | Review | The primary seemed alive again: 1 of 12 failovers took over 200 ms; now none |
| Nodes left a stalled shared log after 500 ms | Review | That is also when a primary gives up its leadership for a lagging disk. No simulated run lost that race; the timeout is now 300 ms |
| A stream's close was never sent at shutdown, and never written on an idle host | Review | Dead streams filled every snapshot, and counted toward the limit that evicts a dead node's needed stream |
| A failed write left the entries that it replaced in the flush queue | Review | The next checkpoint activation failed with a gap in the log |
| Two nodes with one peer port displaced each other from the agent | Review | Each attached again every 50 ms |
| A log record before the first tick was written to unopened files | Review | One faulty node could detach all others |
| A stopping node spun while its disk was slow | Simulator, 2 of 300 seeds | A full core for up to 3 s |

## Keeping two members out of one log

| Option | Result |
|---|---|
| Give ticks to only one attached node of each shard | A dead member still depends on the log while the other starts to use it |
| Store the shard ID in each stream | The stream of a replaced node, which never returns, excludes its successor on that host for ever |
| Store the node's ID and its peers' IDs in each stream | Chosen. It survives restarts of the agent, and a removed member no longer counts |

A refused node keeps the agent's tick and links, and asks again after 1 to 60 s.

## The simulator was blind at first

Simulated clients are far too slow to start the ticks. Instead of lowering the production thresholds, each simulated agent
has two more nodes that only report requests. 2,500 seeds then passed, with 4.2 million shared writes, 2.0 million held
acknowledgements and 9,855 recovered streams. That looked like good coverage, but the simulator caught only one of six
seeded bugs. A node that silently loses entries is repaired by its two peers, and a rebooted one consults them anyway.

So the faults of the shared log now first cut off one peer, and then pause the other. A new fault kills an agent and a
node without a reboot, during a stalled sync.

| Seeded bug | Plain faults, 500 seeds of which half have agents | With a lagging and a paused peer: first failing seed with agents |
|---|---|---|
| Release before the flush | Seed 5 | Not repeated |
| Acknowledge before the sync | Missed | 35 |
| Ignore a missing stream | Missed | 19 |
| Trust an old shared log | Missed | 36 |
| Trust a shared log without a marker | Missed | 152 |
| Append before the directory names the stream | Missed | Not repeated: it needs a crash within one state write. A unit test and the model catch it |

## What remains

- A node that starts while its agent is paused cannot read its stream, and exits after 30 s.
- A paused agent costs its nodes up to 150 ms, a cut agent link 175 ms, and a stalled shared log 300 ms.
- The simulator runs whole iterations, so it cannot find a wake-up that is lost between two instructions. Those orderings
  were only read, and one unit test runs a ring between two threads.
