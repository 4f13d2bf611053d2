# Retained keys and one recovery plan

## The problem

Version 0.3.0 deleted a slot's keys in the entry that decided its handoff. A forced recovery commits whatever tail its survivor
holds, so it had to guess whether such an entry was abandoned. The guesses accumulated: an approval entry before each handoff, Raft
truncating "uncommitted handoffs", two refusals in the CLI, a gossip survey of all shards, a verifier for disputed slots, and
`SETSLOT NODE` serving lost slots empty. Each fix in `journal/bugs/` closed one interleaving, and three known issues still lost keys.
Recovering nine shards took 124 s, because each `shard recover` waited 5 s for the shards that were still down.

## The decision

**A shard deletes a slot's keys only after another shard has committed their activation.** Any log tail can then commit, and
ownership after a recovery is a selection among existing copies. One pure function makes that selection for all shards.

| Question | Chosen | Rejected |
|---|---|---|
| Where retained keys live | A staging area with a marked ID. No command, scan, expiry or backup reads staging areas, and checkpoints and snapshots already copy them. One new effect moves a table in constant time | A fifth slot state: every reader of the served tables would have needed a filter, and a slot that migrates back would have collided with its retained copy |
| What deletes them | A confirmation that says "activated" | Any confirmation: a target without the job confirms too, and so does one that a recovery has emptied |
| The approval entry | Removed, which takes one commit out of each freeze | Keeping it: it only protected the deletion |
| Who plans | The CLI, or the simulator | The recovered primary: that is the survey again, with one coordinator for each shard |
| Migrations between healthy shards | They continue. The compare-and-set covers only the reassigned slots and the jobs of recovered shards | A cluster-wide pause: an interrupted command would leave it in force |
| Rounds | Two. All shards give up slots and end jobs before any serves | One: a decision from the lost primary can still be in flight to a prepared target |
| Epochs | Every slot of a recovered shard gets an epoch above any that a lost log can have issued | Raising only slots known to be in doubt: gossip can deliver a lost handoff later, which is why the verifier existed |
| A retained and a prepared copy of one epoch | The retained one, which has the slot groups and import records | The prepared one |
| A recovered shard's activated copy, and another shard's retained one of a later epoch | The retained one, which descends from the other | The activated one, as at first: it lost all writes since the slot had left that shard |
| A recovered shard's activated copy, and a prepared one of a later epoch | The prepared one if the source's log ends before the seal's position (recovery epoch, job number, attempt, freeze count). Otherwise the activated one, because the source may have resumed writes | Always the activated one, as at first: it lost writes that the prepared copy had. The job history: it is bounded, so one record holds the highest decided job number. A Raft position: no checkpoint records where the survivor's log ended before the recovery |
| A seal whose freeze never commits | A new primary logs its new attempt in the same entry as its first writes | Leaving it to the next transfer entry: a survivor could have the writes without the attempt, and appear to precede the seal |
| The slot groups and import records of a prepared copy | The seal carries them | The survivor's: they are as outdated as its keys |
| A survivor's handoff that its lost members had rolled back | The current owner's epoch is raised, because the survivor publishes the handoff | No action, as at first: the map named a shard without the slot for good |
| `--skip-other-shards` | Raises no epoch and activates no copy, so a skipped shard that has taken a slot still wins in the map | A full plan over the shards that answer: the outdated copy would win |
| `FLUSHALL` | Leaves retained keys | Deleting them: after an interrupted plan they can be the only copy of another shard's slot |

[One order of copies](copy-order.md) has since replaced the rules in this table that compare two copies.

## Costs

- A recovered shard no longer resumes by itself when a missing shard returns. The operator repeats the command.
- A migration sends its slots' records twice, with the seal and with the handoff.
- A plan with skipped shards ends the source's jobs, so a prepared copy on a skipped shard loses afterwards.
- Copies that lose stay in memory until `--drop-retained`.
- The overflow of a term's election number, after a million elections, now needs `cluster recover` too.
- If the source has deleted its copy after the confirmation, and the target then loses two disks before its survivor has the
  prepared copy, the slot is lost. That is an acknowledged write that the survivor lacks.

## What failed

- The first CLI polled only the members that had answered its first query. An emptied member has no identity at that time, and
  it can win the election, so the command never saw the primary.
- The first model had an unsafe variant that failed only by blocking, and one that contradicted its own assertion. Neither showed
  anything about the protocol, so one was corrected and the other removed.
- The simulator's history checker accepts no lost write, so its scenarios cannot use a survivor that lacks acknowledged entries.
  `tests/unit/node/lagging_survivor_test.cpp` has its own oracle: a slot may be lost only if an activation was.

## Measurements

`python3 -m benchmarks.measure_recovery --shards N --loss hosts|disks --keys 20000`, with all processes on 4 cores of a busy machine.
Every shard has lost two members. The times are in seconds from the start of the command, one for each run.

| Shards | Loss | The command has ended | Every shard has served a read |
|---|---|---|---|
| 9 | Hosts | 1.00 | 1.12 |
| 9 | Disks | 1.15 | 1.16 |
| 120 | Hosts | 1.53, 1.81, 1.69 | 3.66, 4.59, 4.10 |
| 120 | Disks | 7.36, 4.21, 4.02 | 7.42, 4.24, 4.05 |

The shards were almost empty, so the times exclude the copy of real data to emptied members. Adding spares was not timed.

The lagging-survivor test passed 1,000 seeds. It fails if the source deletes its keys at the handoff, or if a plan releases no slot.
With its first message loss rates it missed the former bug, because decisions take all paths and nearly always arrived.

## Details as of 0.4.0: recovering lost quorums

1. Start every member that can run. If a member's disk is an old copy, empty its data directory first, because the shard could
   resume by itself from it. Make sure that the processes of all other members have ended.
2. Add a spare for each lost node.
3. Run the command. `--dry-run` only prints what it would do. If it is interrupted, repeat it.

   ```sh
   slotkv cluster recover --seed host1:7000 --fenced
   ```

4. If it names a shard of which no member answers, recreate that shard.

With 120 shards and 120,000 keys on one idle 32-core machine, every shard serves 2.7 s (2.4-3.7) after the command starts if two disks of each
were lost, and 4.2 s (3.6-4.4) if two hosts were (`python3 -m benchmarks.measure_recovery`, three runs). Copying the data to spares follows.

The command treats all shards at once. Each one that has no quorum continues from the newest log of its running members. If those
are a quorum with their data, in which a suspended voter does not count, nothing is lost and `--fenced` is unnecessary. Otherwise the shard loses the writes that they had not
received, and discards its other members. The command fails while a member is loading or paused.

A lost write can be a step of a migration, so a recovered shard answers `CLUSTERDOWN` until all shards have committed one *slot plan*.
The plan ends the migrations of recovered shards, and gives each slot to its newest surviving copy, which
may be a retained or prepared one. That copy has every acknowledged write of the other copies, apart
from writes that an earlier recovery has lost or that conflict with `--skip-other-shards`. The command names the slots whose copy may
lack writes from during or after a migration. A reserved slot stays reserved if the commit of its import is lost: repeat the import. The command then adds spares to the shards
that have fewer than three voters. A shard with one voter serves reads, answers writes with `NOREPLICAS`, and needs another recovery after a reboot.

| Flag | Effect |
|---|---|
| `--accept-data-loss` | Serves the slots empty of which no shard has a copy. Without it they stay unserved, and the status is 1 |
| `--drop-retained` | Deletes the copies that a plan has not selected. Until then they occupy memory and prevent `remove-shard`, and the command lists them |
| `--skip-other-shards` | Lets recovered shards serve although other shards have no primary. It asserts that no slot has migrated to those unknown to the survivors: reads of such a slot are outdated, and writes to it end in an unserved copy. Recovered shards migrate no slot until you repeat the command with all shards present |

`slotkv shard recover --node HOST:PORT` forces only the quorum of that member's shard, commits the same plan, and adds no spare: use
`replace-node --shard`. If another shard has no primary, it warns and exits with status 0, so repeat it once that shard has one.
On a shard that serves, it lifts the fences of a failed `recreate`.

Both commands work during an upgrade. A shard whose primary has version 0.3.0 must have no transfer or backup running. If such a
shard is recovered and keeps waiting for other shards, upgrade its members and repeat the command.
