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
