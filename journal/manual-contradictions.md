# Contradictions in the manual

A model listed 22 pairs of statements that disagree. A second pass compared each with the code. Sixteen were settled already. These were
the rest.

| Statement | Against | Verdict |
|---|---|---|
| Writes get `OOM` at `maxmemory` | At `maxmemory` less the import budget | The setting's help was wrong |
| A replica never refuses a read-only transaction | Withdrawn replicas and barriers redirect | A slow replica [now serves](bugs/slow-replica-refuses-reads.md). One that drains, or cannot prove its state, must redirect any read. The guarantees now say so |
| A replica shows no expired key | It can after a forward correction of the shard time | Only a round trip for every key with a deadline would prevent that. The first statement now refers to the bound |
| An import publishes all or nothing | A killed CLI keeps finished slots, and conflicts are dropped | The unit is the job, and a conflict is reported. The guarantees now say so |
| Serving traffic never pays for the import budget | A merge takes serving memory | No conflict: `MemoryBudget` gives a merge only free memory, and does not count it against writes |
| A slow host loses its traffic within about 2 s | One run with CPU contention did not | That fault was at the threshold. The statement now refers to it |

One of the sixteen had exempted slow commands from the 4 s bound for a blocked event loop. That weakened nothing. The released manual
also promised no election for a slow command, and its bound was measured for a loop that waits without computing. An election would not
keep the bound either, since a client's retry would occupy the next primary. `execution-timeout-ms` bounds that outage instead.
