# A shard that missed a `SCRIPT LOAD` answered `NOSCRIPT` (open while it is cut off)

**Found by** a model. A shard is down or cut off, and `SCRIPT LOAD` succeeds without it. After its return, it answered `NOSCRIPT` until the next
announcement reached it, which each shard sends twice per second to one other.

**Cause.** The shard cannot know that it was skipped, and answered from its own catalog.

**Fix.** Before a node reports a script as missing, it asks all other shards for their catalog's digest, and pulls from one that differs. The requests that
arrived before such a round share it. The round ends after 100 ms. A shard that has not answered one is not awaited again until it answers, unless no other
shard does. A replica forwards what it pulls to its primary. The messages are those of 0.4.0.

**Why the rest cannot be fixed.** Take a shard that hears no other. In one history they have acknowledged a load of the digest that it is asked for, and in another
nobody has loaded it. Its state is the same in both, so it answers the same. One of these must then give way:

| Choice | Consequence |
|---|---|
| `SCRIPT LOAD` needs every shard | No application that loads its scripts can start while any shard is down. The manual of 0.4.0 promises the opposite |
| A miss needs the other shards, and else gets an error | Clients send the source only after `NOSCRIPT`, so a healthy shard could run no new script while the others are down |
| Both need a majority of the shards | With two shards, one of them is needed for both |
| The miss is `NOSCRIPT` | Chosen. The client sends the source, and no data is wrong |

**Cost.** A miss takes one quorum round of every shard, also a proxy's first `EVALSHA` of a script that a node has not cached. It takes 100 ms once after a shard stops,
half of the time if all others have stopped, and up to that long beside a stream of loads. A node starts its rounds at least 100 µs per shard apart. A known script costs nothing.

Pipelined misses [share that wait](pipelined-script-misses.md).

**Tests.** `MissedScriptTest`, and the expected failure `test_loaded_script_runs_on_a_shard_that_was_cut_off`.
