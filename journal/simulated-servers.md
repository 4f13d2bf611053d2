# Simulating servers with several nodes

## Problem

The common log makes the durability of one node depend on the others: their checkpoints truncate it, and a node can move
to another server with entries left behind. The simulator had one node for each process, and its checks saw only what clients see.

## Options

| Question | Options | Choice |
|---|---|---|
| Structure | A second simulator for shared servers; one code path | One path. A `Machine` is a node, a `Server` a process, and a `Host` the power, clocks and disk. A node alone is a server whose log is in its data directory, so the scripted tests did not change |
| Detecting a lost write | The history check; a check of each load | Both. A node that finds its writes missing reports itself damaged and is rebuilt by its peers, so a bug of the log needs a second fault in the same shard before a client sees it. `DurabilityChecker` compares each load with the acknowledged writes instead |
| Reaching exports | Longer runs; a lower limit | `LogOptions::max_log_percent`, which 70% of the shared seeds lower to between 5 and 40 |

## What failed

The first version ran with the real limit of 200%. The founding entry of a shard has about 70 KiB, and a run writes little
more, so a log hardly ever reached twice what its nodes need: 1,313 seeds had 2,058 export tasks, and a clean stop is one too.
With the lower limits, 1,200 shared seeds had 240,623.

A seeded bug that released the partitions of an absent node without checking its state went undetected in 120 seeds. The check
matters only while another server loads that node, and a simulated load is atomic. Races between threads remain outside the simulator.

## Results

Each of the seven new seeded bugs of the log, and the one that releases unsuperseded writes, fails the durability check
within the first five seeds. An outdated export crashed seed 90. The bugs that ignore lost writes or join the writes of a later state passed
120 seeds, because they need a fault that destroys data, after which a loss is allowed unless the disk counts as verified. Scripted tests of the log detect those.

The check also caught a regression that no client could see: a node reported a lost log again at its next start, in 7% of the seeds.
