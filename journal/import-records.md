# Import records

## Problem

In 0.3.0, `slotkv import` decided by itself whether a run repeated an earlier one. It compared aliases of the source (run IDs, node IDs,
replication IDs, paths), job histories and sampled keys, in about 1,800 lines. An operator's `DEL` equals a client's, and a server equals its own
file only by guess, so each threshold traded a loss for a refusal. Six known issues came from it, and the last fix made concurrent
`--follow --merge` runs fail with their sources fenced. A key that the target already had was dropped with exit status 0.

## Decision

Each slot has a bounded record of runs, each `claimed` or `done`. A run claims before it reads its source, and the owner publishes only under the claim.
A run that meets a record needs `--resume` or `--restart`. `tools/cli/import/run_planner.cpp` holds every decision, without I/O.

## Options

| Option | Why not |
|---|---|
| A mandatory `--name` | Every first import would need a new flag, and reusing a name after a rehearsal would skip slots silently |
| One run per record | Of concurrent merges, the last commit erases the others' progress, so an interrupted one cannot resume, and a second run of the same source is not detected |
| Claiming after the source is read | The claim must then prove that nothing was published since the start, which needs history. A run that takes over can lose on one shard after winning another, so both fail |
| A digest compare-and-set in the commit, as in 0.3.0 | Each commit of one merge rolls back the staged job of every other, during their pauses. A job with two owners has no single digest |
| One control record for each slot | A commit would write up to 16,384 records. Runs with slot sets take a few hundred bytes for a shard |
| A content digest for each slot or job | It names the changed slots, but no two slots would share a stored run. One digest for the run only reports that the source has changed |

Two runs with `--restart` can claim shards in an interleaved order. Each has a priority (one more than the greatest sequence that it saw, then its ID), and no claim displaces
a greater one. So the greatest wins every shard. Without a flag, the ascending order of the claims decides at the first common shard.

Claiming first has a cost: a run that is killed before any commit leaves claims, and the next needs a flag. A run that fails in any other way restores what it displaced.

The address or path of the source is compared only to refuse (`--resume` with another source and other content) and to let merges coexist. It never causes a skip.

## Resuming without the flag

`experiments/implicit-resume.patch` resumes if the slots have claims of the same source, and relies on the digest to refuse a changed one. A developer (a model) interrupted an
import, deleted its published key for a new start, and repeated the command. The patched CLI exited with 0, and the key was missing. Importing those slots again
instead would revive a key that a client has deleted, and the target has the same state in both cases. Only the operator can choose, so the flag stays.
`test_repeated_command_does_not_skip_the_deleted_keys_of_an_interrupted_run` fails with the patch.

## Conflicts

Checking only in the commit would fail a run halfway, or a cut-over behind its fence. Checking only in the CLI would miss keys that clients create later. Both run.
The CLI sends `EXISTS` only for slots that have keys on both sides. The commit reads the rejected table of the prepared merge, so a large job without conflicts
adds no blocking pass. A pull checks at the seal, since a prepared job cannot roll back.

The checks cost about 1 s for each million keys in slots that the target has populated. Three alternating runs on a loaded machine imported a file of 1 million
100-byte strings into two shards, without a policy:

| Target | 0.3.0, s | With records and both checks, s |
|---|---|---|
| Empty | 3.2, 3.1, 3.5 | 1.5, 1.8, 2.5 |
| 200,000 other keys | 2.1, 2.1, 2.5 | 3.0, 3.3, 3.6 |

The first row shows no gain, only that the noise is as large as the difference. `--replace` and `--merge` skip both checks.

The simulator's import sources claim their slots in half of their jobs. With the owner's check of the claim removed, 13 seeds of a run of 200 report a job that was published after another had taken its slots.

## Fingerprints stay

Raw jobs promise that an ID never applies twice to a slot, for any number of IDs and without the loader stating what it expects. A bounded record cannot answer that for an ID
that it has displaced. Requiring `RUN` would break every loader written for 0.3.0, and would serialize the thousands of concurrent raw jobs on shared slots. So the
fingerprints and `IMPORT FORGET` remain, for raw jobs only: the CLI no longer reads them.

## Earlier formats

Origins, fingerprints and listed commits become the legacy run. Format version 1 could lose every trace of a commit, by eviction or by a migration. A shard on which either may have
happened marks all its slots. Marking every upgraded shard would be simpler, but would ask for `--restart` on clusters that never imported or moved a slot.

The stored data cannot narrow that further, because each refused state also results from a history with an import:

| State under 0.3.0 | Without an import to protect | With one |
|---|---|---|
| An incoming migration, and no origin or fingerprint | The slot never had an import | Format version 1 imported it on one shard and migrated it to a second. A later handoff from there has no trace to carry, and both shards can have been removed |
| Fingerprints, and no origin | `FLUSHALL` has deleted the origin and kept the fingerprints | Format version 2 has imported the slot, and the job has left the history |

A refusal changes nothing and names the flag. The opposite error would revive deleted keys.

## Commits during a mass expiry

With `expired` events on, a commit has three duties: it is one log entry, it announces each expired served key that it replaces before the new value is visible, and it announces no staged
key that expired unseen. Events leave only as fast as subscribers read them. If more keys are replaced than one entry may announce, the commit must wait, drop events or
disconnect subscribers. It waits. A pull cannot wait, because its slots are served by no shard meanwhile. Finding the replaced keys takes one lookup for each key of the smaller side,
about 1 s at 2 million. The CLI's jobs of at most 32 MiB stay far below that, except for the first job of `--follow`. An incremental search would have to track a set that grows with the clock, inside the prepared merge.
Neither case loses data or answers wrongly, so both are listed as limits in `docs/internals/transfers.md`.

## Details as of 0.4.0: import records

Each slot has one record of at most 32 *runs*. A run has an ID, the state `claimed` or `done`, and a value of up to 256 bytes that only its loader
reads. The record commits and migrates with the slot's keys, nothing evicts it, and `FLUSHALL` clears it. `slotkv import` uses it as follows. A job without `RUN` neither reads nor changes it.

1. `RECORDS [slots]` returns `owned_slots` among `slots` (such as `0-99,512`), those with keys as `populated_slots`, those in which a run has published keys as
   `imported_slots`, their `digest`, and `runs` with `run_id`, `state`, `slots` and `value`.
2. `SETRECORDS` replaces all runs of its slots, if `RECORDS` of those slots would still return `digest`. Otherwise, and while the slots change their owner, it answers `TRYAGAIN`.
3. `COMMIT ... RUN` names each slot of the job once. It rolls back unless the run has claimed all of them, and makes the run `done` there, with the new values.

Neither command takes a shard's records beyond 8 MiB. Run 0, with the value `legacy`, stands for the imports from before format version 4.
