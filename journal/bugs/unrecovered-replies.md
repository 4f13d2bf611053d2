# Replies that the log could have recovered

A load with one writer for each key checked every reply through two proxies, while shared servers were killed, paused and cut off. It found no
wrong reply and no repeated write, but three kinds of write got `UNKNOWN` although the log decided their outcome.

| Write | Cause | Fix |
|---|---|---|
| A script under `WATCH`, or on a connection that had published from a script: 215 in 40 s | The proxy orders these like messages, and gave no message a ticket | A message is an effect in the entry that has its reply, so every publishing write gets a ticket |
| 108 of 200 pipelined pops of 3,000-byte elements, which were thus lost to the client | An entry held only 256 KiB of replies, for all clients together | The limit is that of the whole history |
| The last 149 of 400 pipelined 1 KB writes, and any write of over 256 KiB | A write that waited for its circuit's window had no ticket, even if it was never sent | Its ticket counts the unsent bytes. If its end was not sent, it is retried without a query, because a later write may get its ID |

A write that has waited for the window can reach the node under a later view. Its query therefore names the link's latest term.
Doing that for all writes would cost replies: a deposed primary also gets its successor's term, with the next replica read.
