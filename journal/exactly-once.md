# The real reply after a failure

## Problem

A write that was in flight through a proxy when its primary or link failed got `UNKNOWN`. With one connection for each server, one reset
does that to the writes of 20 nodes.

## Options

| Option | Result |
|---|---|
| Resend with an ID, and deduplicate on the node, as RIFL does | Not built. It needs a lookup for each write, and its records must move with a slot |
| Log the replies, and ask the original shard | Chosen. A node already refuses a write of an earlier term or link, so the log alone decides the outcome |

## Why a missing record proves that nothing has changed

1. The write can no longer run. Either the primary's term is later than that of the write's view, or the query has come on the same link
   or a later one of its series, after the write's circuit was closed.
2. A write that has changed something has its record in the same entry as its effects.
3. The query sees all committed entries and the primary's proposals, and its reply is held until those commit.
4. The history has every entry after a position that the proxy knew before it sent the write. Otherwise the answer is "unknown".

## Details

- **IDs cost nothing on the link.** Both ends count a circuit's bytes, and add them to a hash of the link's identity. An explicit ID would need a
  frame for each write. The sum has 63 bits, so a query of 1,000 IDs against a million records matches by chance about once in 10^10.
- **A write that changes nothing** needs no record for safety. But without one, it could not be repeated before a later write that has
  committed, and would get `TRYAGAIN`. Its record waits for the term's next entry, so it causes no entry of its own.
- **Reads are not logged.** One that precedes a recovered write on its shard still gets `TRYAGAIN`.
- **The history is limited by age as well as size.** With a fixed 32 MiB, 360 nodes would hold 11 GB. At 12,500 operations/s, 30 s are about 1.5 MB.
- **The position comes from the node's replies and pings.** The client's own read position is zero for its first write, which no history covers.
- A restarted member has only the replies after its checkpoint. Putting the history into checkpoints would only help when the new primary has just loaded one.

## Cost

A record has 9 bytes and the reply. In one profile of the on-sale with 120 shards and eight proxies, on a loaded machine, the history's functions and
all encoding of effects took 0.45% of the servers' samples. That omits copying and writing the additional log bytes.

## Details as of 0.4.0: failures

The proxy retries what a node has refused, and reads whose link has failed. It never resends a write that may have run.

A write takes effect **exactly once**, and gets its real reply, even if its primary or link fails. The primary logs the reply with the write, and
each member keeps those of the last 30 s, up to 8 MiB. After a failure, the proxy asks the shard's primary for the lost replies, and sends the
connection's next request only then. A write that the log lacks can no longer run, so the proxy sends it again. The log has no reply
of a read, and may lack that of a write that has changed nothing. Either gets `TRYAGAIN` if a later write of its pipeline has run on the shard.
`UNKNOWN` remains in these cases:

- The reply exceeds 4 KiB, or the command blocks or covers the cluster.
- The primary lacks the replies since the write. They are older or more than it keeps, or it has since loaded a checkpoint or had a forced recovery.
- No primary answers within `--retry-timeout-ms`, or the shard was removed.
- The shard has a member of 0.3.0.

| Reply | Cause | Applied? |
|---|---|---|
| `UNKNOWN` | The primary or its link failed while one of those writes was in flight, `FLUSHALL` reached only some shards, a shard has not confirmed a change of the scripts or functions, or `CONFIG SET` missed a member that is not reported as down | Possibly |
| `TRYAGAIN` | A retry would follow a later request of the connection that has run, or may have, on the same shard | No |
| `OVERLOADED` | The client accepts shedding, and the proxy or the nodes have a backlog | No |
| `CLUSTERDOWN` | No node accepted the request within `--retry-timeout-ms`. Further requests for that shard fail at once, until it is back | No |
| A closed connection | The proxy died, or a node failed in the middle of a reply of over 64 KiB | Possibly |

The retry timeout counts the time in which a request has no usable node, and up to 1 s of each failed attempt but the first. A request that a node
has accepted waits as it would on a direct connection. The timeout restarts whenever the node answers an earlier request of the pipeline.
If a primary refuses only some slots, the shard does not count as down, and only requests that were already pipelined fail at their first refusal. After 1 s of retries, the proxy asks another shard for the map.

After about 30 ms of silence from a node, the proxy holds new requests back, so that they can go to the next primary.
Once there is one, it stops waiting for a former primary that is silent or cut off from its shard.
Without a successor, it gives up those in flight after twice `--retry-timeout-ms`, and at least 5 s.
A proxy serves the cluster that it has reached first, until it restarts.
