# A handoff across a broken link

## Problem

Only the two primaries exchanged transfer messages. If their link broke after the source's decision, the
source answered `MOVED` to the target and the prepared target answered `MOVED` to the source, until the link
returned. Both shards were healthy, so nothing failed over. The Spin model could not show it: it checked
only safety, under which a message may never arrive.

## Options

Only the last was built. The others were rejected by reasoning, or by the model where noted.

| Option | Why not |
|---|---|
| The target activates when gossip names it | Gossip lacks the handoff time, so expired keys could return. It also helps no earlier phase |
| One primary transfers its leadership | It stalls a whole shard for one job, and a failover of the source restarts the copy |
| Replicas relay every message always | Five transmissions of each chunk. A relayed heartbeat also overtakes direct data, which makes the source resend its window |
| Reply on the path that the request took | Never finishes if only the reply's direction is broken (`BUG_ASSUMES_SYMMETRIC_LINKS`) |
| The sender probes each path and awaits a reply on each | Up to 20 messages per round and direction, or relays that forward out of their shard |
| Both probe, and the receiver selects and reports the path | Chosen: 5 messages per round and direction, and a replica only ever forwards to its own primary |

Two details came from the large cases. A 60 MB value can occupy the direct path for longer than the path
timeout while relayed probes arrive, so a partly received message counts as delivery. And the decision goes
on all paths at once: until it arrives nobody serves the slots, and a duplicate is harmless.

Relaying alone leaves a shorter loop. A frozen source answered `ASK` after 100 ms but resumes writes only
after 250 ms, and the target sent the client back. A primary now waits for a handoff that ends by itself.

## Measurements

Six processes on four shared cores, with the test harness's proxies between them. A client increments one key
and follows redirects. The link is cut 0 to 10 ms after `MIGRATESLOTS`, 16 times in each direction and 16 times in both.
The table covers the cuts that came before the target served.

| | Before | After |
|---|---|---|
| Until the target serves | Not within the 2.5 s observed | At most 301 ms |
| Longest write stall | The whole 2.5 s | 255 ms |
| Most redirects | 50 | 1 |

Migrating 160 MB took 0.98, 1.01 and 1.27 s directly, and 1.47, 1.52 and 2.34 s through a relay, in
alternating runs. Relayed bytes pass the Python proxy twice. In 300 simulator seeds with
`--only single-fault,cut-shard-link,import` (20,511 handoffs), the longest outage was 321 ms.

The remaining stall is the freeze timeout. After a change of path, the lost seal is resent only after the next
heartbeat, at 280 ms.
